package disklog

import (
	"os"

	"golang.org/x/sys/unix"
)

// identity differs between a file and any copy of it: it mixes the inode with its time of birth.
func identity(file *os.File) uint64 {
	var stat unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return 0
	}
	return stat.Ino<<32 ^ uint64(stat.Btime.Sec*1e9) ^ uint64(stat.Btime.Nsec)
}

// allocate gives a file blocks for so many bytes, and leaves its size as it is.
func allocate(file *os.File, room int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, room)
}
