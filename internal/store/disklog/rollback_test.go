package disklog

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"trunkline/internal/lab/known"
)

// A snapshot takes the mark back too, and some file systems never had one.
func TestALogThatIsRolledBackWithNoMarkIsKnown(t *testing.T) {
	known.Bug(t, "bug-a-backup-copied-in-place-is-trusted", "passes for the whole log", func(t *testing.T) {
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
		if !reopen(t, dir).Copied {
			t.Error("an old state passes for the whole log")
		}
	})
}
