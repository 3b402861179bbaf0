// Package simdisk keeps track of what a directory tree would hold after a loss of power, and can put it back to that.
//
// The files are real, and keep their inodes, by which a relay tells its log from a copy. Nothing outlasts a loss of power
// but a file's contents at its last sync, under the names that its directory had at its own.
package simdisk

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"trunkline/internal/sys/durable"
)

// Disk is a durable.Disk. Any goroutine may call its methods.
type Disk struct {
	root    string
	links   string // a folder with a link to each file that an Image may name
	wait    func()
	unmount func()

	mu     sync.Mutex
	synced Image
	frozen bool
}

// Mount takes a tree as synced. links is a new folder on the same file system. wait is the time that a log's sync takes.
func Mount(root, links string, wait func()) (*Disk, error) {
	d := &Disk{root: root, links: links, wait: wait}
	err := errors.Join(os.MkdirAll(root, 0o700), os.MkdirAll(links, 0o700))
	if err == nil {
		d.synced, err = d.Snapshot()
	}
	d.unmount = durable.Mount(root, d)
	return d, err
}

// Unmount leaves the tree to the kernel.
func (d *Disk) Unmount() { d.unmount() }

// Sync takes no time, since its caller may hold a mutex, and virtual time stands while anybody waits for one.
func (d *Disk) Sync(file *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := file.Stat()
	if err != nil || d.frozen {
		return err
	}
	if info.IsDir() {
		_, err = d.noteFolder(d.synced, file.Name())
		return err
	}
	if _, err := os.Lstat(d.linkTo(inodeOf(info))); err != nil { // or it may have been renamed since it was opened
		if _, err := d.link(file.Name()); err != nil {
			return ignoreGone(err)
		}
	}
	return ignoreGone(d.noteFile(d.synced, inodeOf(info)))
}

// SyncData is Sync, after the wait.
func (d *Disk) SyncData(file *os.File) error {
	d.wait()
	return d.Sync(file)
}

// Freeze has no further sync count until Restore, and gives what has been synced.
func (d *Disk) Freeze() Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.frozen = true
	return d.synced.clone()
}

// Snapshot gives all that has been written. Nobody may write meanwhile.
func (d *Disk) Snapshot() (Image, error) {
	image := Image{map[string]map[string]inode{}, map[inode]contents{}}
	return image, filepath.WalkDir(d.root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		entries, err := d.noteFolder(image, path)
		for _, number := range entries {
			if number != folder {
				err = errors.Join(err, d.noteFile(image, number))
			}
		}
		return err
	})
}

// Restore makes the tree as it is in one Image, and takes another for what of that is synced. The zero Image is an empty disk.
// No file may be open.
func (d *Disk) Restore(written, synced Image) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.synced, d.frozen = synced.clone(), false
	if err := os.RemoveAll(d.root); err != nil {
		return err
	}
	return d.rebuild(written, d.root)
}

// Image is a tree at one time.
type Image struct {
	folders map[string]map[string]inode // the entries of each, by its path
	files   map[inode]contents
}

func (i Image) clone() Image {
	clone := Image{map[string]map[string]inode{}, map[inode]contents{}}
	maps.Copy(clone.folders, i.folders)
	maps.Copy(clone.files, i.files)
	return clone
}

func ignoreGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
