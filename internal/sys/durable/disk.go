package durable

import (
	"os"
	"path/filepath"
	"sync"
)

// Disk is what lies under a directory tree. That is the kernel's, unless another is mounted.
type Disk interface {
	// Sync saves a file, or a directory's entries.
	Sync(*os.File) error
	// SyncData saves only what is needed to read a file back.
	SyncData(*os.File) error
}

type kernel struct{}

func (kernel) Sync(file *os.File) error { return file.Sync() }

// mounts has a Disk by its directory.
var mounts sync.Map

// Mount puts a Disk under a directory.
func Mount(dir string, disk Disk) (unmount func()) {
	mounts.Store(dir, disk)
	return func() { mounts.Delete(dir) }
}

func diskOf(path string) Disk {
	for above := ""; path != above; path, above = filepath.Dir(path), path {
		if disk, found := mounts.Load(path); found {
			return disk.(Disk)
		}
	}
	return kernel{}
}

// Sync is that of the file's Disk.
func Sync(file *os.File) error { return diskOf(file.Name()).Sync(file) }

// SyncData is that of the file's Disk.
func SyncData(file *os.File) error { return diskOf(file.Name()).SyncData(file) }
