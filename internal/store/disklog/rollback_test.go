package disklog

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A snapshot takes the mark back too, and some file systems never had one.
func TestALogThatIsRolledBackWithNoMarkOpensAsItWas(t *testing.T) {
	dir := t.TempDir()
	log, _, err := Open(logIn(dir))
	must(t, err)
	must(t, log.Replace(frames[0]))
	backup, err := os.ReadFile(logIn(dir))
	must(t, err)
	must(t, log.Append(frames[1]))
	must(t, unix.Removexattr(logIn(dir), log.marked))
	must(t, log.Close())

	must(t, os.WriteFile(logIn(dir), backup, 0o600))
	if got := reopen(t, dir); got.Copied || got.Corrupt || len(got.Frames) != 1 {
		t.Errorf("the earlier state opens as %+v", got)
	}
}
