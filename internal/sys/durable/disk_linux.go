package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

func (kernel) SyncData(file *os.File) error { return unix.Fdatasync(int(file.Fd())) }
