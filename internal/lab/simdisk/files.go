package simdisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

type inode uint64

// folder stands for the inode of any directory.
const folder inode = 0

// contents are a file's. Of its extended attributes, a relay uses only the names.
type contents struct {
	data       []byte
	attributes []string
}

func inodeOf(info fs.FileInfo) inode { return inode(info.Sys().(*syscall.Stat_t).Ino) }

func (d *Disk) linkTo(number inode) string {
	return filepath.Join(d.links, strconv.FormatUint(uint64(number), 10))
}

// link keeps a file alive. It is named only afterwards, since the path may be given to another file at any time.
func (d *Disk) link(path string) (inode, error) {
	draft := filepath.Join(d.links, "draft")
	if err := os.Link(path, draft); err != nil {
		return 0, err
	}
	defer func() { _ = os.Remove(draft) }() // a rename onto another link of the same file leaves it
	info, err := os.Lstat(draft)
	if err != nil {
		return 0, err
	}
	return inodeOf(info), os.Rename(draft, d.linkTo(inodeOf(info)))
}

func (d *Disk) noteFolder(image Image, path string) (map[string]inode, error) {
	listed, err := os.ReadDir(path)
	entries, before := map[string]inode{}, image.folders[path]
	for _, entry := range listed {
		number, failure := folder, error(nil)
		if !entry.IsDir() {
			number, failure = d.identify(filepath.Join(path, entry.Name()), before[entry.Name()])
		}
		if failure == nil {
			entries[entry.Name()] = number
		}
		err = errors.Join(err, ignoreGone(failure))
	}
	for name := range before {
		if _, stays := entries[name]; !stays {
			delete(image.folders, filepath.Join(path, name))
		}
	}
	image.folders[path] = entries
	return entries, ignoreGone(err)
}

func (d *Disk) identify(path string, was inode) (inode, error) {
	if info, err := os.Lstat(path); err == nil && inodeOf(info) == was {
		return was, nil
	}
	return d.link(path)
}

func (d *Disk) noteFile(image Image, number inode) error {
	data, err := os.ReadFile(d.linkTo(number))
	image.files[number] = contents{data, attributesOf(d.linkTo(number))}
	return err
}

// attributesOf gives none on a file system that has none.
func attributesOf(path string) []string {
	var names [1024]byte
	length, _ := unix.Listxattr(path, names[:])
	return slices.DeleteFunc(strings.Split(string(names[:max(0, length)]), "\x00"), func(name string) bool { return !strings.HasPrefix(name, "user.") })
}

func (d *Disk) rebuild(image Image, dir string) error {
	err := os.Mkdir(dir, 0o700)
	for name, number := range image.folders[dir] {
		path := filepath.Join(dir, name)
		if number == folder {
			err = errors.Join(err, d.rebuild(image, path))
			continue
		}
		file := image.files[number]
		err = errors.Join(err, os.Link(d.linkTo(number), path), os.WriteFile(path, file.data, 0o600))
		for _, attribute := range attributesOf(path) {
			err = errors.Join(err, unix.Removexattr(path, attribute))
		}
		for _, attribute := range file.attributes {
			err = errors.Join(err, unix.Setxattr(path, attribute, []byte{1}, 0))
		}
	}
	return err
}
