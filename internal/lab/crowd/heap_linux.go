package crowd

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the heap's next so many bytes. A visit touches dozens
// of scattered objects, and with small pages each also misses the TLB. The block is never written,
// and the advice stays with its addresses when the allocator reuses them.
func preferHugePages(bytes int) {
	page := os.Getpagesize()
	_ = unix.Madvise(make([]byte, ceil(bytes, page)*page), unix.MADV_HUGEPAGE) // only advice
	runtime.GC()
}
