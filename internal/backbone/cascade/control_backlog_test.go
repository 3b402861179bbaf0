package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// The renewals of 5,000 idle meetings, each with a camera and a microphone, take 2 Mbps. No media flows.
func TestRenewalsDoNotHoldUpATrunksOtherMessages(t *testing.T) {
	const meetings = 5000
	w := holdMeetingsAcross(t, meetings, netem.Shape{Delay: 100 * time.Millisecond, Loss: 0.01})
	expectCamerasListedSoon(w)
	for range 100 {
		if w.run(200 * time.Millisecond); len(w.relays["b0"].sources) != 2*meetings+3 {
			t.Fatalf("only %d sources are listed", len(w.relays["b0"].sources))
		}
	}
}

func TestNewsPassesRenewalsThatATrunkHasNoRoomFor(t *testing.T) {
	expectCamerasListedSoon(holdMeetingsAcross(t, 1500, netem.Shape{Delay: 30 * time.Millisecond, Capacity: 400 * units.Kbps, Queue: 50 * time.Millisecond}))
}

func holdMeetingsAcross(t *testing.T, meetings int, trunk netem.Shape) *world {
	w := newWorld(t, []int{1, 1}, "ab")
	for _, way := range [][2]int{{0, 1}, {1, 0}} {
		w.trunks[way].SetShape(trunk)
	}
	w.run(5 * time.Second)
	near, far := w.relays["a0"], w.relays["b0"]
	far.send(feed.Watch{Meeting: meeting, Clients: 1})
	for i := range meetings {
		name := fmt.Sprintf("%08x-0000-4000-8000-000000000000", i)
		near.send(feed.Watch{Meeting: name, Clients: 1})
		far.send(feed.Watch{Meeting: name, Clients: 1})
		for k, kind := range []media.Kind{media.Camera, media.Microphone} {
			source := feed.Source{Meeting: name, ID: protocol.SourceID(100 + 2*i + k), Incarnation: 1, Kind: kind, Participant: "sender-0000", Name: "sender-0000"}
			source.Rates[protocol.Low] = 150 * units.Kbps
			near.send(feed.Publish{Source: source})
		}
		w.run(12 * time.Second / time.Duration(meetings))
	}
	return w
}

func expectCamerasListedSoon(w *world) {
	near, far := w.relays["a0"], w.relays["b0"]
	var waits []time.Duration
	for id := protocol.SourceID(2); id < 5; id++ {
		w.run(15 * time.Second)
		near.camera(meeting, id, 1)
		began := w.now
		for far.sources[id].Incarnation == 0 && w.now.Sub(began) < 2*time.Minute {
			w.run(10 * time.Millisecond)
		}
		waits = append(waits, w.now.Sub(began))
	}
	if waits[len(waits)-1] > 3*time.Second {
		w.t.Errorf("three cameras, each started 15 s after the last was listed, were listed across the trunk after %v", waits)
	}
}
