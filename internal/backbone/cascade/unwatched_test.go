package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestAHighLayerIsUnwatchedUntilAnybodyMayWantIt(t *testing.T) {
	key := media.KeyOf(meeting, 1)
	for name, wake := range map[string]func(home, far *relay){
		"a far viewer":  func(_, far *relay) { far.watch(protocol.High) },
		"a near viewer": func(home, _ *relay) { home.watch(protocol.High) },
		"the floor":     func(home, _ *relay) { home.send(feed.TakeFloor{Source: key}) },
		"it has stopped": func(home, _ *relay) {
			home.send(feed.Publish{Source: feed.Source{Meeting: meeting, ID: 1, Incarnation: 1, Rates: [protocol.LayerCount]units.Rate{units.Mbps, units.Mbps}}})
		},
	} {
		w, home, far := audienceOf(t, 1)
		far[0].watch(protocol.Medium)
		if w.run(20 * time.Second); home.unwatched {
			t.Fatal("it is unwatched within a conversation's turn")
		}
		if w.run(15 * time.Second); !home.unwatched {
			t.Fatal("it counts as watched")
		}
		wake(home, far[1])
		for _, span := range []time.Duration{100 * time.Millisecond, 35 * time.Second} {
			if w.run(span); home.unwatched {
				t.Errorf("%s: it is unwatched after %v", name, span)
			}
		}
	}
}

func TestAHighLayerWakesForAClaimThatMayCome(t *testing.T) {
	w, home, _ := audienceOf(t, 1)
	w.run(35 * time.Second)
	if home.send(feed.ExpectSpeaker{Source: media.KeyOf(meeting, 1)}); home.unwatched {
		t.Error("it does not wake")
	}
	if w.run(35 * time.Second); !home.unwatched {
		t.Error("it stays awake, though no claim came")
	}
}
