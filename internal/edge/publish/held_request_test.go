package publish

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
)

// holdUp is a sender whose first request for a keyframe is delayed.
type holdUp struct {
	lasts   time.Duration
	silent  bool // it sends nothing meanwhile
	deaf    bool // it answers no request
	stands  bool // the layer sends nothing, though the sender's other packets come
	unasked bool // it makes a keyframe of its own meanwhile
	// stutters has it send one packet halfway, and stay silent for twice as long.
	stutters bool
}

// check has viewers want keyframes all the time, and times the requests at the sender.
func (h holdUp) check(t *testing.T) {
	t.Helper()
	const oneWay = 10 * ms
	var g gate
	var seq media.Seq
	var requests []mono.Time // when each gets there
	start := mono.Time(time.Hour)
	release, keyAt, got := start.Add(h.lasts), mono.Time(0), 0
	back := release
	if h.stutters {
		back = release.Add(h.lasts)
	}
	if h.unasked {
		keyAt = start.Add(oneWay)
	}
	for now := start; now < start.Add(8*time.Second); now = now.Add(ms) {
		if !h.silent || now < start.Add(oneWay) || now >= back.Add(oneWay) || h.stutters && now == start.Add(h.lasts/2) {
			g.hear(now)
			if !h.stands || now == start {
				g.mediaAt = now
			}
		}
		if seq++; now == keyAt {
			g.keyframe(now, seq)
		}
		if g.want(now, seq); g.deadline(now) <= now && g.pass(now) {
			requests = append(requests, max(now.Add(oneWay), release))
		}
		for ; got < len(requests) && requests[got] <= now; got++ {
			if got > 0 && now.Sub(requests[got-1]) < time.Second {
				t.Fatalf("%+v: two requests came %v apart", h, now.Sub(requests[got-1]))
			}
			if !h.deaf {
				keyAt = max(now, back).Add(3 * oneWay)
			}
		}
	}
	if got < 5 {
		t.Errorf("%+v: only %d requests came", h, got)
	}
}

func TestRequestsComeASecondApartThoughOneIsHeldUp(t *testing.T) {
	for lasts := 50 * ms; lasts <= 3*time.Second; lasts += 50 * ms {
		holdUp{lasts: lasts, silent: true}.check(t)
		if lasts > silentAfter {
			holdUp{lasts: lasts, silent: true, deaf: true}.check(t)
		} else {
			holdUp{lasts: lasts, stands: true, deaf: true}.check(t)
		}
		if lasts <= time.Second {
			holdUp{lasts: lasts}.check(t)
			holdUp{lasts: lasts, unasked: true}.check(t)
		}
	}
}

func TestRequestsComeASecondApartThoughNothingShowsThatOneIsHeldUp(t *testing.T) {
	for name, h := range map[string]holdUp{
		"one way": {lasts: 1500 * ms}, "deaf": {lasts: 200 * ms, deaf: true}, "two silences": {lasts: 800 * ms, silent: true, stutters: true},
	} {
		t.Run(name, func(t *testing.T) { known.Bug(t, "bug-a-held-up-keyframe-request", "two requests came", h.check) })
	}
}
