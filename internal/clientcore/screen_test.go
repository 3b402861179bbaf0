package clientcore

import (
	"slices"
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

func TestTheFloorIsRestatedForTheSourceThatHadIt(t *testing.T) {
	const screen = ownSource + 1
	mute := func(kind protocol.Kind) func(*world) {
		return func(w *world) {
			w.tellHome(protocol.Message{Type: protocol.Standing, Role: protocol.Speaker, Muted: []protocol.Kind{kind}})
		}
	}
	for name, c := range map[string]struct {
		then func(*world)
		want []protocol.SourceID // zero is the camera
	}{
		"the screen keeps it": {func(*world) {}, []protocol.SourceID{screen}},
		"the camera is muted": {mute(protocol.Camera), []protocol.SourceID{screen}},
		"the screen is muted": {mute(protocol.Screen), nil},
		"the camera takes it": {func(w *world) { w.client.TakeFloor(w.now) }, []protocol.SourceID{0, 0}},
	} {
		config := Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 1}, {Kind: protocol.Screen, Layers: 1}}}
		simulate(t, twoRegions, config, func(w *world) {
			w.wantHome(soon, "east-1")
			w.tellHome(protocol.Message{Type: protocol.Floor, Source: screen})
			w.run(soon)
			c.then(w)
			w.run(soon)
			w.crash("east-1")
			w.run(soon)
			var claimed []protocol.SourceID
			for _, claim := range w.take(protocol.TakeFloor) {
				claimed = append(claimed, claim.Source)
			}
			if !slices.Equal(claimed, c.want) {
				t.Errorf("%s: claimed %v, not %v", name, claimed, c.want)
			}
		})
	}
}
