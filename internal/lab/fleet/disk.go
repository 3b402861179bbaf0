package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// copyAttempts is how often a copy starts over when the relay replaces a file meanwhile.
const copyAttempts = 5

func (r *Relay) copyDir(label string) string {
	return filepath.Join(r.fleet.dir, "old", label, r.Name)
}

// CopyDisk keeps a copy of the relay's data as it is now, as a backup of a running machine would.
func (r *Relay) CopyDisk(label string) (err error) {
	for range copyAttempts {
		err = errors.Join(os.RemoveAll(r.copyDir(label)), os.MkdirAll(r.dataDir(), 0o750)) // it may not have been added yet
		if err == nil {
			err = os.CopyFS(r.copyDir(label), os.DirFS(r.dataDir()))
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("copy the disk of %s: %w", r.Name, err)
	}
	return nil
}

// RestoreDisk puts a copy in the place of the data of a relay that is down.
func (r *Relay) RestoreDisk(label string) error {
	if err := r.EmptyDisk(); err != nil {
		return err
	}
	return os.Rename(r.copyDir(label), r.dataDir())
}

// EmptyDisk removes the data of a relay that is down.
func (r *Relay) EmptyDisk() error { return os.RemoveAll(r.dataDir()) }
