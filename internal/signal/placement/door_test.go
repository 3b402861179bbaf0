package placement

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// rushThroughOneDoor has 5,000 newcomers a second dial one relay of a region in which each lists eight others.
// It returns the fullest relay's share of the mean once all have come, and how many were moved after they had joined.
func rushThroughOneDoor(relays, newcomers int) (spread float64, moved int) {
	r := newRegion(make([]int, relays)...)
	for i, b := range r.boards {
		var others []cluster.Relay
		for step := 1; step < relays; step++ {
			others = append(others, cluster.Relay{ID: cluster.RelayID((i + step) % relays), Name: strconv.Itoa((i + step) % relays)})
		}
		b.SetNeighbours(others, 8)
	}
	r.run(3 * time.Second)
	for n := range newcomers {
		r.states[0].Attendees++
		if to, err := strconv.Atoi(r.boards[0].PlaceNewcomer(r.now, r.states[0])); err == nil {
			r.states[0].Attendees--
			r.states[to].Attendees++
		}
		if n%1250 == 1249 {
			r.run(Interval)
		}
	}
	spread = float64(slices.Max(r.counts())*relays) / float64(newcomers)
	r.run(time.Minute)
	return spread, r.moves
}

func TestOneLinkFillsALargeRegionEvenly(t *testing.T) {
	for _, relays := range []int{25, 42, 64} {
		spread, moved := rushThroughOneDoor(relays, 18_000)
		if t.Logf("%d relays: a spread of %.2f, and %d moves", relays, spread, moved); spread > 1.1 || moved > 1800 {
			t.Fail()
		}
	}
}

func TestReportsGoOnlyToThoseThatListARelayOnceARushIsOver(t *testing.T) {
	r, sent := newRegion(make([]int, 25)...), 0
	for _, b := range r.boards {
		b.listed = 8
		send := b.config.Send
		b.config.Send = func(to cluster.RelayID, payload []byte) { sent++; send(to, payload) }
	}
	r.run(time.Second)
	r.boards[0].PlaceNewcomer(r.now, State{Attendees: 100, Fit: true})
	r.run(10 * time.Second)
	sent = 0
	if r.run(refresh); sent != 25*8 {
		t.Errorf("%d reports a second", sent)
	}
}
