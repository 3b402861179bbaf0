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
	// A disk is unfit while a write has taken slowWrite, and for shunFor after one has failed.
	slowWrite = 2 * time.Second
	shunFor   = 5 * time.Second
)

var errFull = errors.New("the disk is nearly full")

// Disk is a relay's folder of recordings. Any goroutine may call its methods.
type Disk struct {
	root string

	mu       sync.Mutex
	writes   map[string]time.Time // under way, by path
	failedAt time.Time
}

// NewDisk takes a relay's data directory.
func NewDisk(dataDir string) *Disk {
	return &Disk{root: filepath.Join(dataDir, "recordings"), writes: map[string]time.Time{}}
}

// Fit reports whether the disk takes writes promptly. It does not touch the disk.
func (d *Disk) Fit() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, began := range d.writes {
		if time.Since(began) > slowWrite {
			return false
		}
	}
	return time.Since(d.failedAt) > shunFor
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

// write replaces a file and syncs it. A crash leaves the old one or the new one.
func (d *Disk) write(path string, data []byte) error {
	d.mu.Lock()
	d.writes[path] = time.Now()
	d.mu.Unlock()
	err := d.replace(path, data)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.writes, path)
	if err != nil {
		d.failedAt = time.Now()
	}
	return err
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
	draft := path + ".new"
	if err := errors.Join(os.WriteFile(draft, data, 0o600), syncPath(draft)); err != nil {
		_ = os.Remove(draft) // only to free its space
		return err
	}
	return errors.Join(os.Rename(draft, path), syncPath(dir))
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
