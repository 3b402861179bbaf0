package clientcore

import (
	"testing"

	"trunkline/protocol"
)

// The next relay may not have heard of the screen, and would date it as the newest.
func TestAResumeRestatesTheDateOfItsOwnScreen(t *testing.T) { restatesDate(t, protocol.Screen) }

func TestAResumeRestatesTheDateOfItsOwnCamera(t *testing.T) { restatesDate(t, protocol.Camera) }

func restatesDate(t *testing.T, kind protocol.Kind) {
	config := Config{Tracks: []Track{{Kind: kind, Layers: 1}}}
	simulate(t, "east-1 east-2 west-1", config, func(w *world) {
		w.wantHome(soon, "east-1")
		w.tellHome(protocol.Message{Type: protocol.Sources, Sources: []protocol.Source{
			{ID: ownSource, Kind: kind, Since: 1000}, {ID: ownSource + 1, Kind: kind, Since: 2000},
		}})
		w.run(soon)
		w.crash("east-1")
		w.wantHome(soon, "east-2")
		w.crash("east-2") // which has listed nothing
		w.wantHome(soon, "west-1")
		joins := w.take(protocol.Join)
		for i, want := range []uint64{0, 1000, 1000} {
			if since := joins[i].Publish[0].Since; since != want {
				t.Errorf("join %d dates it %d, not %d", i+1, since, want)
			}
		}
	})
}
