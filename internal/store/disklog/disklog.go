// Package disklog keeps a list of checksummed frames in one file, and tells a write that was torn by
// a crash from damage to what had been synced. It does not know what the frames mean.
package disklog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/durable"
)

var errNotStarted = errors.New("a log must be replaced before it is added to")

// Log is an open log. It is for one goroutine at a time.
type Log struct {
	dir    *os.File // locked, to keep other processes out
	path   string
	file   *os.File // nil until Replace, and after any failure
	size   int64
	marked string // the name of the file's mark
	frame  []byte // reused by Append
	spares bool
	room   int64 // that it and its draft are known to have
}

// Open locks a log's directory, creating it if need be, and reads the log.
func Open(path string) (*Log, Contents, error) {
	log, err := lock(path)
	if err != nil {
		return nil, Contents{}, err
	}
	contents, err := Read(path)
	if err != nil {
		return nil, Contents{}, errors.Join(fmt.Errorf("log %s: %w", path, err), log.Close())
	}
	return log, contents, nil
}

func lock(path string) (*Log, error) {
	dir := filepath.Dir(path)
	if err := durable.MakeDir(dir); err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	handle, err := os.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	log := &Log{dir: handle, path: path}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("data directory %s is in use by another relay", dir), log.Close())
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("locking data directory %s: %w", dir, err), log.Close())
	}
	return log, nil
}

// Read is Open for a look only.
func Read(path string) (Contents, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Contents{}, nil
	} else if err != nil {
		return Contents{}, err
	}
	data, err := io.ReadAll(file)
	id, synced := identity(file), markedSize(file)
	if err := errors.Join(err, file.Close()); err != nil { // which may pass, so it is no proof of damage
		return Contents{}, err
	}
	contents, err := parse(data, id)
	contents.Copied = contents.Copied || !contents.Corrupt && len(data) < synced
	return contents, err
}

// Replace makes data the only frame. A crash leaves either the old log or the new one.
func (l *Log) Replace(data []byte) error {
	l.abandon()
	if left, err := os.Stat(l.draft()); err == nil && left.Mode().IsRegular() && left.Size() > 0 { // by a crash
		l.room = 0
		if err := os.Remove(l.draft()); err != nil {
			return err
		}
	}
	if err := l.reserve(int64(len(data)) + framing); err != nil {
		return err
	}
	file, err := os.OpenFile(l.draft(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	l.file, l.size, l.marked, l.frame = file, 0, "", nil
	err = l.commit(appendFrame(header(identity(file)), data))
	if err == nil {
		err = os.Rename(l.draft(), l.path)
	}
	if err == nil {
		err = durable.Sync(l.dir)
	}
	if err != nil {
		l.abandon()
		l.dropDraft()
		return err
	}
	l.renewSpare()
	return nil
}

// Append adds a frame and syncs it. It needs a Replace first, and another after any failure:
// once a sync has failed, a later one proves nothing about the same file.
func (l *Log) Append(data []byte) error {
	if l.file == nil {
		return errNotStarted
	}
	l.frame = appendFrame(l.frame[:0], data)
	synced := l.size + int64(len(l.frame))
	err := l.reserve(synced + framing)
	if err == nil {
		err = l.commit(l.frame)
	}
	if err != nil {
		l.abandon()
		return err
	}
	l.mark(synced)
	return nil
}

func (l *Log) commit(b []byte) error {
	if err := l.write(b); err != nil {
		return err
	}
	if err := durable.SyncData(l.file); err != nil {
		return fmt.Errorf("sync %s: %w", l.path, err)
	}
	return l.write(seal(l.size))
}

func (l *Log) write(b []byte) error {
	written, err := l.file.WriteAt(b, l.size)
	l.size += int64(written)
	return err
}

func (l *Log) abandon() {
	if l.file != nil {
		_ = l.file.Close() // all that matters in it has been synced
		l.file = nil
	}
}

// Close releases the directory.
func (l *Log) Close() error {
	l.abandon()
	return l.dir.Close()
}

// Save is Replace for a snapshot, and Append for anything else.
func (l *Log) Save(data []byte, snapshot bool) error {
	if snapshot {
		return l.Replace(data)
	}
	return l.Append(data)
}
