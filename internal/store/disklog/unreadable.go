package disklog

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/durable"
)

// asideSuffix ends the name of a log that has been set aside.
const asideSuffix = ".set-aside"

// ErrUnreadable is what a bad sector gives. It may pass.
const ErrUnreadable = unix.EIO

// Unreadable lists the logs of a data directory for which Open would give ErrUnreadable.
func Unreadable(dir string) []string {
	return slices.DeleteFunc(logsIn(dir, ""), func(path string) bool { return !errors.Is(readThrough(path), ErrUnreadable) })
}

// readThrough leaves alone what only has a log's name, such as a pipe for a relay's messages.
func readThrough(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	start := make([]byte, len(magic))
	if _, err := io.ReadFull(file, start); err != nil || string(start) != magic {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return err
}

// SetAside keeps a log under another name, and leaves a Corrupt one in its place.
func SetAside(path string) error {
	log, err := lock(path)
	if err != nil {
		return err
	}
	err = os.Rename(path, path+asideSuffix)
	if err == nil {
		err = durable.Replace(path, nil)
	}
	return errors.Join(err, log.Close())
}

// Aside lists what SetAside has kept in a data directory.
func Aside(dir string) []string { return logsIn(dir, asideSuffix) }

func logsIn(dir, suffix string) (paths []string) {
	for _, pattern := range []string{"*.log", "*/*.log"} {
		names, _ := fs.Glob(os.DirFS(dir), pattern+suffix) // it fails only for a bad pattern
		for _, name := range names {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}
