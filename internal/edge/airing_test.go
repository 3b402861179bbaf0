package edge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestAChangeOfSceneIsOneMessageBeforeItsFloor(t *testing.T) {
	w := newWorld(t)
	w.addCameras(4)
	w.run(time.Second)
	w.change(4, func(e *feed.SourceChanged) { e.OffAir = true })
	audience, crew := w.addViewer(Session{Meeting: room, Participant: "gil"}, netem.Shape{}), w.addViewer(Session{Meeting: room}, netem.Shape{})
	owner := w.addViewer(Session{Meeting: room, Participant: "di"}, netem.Shape{})
	crew.client.SetCrew(true)
	w.run(time.Second)
	var events []feed.Event
	for id := protocol.SourceID(2); id <= 4; id++ {
		entry := w.directory[id]
		entry.OffAir = !entry.OffAir
		if id == 4 {
			entry.Participant = "di"
		}
		events = append(events, entry)
	}
	audience.notices, crew.notices, owner.notices = nil, nil, nil
	w.shard.Handle(w.now, append(events, feed.ActiveSpeakerChanged{Meeting: room, Source: 4})...)
	for v, want := range map[*viewer][]string{
		audience: {"sources [4] less [2 3]", "floor [] less []"},
		owner:    {"sources [] less [2 3]", "floor [] less []"},
		crew:     {"floor [] less []"},
	} {
		var told []string
		for _, m := range v.notices {
			var ids []protocol.SourceID
			for _, source := range m.Sources {
				ids = append(ids, source.ID)
			}
			told = append(told, fmt.Sprint(m.Type, " ", ids, " less ", m.Gone))
		}
		if !slices.Equal(told, want) {
			t.Errorf("a client is told %q, want %q", told, want)
		}
	}
}
