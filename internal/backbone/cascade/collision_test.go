package cascade_test

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/protocol"
)

func drawnBy(who string, incarnation uint32) feed.Source {
	return feed.Source{Meeting: meeting, ID: 1, Incarnation: incarnation, Participant: who}
}

func endBy(who string, incarnation uint32) feed.Unpublish {
	return feed.Unpublish{Meeting: meeting, Source: firstSource, Incarnation: incarnation, Sender: feed.Sender{Participant: who}, Ended: true}
}

func twoHomes(t *testing.T) (w *world, adas, bobs *relay) {
	w = newWorld(t, []int{1, 1}, "ab")
	adas, bobs = w.relays["a0"], w.relays["b0"]
	adas.send(oneClient)
	bobs.send(oneClient)
	w.run(time.Second)
	return w, adas, bobs
}

func TestASourceKeepsItsIDWhenAnotherSenderDrawsTheSame(t *testing.T) {
	for _, home := range []string{"a0", "b0"} {
		w, adas, bobs := twoHomes(t)
		adas.send(feed.Publish{Source: drawnBy("ada", 1)})
		w.run(time.Second)
		second := w.relays[home]
		second.send(feed.Publish{Source: drawnBy("bob", 1)}, endBy("bob", 1), endBy("bob", 2))
		second.EndEarlier(w.now, drawnBy("bob", 3))
		w.run(time.Second)
		if adas.sources[1].Participant != "ada" || bobs.sources[1].Participant != "ada" || !slices.Equal(second.displaced, []string{"bob"}) {
			t.Errorf("with bob on %s, the source is listed as that of %q, and %q must draw again", home, bobs.sources[1].Participant, second.displaced)
		}
	}
}

func TestOfTwoWhoDrawOneIDTogetherTheLoserDrawsAgain(t *testing.T) {
	w, adas, bobs := twoHomes(t)
	adas.send(feed.Publish{Source: drawnBy("ada", 1)})
	w.run(10 * time.Millisecond)
	bobs.send(feed.Publish{Source: drawnBy("bob", 1)})
	w.run(time.Second)
	adas.send(endBy("ada", 1))
	w.run(10 * time.Second)
	if lost := slices.Concat(adas.displaced, bobs.displaced); !slices.Equal(lost, []string{"ada"}) || adas.sources[1].Participant != "bob" {
		t.Errorf("the source is that of %q, and %q must draw again", adas.sources[1].Participant, lost)
	}
}

func TestASenderDrawsAgainIfAnothersEndHasTakenItsID(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second, 30 * time.Second} { // the end is unheard of, listed or expired
		w, adas, bobs := twoHomes(t)
		bobs.EndEarlier(w.now, drawnBy("bob", 2))
		w.run(after)
		adas.send(feed.Publish{Source: drawnBy("ada", 1)})
		if w.run(time.Second); !slices.Equal(adas.displaced, []string{"ada"}) {
			t.Errorf("%v after the end, %q must draw again", after, adas.displaced)
		}
	}
}

func TestASeatIsNotEndedByAnotherOfItsID(t *testing.T) {
	w, adas, bobs := twoHomes(t)
	seated := false
	adas.WatchSeats(func(_ string, seat protocol.Seat, taken bool) { seated = taken && seat.Participant == "ada" })
	adas.Sit(w.now, drawnBy("ada", 1), true)
	w.run(time.Second)
	bobs.Sit(w.now, drawnBy("bob", 2), false)
	if w.run(time.Second); !seated {
		t.Error("ada has lost her seat")
	}
}
