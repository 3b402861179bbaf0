package event

import (
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// share shows a screen that rests, but for the keyframes that are asked for.
func (w *world) share(relay, name string) *person {
	p := new(person)
	p.Client = must(relaytest.Join(relaytest.Context(w.t), client.Config{
		Relays: []string{w.URL(relay)}, Token: w.Token(name, token.Speaker), Tracks: []client.Track{{Kind: protocol.Screen, Layers: 1}},
		OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { p.wantKey.Store(true) },
	}))
	w.t.Cleanup(p.Close)
	p.wantKey.Store(true)
	go func() {
		for began := time.Now(); p.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if p.wantKey.Swap(false) {
				_ = p.WriteFrame(protocol.Screen, protocol.Low, time.Since(began), make([]byte, 44)) // fails as it leaves
			}
		}
	}()
	return p
}

func TestARecordedSlideReturnsHoweverBriefTheShareOverIt(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		slide := w.share("east-1", "sam").Source(protocol.Screen)
		want := []protocol.SourceID{slide}
		for span := 150 * time.Millisecond; span < 5*time.Second; span *= 2 {
			time.Sleep(6 * time.Second)
			wrong := w.share("east-2", "bea")
			want = append(want, wrong.Source(protocol.Screen), slide)
			time.Sleep(span)
			w.ok(wrong.Leave(t.Context()))
		}
		time.Sleep(6 * time.Second)
		w.stop()
		var got []protocol.SourceID
		for _, s := range w.samples("west-1") {
			if s.Track == recording.Screen && !s.Blank() {
				got = append(got, s.Source)
			}
		}
		if got := slices.Compact(got); !slices.Equal(got, want) {
			t.Errorf("the stage has %v, not %v", got, want)
		}
	})
}
