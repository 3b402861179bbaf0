package issuers_test

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"trunkline/internal/relay/relaytest"
)

// docs/sessions.md has a relay go on with a disk that fails, and docs/configuration.md has it follow a provider's keys.
// A named pipe stands in for the disk here: to open it waits in the same way.
func TestAHungDiskDoesNotKeepAWithdrawnKeyGood(t *testing.T) {
	w := newWorld(t, "rsa")
	withdrawn := sign("RS256", "rsa", keys["rsa"], nil)
	w.says(withdrawn, "audience")
	var saved []string
	relaytest.Await(t, "the keys to be saved", func() bool {
		saved = must(filepath.Glob(filepath.Join(w.Config.Relays[0].DataDir, "issuer-*.json")))
		return len(saved) == 1
	})
	if os.Remove(saved[0]) != nil || syscall.Mkfifo(saved[0], 0o600) != nil {
		t.Fatal("cannot make a named pipe")
	}
	defer func() { // the disk comes back, so that the relay can close
		pipe := must(os.OpenFile(saved[0], os.O_RDWR, 0))
		go func() { _, _ = io.Copy(io.Discard, pipe) }()
		time.AfterFunc(5*time.Second, func() { _ = pipe.Close() })
	}()

	w.publish("rsa", "ec")
	w.says(sign("ES256", "ec", keys["ec"], nil), "audience")
	w.publish("ec", "ed")
	w.says(sign("EdDSA", "ed", keys["ed"], nil), "audience") // which has the keys fetched at once
	w.says(withdrawn, "bad_token")
}
