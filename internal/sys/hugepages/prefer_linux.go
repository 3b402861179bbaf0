package hugepages

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Prefer covers the heap's next so many bytes. The block is never written, and the advice stays
// with its addresses when the allocator reuses them.
func Prefer(bytes int) {
	_ = unix.Madvise(make([]byte, bytes-bytes%os.Getpagesize()), unix.MADV_HUGEPAGE) // only advice
	runtime.GC()
}

// Allow says whether more of them may be taken. Clearing one takes milliseconds, which a small CPU quota does not have.
func Allow(allowed bool) {
	var disabled uintptr
	if !allowed {
		disabled = 1
	}
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, disabled, 0, 0, 0) // only advice too
}
