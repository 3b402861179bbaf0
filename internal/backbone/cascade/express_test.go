package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// audienceOf has a camera on a0, and so many clients on each relay of b, who want the speaker's two higher layers.
func audienceOf(t *testing.T, clients int) (w *world, home *relay, far []*relay) {
	w = newWorld(t, []int{1, 2}, "ab")
	w.shape("ab", 0, 0)
	home, far = w.relays["a0"], []*relay{w.relays["b0"], w.relays["b1"]}
	home.publish(1, 1)
	for _, r := range far {
		r.send(feed.Watch{Meeting: meeting, Clients: clients, SpeakerLayers: media.Only(protocol.High) | media.Only(protocol.Medium)})
	}
	w.run(6 * time.Second)
	return w, home, far
}

func TestOnlyALargeMeetingsFramesRingAndOnlyWhereTheyGoOn(t *testing.T) {
	for clients, want := range map[int][2]int{10: {0, 0}, 100: {1, 30}} {
		w, home, far := audienceOf(t, clients)
		home.send(feed.TakeFloor{Source: media.KeyOf(meeting, 1)})
		w.run(3 * time.Second)
		leaf, before := min(far[0].wakeUps, far[1].wakeUps, 1), far[0].wakeUps+far[1].wakeUps
		w.run(time.Second)
		if got := [2]int{leaf, far[0].wakeUps + far[1].wakeUps - before}; got != want {
			t.Errorf("with %d clients a relay, the keyframe sent %d wake-ups beyond the gateway, and a second of frames %d in all", clients, got[0], got[1])
		}
		if hurried := home.SendBy(w.now).Sub(w.now) < 4*time.Millisecond; hurried != (want[0] > 0) {
			t.Errorf("with %d clients a relay, the home hurries: %t", clients, hurried)
		}
	}
}

func TestAKeyframeThatIsMadeAheadOfAClaimServesIt(t *testing.T) {
	for _, confirmedIn := range []time.Duration{0, 40 * time.Millisecond, 400 * time.Millisecond} {
		w, home, far := audienceOf(t, 1)
		home.send(feed.ExpectSpeaker{Source: media.KeyOf(meeting, 1)})
		if home.asked != [protocol.LayerCount]int{0, 1, 1} {
			t.Fatal("the sender was asked for", home.asked)
		}
		if w.run(confirmedIn); far[0].activeSpeaker != 0 {
			t.Error("a claim took effect unconfirmed")
		}
		home.send(feed.TakeFloor{Source: media.KeyOf(meeting, 1)})
		w.run(900 * time.Millisecond)
		for _, r := range far {
			if len(r.frames[protocol.High]) == 0 || home.asked[protocol.High] != 1 {
				t.Errorf("confirmed in %v: %s has %d frames, after %d requests", confirmedIn, r.Name, len(r.frames[protocol.High]), home.asked[protocol.High])
			}
		}
	}
}
