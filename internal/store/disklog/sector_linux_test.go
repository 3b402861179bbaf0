package disklog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALogThatCannotBeReadIsRefusedAndLeftAlone(t *testing.T) {
	const badSector = "/proc/self/mem" // reading its first page gives EIO
	path := filepath.Join(t.TempDir(), "visits.log")
	if err := os.Symlink(badSector, path); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(path); !errors.Is(err, unix.EIO) {
		t.Error(err)
	}
	if kept, err := os.Readlink(path); kept != badSector {
		t.Errorf("what may yet be read is gone: %v", err)
	}
}

func TestOnlyLogsAreReadForBadSectors(t *testing.T) {
	dir := t.TempDir()
	bad := filepath.Join(dir, "sessions.log")
	must(t, errors.Join(os.Symlink("/proc/self/mem", bad), unix.Mkfifo(filepath.Join(dir, "relay.log"), 0o600)))
	if found := Unreadable(dir); len(found) != 1 || found[0] != bad {
		t.Error(found)
	}
}
