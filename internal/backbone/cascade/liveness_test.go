package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func (r *relay) askHome() { r.send(feed.AskHome{Source: firstSource, Since: r.world.now}) }

func TestAHomeNeverMakesAPacketYoungerThanItIs(t *testing.T) {
	t.Run("answered at once", func(t *testing.T) { checkDatings(t, 0) })
	t.Run("asked again before the answer comes", func(t *testing.T) { checkDatings(t, 280*time.Millisecond) })
}

// checkDatings holds up the home's answers to its neighbour for a while after each question.
func checkDatings(t *testing.T, held time.Duration) {
	w := newWorld(t, []int{2, 1, 2}, "ab", "bc")
	home := w.relays["a1"]
	home.publish(1, 1)
	askers := []*relay{home, w.relays["a0"], w.relays["c1"]}
	for _, r := range askers {
		r.watch(protocol.High)
	}
	for range 5 {
		home.key[protocol.High] = true
		w.run(370 * time.Millisecond)
		for _, r := range askers {
			r.askHome()
		}
		w.cut = map[[2]string]bool{{"a1", "a0"}: true}
		w.run(held)
		w.cut = nil
	}
	w.run(time.Second)
	for _, r := range askers {
		if len(r.vouched) < 5 {
			t.Errorf("%s had %d answers to 5 questions", r.Name, len(r.vouched))
		}
		for _, vouched := range r.vouched {
			for _, watermark := range vouched.Datings[protocol.High] {
				var first *media.Frame
				for _, frame := range home.frames[protocol.High] {
					if first == nil && frame.LastSeq() >= watermark.From {
						first = frame
					}
				}
				// It may be older by the question's way there, and the time to the next frame.
				if slack := first.Ready.Sub(watermark.After); slack < 0 || slack > 150*time.Millisecond {
					t.Errorf("%s: packet %d came to its home %v after its dating", r.Name, watermark.From, slack)
				}
			}
		}
	}
}

func TestOnlyALiveSourceInReachIsVouchedFor(t *testing.T) {
	for name, state := range map[string]*feed.Unpublish{
		"live": nil, "lost": {Meeting: meeting, Source: firstSource, Incarnation: 1}, "ended": {Meeting: meeting, Source: firstSource, Incarnation: 1, Ended: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, []int{1, 1}, "ab")
			home, far := w.relays["a0"], w.relays["b0"]
			home.publish(1, 1)
			far.send(feed.Watch{Meeting: meeting, Clients: 1})
			w.run(time.Second)
			w.cut = map[[2]string]bool{{"a0", "b0"}: true, {"b0", "a0"}: true}
			if far.askHome(); state != nil {
				home.send(*state)
			}
			if w.run(2 * time.Second); len(far.vouched) > 0 {
				t.Fatal("it was vouched for across a cut")
			}
			w.cut = nil
			if w.run(4 * time.Second); (len(far.vouched) > 0) != (state == nil) {
				t.Errorf("it was vouched for %d times", len(far.vouched))
			}
		})
	}
}

func TestACrowdThatMovesSharesItsQuestions(t *testing.T) {
	for watched, most := range map[bool]int{true: 11, false: 3} {
		w := newWorld(t, []int{2})
		w.relays["a0"].publish(1, 1)
		asker := w.relays["a1"]
		if asker.send(feed.Watch{Meeting: meeting, Clients: 1}); watched {
			asker.watch(protocol.Low)
		}
		w.run(time.Second)
		last := w.now
		for range 200 {
			last = w.now
			asker.askHome()
			w.run(5 * time.Millisecond)
		}
		w.run(time.Second)
		if count := len(asker.vouched); count == 0 || count > most || asker.vouched[count-1].Asked < last {
			t.Errorf("watched %t: the last moved at %d, and the answers are %v", watched, last, asker.vouched)
		}
	}
}

func TestAHomeDoesNotVouchForASenderThatItNoLongerHears(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	home, far := w.relays["a0"], w.relays["b0"]
	home.publish(1, 1)
	far.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	home.paused = media.AllLayers
	home.askHome()
	far.askHome()
	if w.run(5 * time.Second); len(home.vouched)+len(far.vouched) > 0 {
		t.Fatal("it was vouched for")
	}
	home.paused = 0
	if w.run(time.Second); len(home.vouched) == 0 || len(far.vouched) == 0 {
		t.Error("it was not vouched for when it was heard again")
	}
}

func TestATryThatWasHeldUpDoesNotHaveTheLastWord(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	home, far := w.relays["a0"], w.relays["b0"]
	home.publish(1, 1)
	far.watch(protocol.Low)
	w.run(time.Second)
	first := w.now
	w.longer = map[[2]string]time.Duration{{"a0", "b0"}: 260 * time.Millisecond}
	far.askHome()
	w.run(100 * time.Millisecond)
	w.longer[[2]string{"a0", "b0"}] = 170 * time.Millisecond
	if w.run(2 * time.Second); len(far.vouched) < 2 || far.vouched[len(far.vouched)-1].Asked <= first.Add(200*time.Millisecond) {
		t.Errorf("it asked at %d and again later, and the answers are %v", first, far.vouched)
	}
}
