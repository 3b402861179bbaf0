package disklog

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALogWithABadSectorCountsAsDamagedAndIsKept(t *testing.T) {
	const badSector = "/proc/self/mem" // reading its first page gives EIO
	path := filepath.Join(t.TempDir(), "visits.log")
	if err := os.Symlink(badSector, path); err != nil {
		t.Fatal(err)
	}
	for _, saves := range []bool{false, true} {
		log, contents, err := Open(path)
		if err != nil || !contents.Corrupt {
			t.Fatalf("got %+v, %v", contents, err)
		}
		if saves && log.Replace([]byte("refilled")) != nil || log.Close() != nil {
			t.Fatal("it cannot be refilled")
		}
	}
	if kept, err := os.Readlink(path + ".damaged"); kept != badSector {
		t.Errorf("what may yet be read is gone: %v", err)
	}
}
