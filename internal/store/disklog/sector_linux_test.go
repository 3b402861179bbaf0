package disklog

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALogThatCannotBeReadIsRefusedAndLeftAlone(t *testing.T) {
	const badSector = "/proc/self/mem" // reading its first page gives EIO
	path := filepath.Join(t.TempDir(), "visits.log")
	if err := os.Symlink(badSector, path); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(path); !errors.Is(err, unix.EIO) || !strings.Contains(err.Error(), "move this file away") {
		t.Error(err)
	}
	if kept, err := os.Readlink(path); kept != badSector {
		t.Errorf("what may yet be read is gone: %v", err)
	}
}
