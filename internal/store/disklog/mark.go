package disklog

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A backup that is copied over its original keeps that file's identity, and can restore the value of any extended attribute.
// But most tools remove none. So a log has one whose name states how much was synced. Not every file system has such attributes.
const (
	markPrefix = "user.trunkline.synced."
	// maxNames is the most that Linux lists of one file's attributes.
	maxNames = 64 << 10
)

// mark states how much of the log is synced. A draft gets none, since a crash may leave it to a shorter snapshot.
func (l *Log) mark(synced int64) {
	fd, name := int(l.file.Fd()), markPrefix+strconv.FormatInt(synced, 10)
	if unix.Fsetxattr(fd, name, []byte{1}, 0) != nil {
		return
	}
	if l.marked != "" {
		_ = unix.Fremovexattr(fd, l.marked) // a lower mark does no harm
	}
	l.marked = name
}

// markedSize is the most that is known to have been synced to a file.
func markedSize(file *os.File) (size int) {
	names := make([]byte, maxNames)
	length, err := unix.Flistxattr(int(file.Fd()), names)
	if err != nil {
		return 0
	}
	for name := range strings.SplitSeq(string(names[:length]), "\x00") {
		if number, ours := strings.CutPrefix(name, markPrefix); ours {
			marked, _ := strconv.Atoi(number) // or zero
			size = max(size, marked)
		}
	}
	return size
}
