package preload

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNothingBeyondAValueIsRead(t *testing.T) {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 3*page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	open := memory[page : 2*page]
	if err := unix.Mprotect(open, unix.PROT_READ); err != nil {
		t.Fatal(err)
	}
	for size := range 4 * lineSize { // a read of either neighbour would end the process
		Slice(open[:size])
		Slice(open[page-size:])
	}
	Of((*[100]byte)(open[page-100:]))
	Opaque((*[100]byte)(open[page-100:]))
	Of((*int)(nil))
	Opaque(nil)
}
