package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reserve is left free for the sessions and rulings, in bytes. A small disk keeps a tenth.
	reserve = 256 << 20
	// A disk is unfit while a read or a write has taken slowWork, and for shunFor after a write or a listing has failed.
	slowWork = 2 * time.Second
	shunFor  = 5 * time.Second
)

// ErrHangs is the Failure of a disk that is slow.
var ErrHangs = errors.New("the disk does not answer")

var errFull = errors.New("the disk is nearly full")

// Disk is a relay's folder of recordings. Any goroutine may call its methods.
type Disk struct {
	root string

	mu       sync.Mutex
	works    map[*time.Time]bool // when each that is under way began
	failure  error
	failedAt time.Time
}

// NewDisk takes a relay's data directory.
func NewDisk(dataDir string) *Disk {
	return &Disk{root: filepath.Join(dataDir, "recordings"), works: map[*time.Time]bool{}}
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

// write is Replace, unless the disk is nearly full.
func (d *Disk) write(path string, data []byte) (err error) {
	d.watch(func() { err = d.replace(path, data) })
	return d.note(err)
}

func (d *Disk) replace(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := makeDir(dir); err != nil {
		return err
	}
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) == nil && stat.Bavail < min(reserve/uint64(stat.Bsize), stat.Blocks/10) {
		return errFull
	}
	return Replace(path, data)
}

// Replace writes a file and syncs it. A crash leaves the old one or the new one.
func Replace(path string, data []byte) error {
	draft := path + ".new"
	err := os.WriteFile(draft, data, 0o600)
	if err == nil {
		err = Commit(draft, path)
	}
	if err != nil {
		_ = os.Remove(draft) // only to free its space
	}
	return err
}

// Commit syncs a file, and gives it its name for good.
func Commit(draft, path string) error {
	if err := syncPath(draft); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, path), syncPath(filepath.Dir(path)))
}

func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(makeDir(filepath.Dir(dir)), os.MkdirAll(dir, 0o700), syncPath(filepath.Dir(dir)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
