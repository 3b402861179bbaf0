// Package durable makes files and directories outlast a loss of power. Every sync of a relay goes through it.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Replace writes a file and syncs it. A crash leaves the old one or the new one.
func Replace(path string, data []byte) error {
	draft, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	err = errors.Join(err, draft.Close())
	if err == nil {
		err = Commit(draft.Name(), path)
	}
	if err != nil {
		_ = os.Remove(draft.Name()) // only to free its space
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

// MakeDir is os.MkdirAll, but syncs each directory to which it adds one.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
		return err
	}
	if err := MakeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil { // another process may be making it too
		return err
	}
	return syncPath(filepath.Dir(dir))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(Sync(file), file.Close())
}
