package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/durable"
)

const (
	// reserve is left free for the sessions and rulings, in bytes. A small disk keeps a tenth.
	reserve = 256 << 20
	// A disk that is within a margin of that is unfit, and takes only so much more. Its recorders need that until others have begun.
	mostMargin = 32 << 20
	// A disk is unfit while a read or a write has taken slowWork, and for shunFor after a write or a listing has failed.
	slowWork = 2 * time.Second
	shunFor  = 5 * time.Second
)

// ErrHangs is the Failure of a disk that is slow.
var ErrHangs = errors.New("the disk does not answer")

var errFull = errors.New("the disk is nearly full")

// Disk is a relay's folder of recordings. Any goroutine may call its methods.
type Disk struct {
	root      string
	statfs    func(string, *unix.Statfs_t) error
	overdrawn atomic.Uint64 // bytes of samples since it became nearly full

	mu       sync.Mutex
	works    map[*time.Time]bool // when each that is under way began
	failure  error
	failedAt time.Time
}

// NewDisk takes a relay's data directory.
func NewDisk(dataDir string) *Disk {
	return &Disk{root: filepath.Join(dataDir, "recordings"), statfs: unix.Statfs, works: map[*time.Time]bool{}}
}

// Fit reports whether the disk works, and promptly. It does not touch the disk.
func (d *Disk) Fit() bool { return d.Failure() == nil }

// Failure says why it is not Fit.
func (d *Disk) Failure() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for began := range d.works {
		if time.Since(*began) > slowWork {
			return ErrHangs
		}
	}
	if time.Since(d.failedAt) > shunFor {
		return nil
	}
	return d.failure
}

// Replicas opens those that can be. The error tells of the rest, which are left as they are.
func (d *Disk) Replicas() (replicas []*Replica, err error) {
	entries, err := os.ReadDir(d.root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if r, failure := d.open(entry.Name()); failure == nil {
			replicas = append(replicas, r)
		} else if !entry.IsDir() || os.Remove(filepath.Join(d.root, entry.Name())) != nil { // an empty folder is of a copy that never began
			err = errors.Join(err, fmt.Errorf("%s: %w", entry.Name(), failure))
		}
	}
	return replicas, err
}

// watch does some work on the disk, and notes if that is slow.
func (d *Disk) watch(work func()) {
	began := new(time.Now())
	d.mu.Lock()
	d.works[began] = true
	d.mu.Unlock()
	work()
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.works, began)
}

// note makes the disk unfit for an error, which it returns.
func (d *Disk) note(err error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.failure, d.failedAt = err, time.Now()
	}
	return err
}

// write replaces a file and syncs it. A crash leaves the old one or the new one.
func (d *Disk) write(path string, data []byte) (err error) {
	d.watch(func() { err = replace(path, data) })
	return d.note(err)
}

// writeSamples is write, unless the disk is full. What tells of the loss is still saved then.
func (d *Disk) writeSamples(path string, data []byte) error {
	margin, full := d.room()
	if full == nil {
		d.overdrawn.Store(0)
	} else if d.overdrawn.Add(uint64(len(data))) > margin {
		return full
	}
	return d.write(path, data)
}

// CheckRoom fails if the disk is nearly full. What another relay has must not take its margin.
func (d *Disk) CheckRoom() error {
	_, full := d.room()
	return full
}

func (d *Disk) room() (margin uint64, full error) {
	var stat unix.Statfs_t
	d.watch(func() {
		if d.statfs(d.root, &stat) != nil { // it may be a volume of its own, or yet to be made
			_ = d.statfs(filepath.Dir(d.root), &stat) // or the write fails too
		}
	})
	free, kept := stat.Bavail*uint64(stat.Bsize), min(reserve, stat.Blocks*uint64(stat.Bsize)/10)
	margin = min(mostMargin, kept)
	switch {
	case free >= kept+margin:
		return margin, nil
	case free < kept/4:
		margin = 0
	}
	return margin, d.note(errFull)
}

func replace(path string, data []byte) error {
	if err := durable.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	draft := path + ".new"
	err := os.WriteFile(draft, data, 0o600)
	if err == nil {
		err = durable.Commit(draft, path)
	}
	if err != nil {
		_ = os.Remove(draft) // only to free its space
	}
	return err
}

// amend writes to a file that is there, with os.O_APPEND or os.O_TRUNC, and syncs it.
func (d *Disk) amend(path string, flag int, data []byte) (err error) {
	d.watch(func() {
		var file *os.File
		file, err = os.OpenFile(path, os.O_WRONLY|flag, 0)
		if err == nil {
			_, err = file.Write(data)
			err = errors.Join(err, durable.Sync(file), file.Close())
		}
	})
	return d.note(err)
}
