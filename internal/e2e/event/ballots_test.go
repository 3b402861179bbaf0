package event

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/pack"
	"trunkline/internal/relay/relaytest"
)

func TestNoRelaysDiskShowsWhoHasVoted(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ann := w.attend("west-1", w.Token("ann", token.Audience))
		id := w.ask(ann, "anonymous")
		w.ok(ann.Vote(w.within(time.Second), id, 1))
		time.Sleep(3 * time.Second)
		plain := sha256.Sum256(pack.Writer{}.Text(relaytest.Meeting + "\n1").Text("ann"))
		for _, relay := range w.Config.Relays {
			if log := must(os.ReadFile(filepath.Join(relay.DataDir, "activity", "streams.log"))); bytes.Contains(log, plain[:8]) || !bytes.Contains(log, []byte("anonymous")) {
				t.Errorf("%s has a plain hash of her name, or lacks the question", relay.Name)
			}
		}
	})
}
