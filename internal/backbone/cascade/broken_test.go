package cascade_test

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAllBehindADeadGatewayHearAtOnceThatTheStreamIsBroken(t *testing.T) {
	for try := range 4 {
		w, home, near, victim := beforeADeath(t, [2]string{"b", "a"}, try)
		far := w.inland(3)[0]
		far.watch(protocol.High)
		w.run(time.Second)
		since := w.now
		victim.down, victim.dead, home.gated = true, true, true
		w.run(time.Second)
		for viewer, within := range map[*relay]time.Duration{near: 100 * time.Millisecond, far: 200 * time.Millisecond} {
			if at := viewer.brokenAt[protocol.High]; at < since || at.Sub(since) > within {
				t.Errorf("%s heard of it after %v", viewer.Name, at.Sub(since))
			}
		}
	}
}

func TestALossThatParityMendsBreaksNoStream(t *testing.T) {
	w, _, viewer, _ := beforeADeath(t, [2]string{"b", "a"}, 0)
	w.shape("ab", 0, 0.05)
	if w.run(5 * time.Second); viewer.brokenAt[protocol.High] != 0 {
		t.Error("the stream was called broken")
	}
}

// The far gateway stops, and its sender makes the only keyframe that it may just before that link ends, or is heard again.
func TestAKeyframeWaitsForASilentLinkOrTheNext(t *testing.T) {
	for _, stop := range []time.Duration{300 * time.Millisecond, time.Minute} {
		w, home, viewer, victim := beforeADeath(t, [2]string{"b", "a"}, 0)
		if stop > time.Second { // so that its heir does not take the trunk at once
			w.inland(1)[1].down = true
		}
		victim.stoppedUntil, home.gated = w.now.Add(stop), true
		w.run(230 * time.Millisecond)
		since := w.now
		home.key[protocol.High] = true
		w.run(2 * time.Second)
		if gap := viewer.longestGap(protocol.High, since); gap > time.Second {
			t.Errorf("after a stop of %v, the picture stood for %v", stop, gap)
		}
	}
}
