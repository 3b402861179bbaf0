package polledws

import (
	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

// The system does not stamp TCP, so bytes arrive when they are read.
func stampArrivals(int) error { return nil }

func receive(fd int, into []byte) (int, mono.Time, error) {
	n, err := unix.Read(fd, into)
	return n, mono.Now(), err
}

func send(fd int, data []byte) (int, error) { return unix.Write(fd, data) }
