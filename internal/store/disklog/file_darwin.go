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

// allocate gives a file blocks for so many bytes, and leaves its size as it is.
func allocate(file *os.File, room int64) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil || stat.Blocks*512 >= room {
		return err
	}
	return unix.FcntlFstore(file.Fd(), unix.F_PREALLOCATE, &unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: room - stat.Blocks*512})
}
