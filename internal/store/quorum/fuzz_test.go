package quorum

import (
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// FuzzReceive gives one packet to a relay that is in the middle of a resume.
func FuzzReceive(f *testing.F) {
	play := func(t testing.TB, record func([]byte)) *world {
		w := newWorld(t, 1, 3)
		w.sabotage = func(n *Node) {
			send := n.config.Send
			n.config.Send = func(to cluster.RelayID, packet []byte) {
				record(slices.Clone(packet))
				send(to, packet)
			}
		}
		for _, r := range w.relays {
			w.start(r)
		}
		c := w.join(w.relays[1], strings.Repeat("v", 1500))
		c.write(1, "view").gives("view")
		c.resumeOn(w.relays[0])
		w.run(time.Millisecond)
		return w
	}
	play(f, func(packet []byte) { f.Add(packet) }).run(time.Second)
	f.Fuzz(func(t *testing.T, packet []byte) {
		w := play(t, func([]byte) {})
		r := w.relays[0]
		r.node.config.Send = func(cluster.RelayID, []byte) {}
		w.on(r, r.node, func(now mono.Time) { _ = r.node.Receive(now, w.relays[1].ID, packet) })
		w.run(100 * time.Millisecond)
	})
}

// FuzzLoad checks that whatever loads is saved as something that loads.
func FuzzLoad(f *testing.F) {
	w := runningWorld(f, 1)
	w.join(w.relays[0], "view").end().gives("")
	for _, commit := range w.relays[0].disk {
		f.Add(commit)
	}
	f.Fuzz(func(t *testing.T, commit []byte) {
		config := *w.relays[0].node.config
		config.Send = func(cluster.RelayID, []byte) {}
		config.Save = func(snapshot Commit) {
			if _, err := New(1, config, [][]byte{snapshot.Data}); err != nil {
				t.Error(err)
			}
		}
		if node, err := New(1, config, [][]byte{commit}); err == nil {
			node.Poll(1)
		}
	})
}
