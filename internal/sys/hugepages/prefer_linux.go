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
