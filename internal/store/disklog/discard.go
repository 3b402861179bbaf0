package disklog

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Discard deletes the log if a Replace has failed for lack of room, and reports whether it has. Any goroutine may call it between two writes.
func (l *Log) Discard(failure error) bool {
	return (errors.Is(failure, unix.ENOSPC) || errors.Is(failure, unix.EDQUOT)) && os.Remove(l.path) == nil
}
