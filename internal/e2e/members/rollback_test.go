package members

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// Each start writes a new log, so a link to the old one is a snapshot.
func TestARenewedTokenFindsNoOlderViewOnDisksThatWereRolledBack(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, all, snapshots := pods{fleet: start(t, 3, 0)}, names("east", 1, 3), t.TempDir()
		logOf := func(name string) string { return filepath.Join(p.joiner(name).Entry.DataDir, "sessions.log") }
		entry := p.Token("ada", token.Audience)
		ada, err := relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{p.URL("east-1")}, Token: entry, Slots: 1})
		p.must(err)
		defer ada.Close()
		p.must(ada.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Layer: protocol.Low}}))
		time.Sleep(time.Second)
		for _, name := range all {
			p.must(os.Link(logOf(name), filepath.Join(snapshots, name)))
			p.Restart(name)
			time.Sleep(5 * time.Second)
		}
		p.must(ada.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Layer: protocol.High}}))
		time.Sleep(25 * time.Second)
		ada.Close()
		p.crash(all...)
		for _, name := range all {
			p.must(os.Rename(filepath.Join(snapshots, name), logOf(name)))
		}
		p.StartAll()
		signal, offer := p.DialToAttend("east-2")
		if reply := signal.Ask(protocol.Message{Type: protocol.Join, Token: entry, Offer: offer, Resume: ada.ResumeToken()}); reply.Reason != protocol.NoQuorum {
			t.Errorf("it gets %s %s, with the view %+v", reply.Type, reply.Reason, reply.View)
		}
	})
}
