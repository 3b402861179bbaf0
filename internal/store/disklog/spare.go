package disklog

import (
	"errors"
	"io/fs"
	"os"
)

// A log is replaced by a draft, which needs room beside it. So a log that must be able to forget keeps an empty draft
// with as many blocks as its own, and takes nothing that both could not hold. The blocks of the one that it replaces make the next.

const (
	// spareStep is how many bytes are set aside at a time.
	spareStep = 64 << 10
	// framing is more than a write adds to its data.
	framing = 128
)

// KeepSpare lets a Replace that is no larger than the log succeed on a full disk. Call it before the first.
func (l *Log) KeepSpare() { l.spares = true }

func (l *Log) draft() string { return l.path + ".new" }

func (l *Log) dropDraft() {
	_ = os.Remove(l.draft()) // only to free its space
	l.room = 0
}

// reserve gives the log and its draft room for so many bytes.
func (l *Log) reserve(size int64) error {
	if !l.spares || size <= l.room {
		return nil
	}
	room := (size + spareStep - 1) / spareStep * spareStep
	if err := reserveFor(l.draft(), os.O_CREATE, room); err != nil {
		return err
	}
	if err := reserveFor(l.path, 0, room); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.room = room
	return nil
}

func reserveFor(path string, flag int, room int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := allocate(file, room); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return &fs.PathError{Op: "reserve room for", Path: path, Err: err}
	}
	return nil
}

// renewSpare follows a Replace.
func (l *Log) renewSpare() {
	if l.room > l.size+spareStep {
		_ = l.file.Truncate(l.size) // only to free the blocks beyond its end
	}
	l.room = 0
	_ = l.reserve(l.size) // the next write tries again
}
