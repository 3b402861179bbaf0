package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestASlightChangeOfCountWaitsButComes(t *testing.T) {
	w := newWorld(t)
	v := w.addViewer(Session{Meeting: room}, netem.Shape{})
	expect := func(count int, wait time.Duration, told ...int) {
		t.Helper()
		w.shard.Handle(w.now, feed.CountChanged{Meeting: room, Count: count})
		w.run(wait)
		var counts []int
		for _, notice := range v.notices {
			if notice.Type == protocol.Count {
				counts = append(counts, notice.Count)
			}
		}
		if !slices.Equal(counts, told) {
			t.Fatalf("at a count of %d it was told %v, not %v", count, counts, told)
		}
	}
	expect(40, time.Second, 40)
	expect(41, time.Second, 40, 41)
	expect(1000, time.Second, 40, 41, 1000)
	expect(1003, time.Second, 40, 41, 1000)
	expect(998, slightCountWait+feed.CacheSpan, 40, 41, 1000, 998)
}

func TestAWatchStatesItsMovingClients(t *testing.T) {
	w := newWorld(t)
	stays, leaves := w.addViewer(Session{Meeting: room}, netem.Shape{}), w.addViewer(Session{Meeting: room}, netem.Shape{})
	drops := w.addViewer(Session{Meeting: room, Resumed: true}, netem.Shape{})
	w.addViewer(Session{Meeting: room, Resumed: true}, netem.Shape{})
	leaves.client.Detach(true)
	drops.client.Detach(false)
	for range 5 {
		stays.client.Heard(w.now)
		w.run(time.Second)
	}
	if want := (feed.Watch{Meeting: room, Clients: 2, Roll: w.watch.Roll, Resumed: 2, Dropped: 1, Silent: 1}); w.watch != want {
		t.Errorf("it states %+v, not %+v", w.watch, want)
	}
}

func TestEverybodyIsCountedAsThemselvesInEveryPhase(t *testing.T) {
	w := newWorld(t)
	var house feed.Watch
	w.request = func(request feed.Request) {
		if watch, is := request.(feed.Watch); is && watch.Meeting == room {
			house = watch
		}
	}
	var clients []*Client
	for _, who := range []string{"ann", "ann", "bo", "cy", "captions"} {
		clients = append(clients, w.addViewer(Session{Meeting: room, Participant: who, Program: who == "captions"}, netem.Shape{}).client)
	}
	for _, phase := range []media.Phase{media.Live, media.Rehearsing, media.Held, media.Rehearsing, media.Live} {
		for _, c := range clients {
			c.SetPhase(w.now, phase, nil)
		}
		if w.run(time.Second); house.Clients != 5 || house.Programs != 1 || house.Roll.Len() != 3 {
			t.Errorf("in phase %v it states %d clients, %d programs and %d people, not 5, 1 and 3", phase, house.Clients, house.Programs, house.Roll.Len())
		}
	}
}
