package disklog

import (
	"os"

	"golang.org/x/sys/unix"
)

// identity differs between a file and any copy of it: it mixes the inode with its time of birth.
func identity(file *os.File) uint64 {
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil {
		return 0
	}
	return stat.Ino<<32 ^ uint64(stat.Btim.Nano())
}
