package stream

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// A window yields to all other traffic. It doubles in each round trip until replies come later than the least
// that it has seen, or many are lost. Then it halves, and grows by 40%.

const (
	firstWindow, maxWindow = 8, 256
	// Requests are at least leastGap apart, which is about 18 Mbps.
	leastGap = 500 * time.Microsecond
	// A queue shows when all replies of half a round trip have taken queueTarget longer than the least.
	// Some are late without one, since relays work in ticks and hold them back for media.
	// A queue keeps replies coming, and a relay that stands still does not. So the longest silence before a reply is left out.
	queueTarget = 25 * time.Millisecond
	// makeUp is how much of a late timer's time is made up for.
	makeUp = 5 * time.Millisecond
	// firstRoundTrip stands in until one is measured.
	firstRoundTrip = 100 * time.Millisecond
	// A request is lost after twice the round trip and leastPatience, doubled for each flight in a row that times out.
	// A reply after that is wasted, so leastPatience is as long as a relay can stand still and keep its links.
	leastPatience, maxPatience = 400 * time.Millisecond, 10 * time.Second
	// A window starts afresh after idleAfter of little use, since the path may have changed.
	idleAfter = 2 * time.Second
)

// window paces the requests to one peer.
type window struct {
	draft  request
	flight []request // oldest first

	size, threshold float64
	least, smoothed time.Duration // round trips, or zero
	patience        time.Duration
	lateSince       mono.Time // or zero
	loss            float64   // a moving average
	stalled         bool      // the last request to end has timed out
	busyAt          mono.Time // when half of it was last in use
	nextAt          mono.Time
	cutAt           mono.Time
	backedOffAt     mono.Time // when patience was last doubled
	answeredUpTo    mono.Time // when the newest request with a reply was sent
	repliedAt       mono.Time
	silences        []silence // since the oldest request was sent
}

// silence is a time between two replies.
type silence struct{ from, to mono.Time }

func newWindow() window {
	return window{size: firstWindow, threshold: maxWindow, patience: time.Second}
}

// opensAt is when the next request may leave. One may follow each timeout, since its reply shows at once what else is lost.
func (w *window) opensAt() mono.Time {
	if len(w.flight) >= int(w.size) && w.flight[len(w.flight)-1].sentAt >= w.backedOffAt {
		return mono.Never
	}
	return w.nextAt
}

// launch notes that the draft is sent.
func (w *window) launch(now mono.Time, id uint64) {
	if len(w.flight) == 0 && now.Sub(w.busyAt) > idleAfter && !w.stalled {
		w.size, w.threshold, w.least, w.busyAt = firstWindow, maxWindow, 0, now
	}
	if 2*(len(w.flight)+1) >= int(w.size) {
		w.busyAt = now
	}
	gap := max(leastGap, time.Duration(float64(cmp.Or(w.least, w.smoothed, firstRoundTrip))/w.size))
	w.draft.id, w.draft.sentAt = id, now
	w.flight, w.draft = append(w.flight, w.draft), request{}
	w.nextAt = max(w.nextAt, now.Add(-makeUp)).Add(gap)
}

// land returns the request that a reply answers, or an empty one.
func (w *window) land(now mono.Time, id uint64) request {
	i := slices.IndexFunc(w.flight, func(r request) bool { return r.id == id })
	if i < 0 {
		return request{}
	}
	roundTrip := max(1, now.Sub(w.flight[i].sentAt))
	if w.least == 0 {
		w.least, w.smoothed = roundTrip, roundTrip
	}
	w.least, w.smoothed = min(w.least, roundTrip), (7*w.smoothed+roundTrip)/8
	w.noteReply(now)
	answered, inUse := w.flight[i], 2*len(w.flight) >= int(w.size)
	w.flight = slices.Delete(w.flight, i, i+1)
	queued := roundTrip - w.least - w.longestSilence(answered.sentAt.Add(w.least))
	w.patience, w.stalled, w.loss = 2*w.smoothed+leastPatience, false, w.loss*0.95
	w.answeredUpTo = max(w.answeredUpTo, answered.sentAt)
	w.lateSince = cmp.Or(w.lateSince, now)
	if queued <= queueTarget || len(w.flight) == 0 && w.size > 2 { // a lone request builds no queue
		w.lateSince = 0
	}
	switch {
	case w.lateSince != 0 && now.Sub(w.lateSince) > max(w.least/2, queueTarget):
		w.cut(now, answered)
	case w.lateSince != 0 || !inUse:
	case w.size < w.threshold && queued <= queueTarget/2:
		w.size++
	default:
		w.size = min(w.size+0.4, maxWindow)
	}
	return answered
}

// noteReply ends a silence, and forgets those from before the oldest request.
func (w *window) noteReply(now mono.Time) {
	w.silences = slices.DeleteFunc(w.silences, func(s silence) bool { return s.to <= w.flight[0].sentAt })
	if now.Sub(w.repliedAt) > queueTarget { // less is a datagram's own time on a thin trunk
		w.silences = append(w.silences, silence{w.repliedAt, now})
	}
	w.repliedAt = now
}

// longestSilence counts only what is after an instant.
func (w *window) longestSilence(since mono.Time) (longest time.Duration) {
	for _, s := range w.silences {
		longest = max(longest, s.to.Sub(max(s.from, since)))
	}
	return longest
}

// cut halves the window, once for all the requests that were under way.
func (w *window) cut(now mono.Time, cause request) {
	if cause.sentAt > w.cutAt {
		w.size = max(1, w.size/2)
		w.threshold, w.cutAt = w.size, now
	}
}

// backOff doubles the patience, once for all the requests that were under way. No other peer is asked for their bytes meanwhile.
func (w *window) backOff(now mono.Time, cause request) {
	w.stalled = true
	if cause.sentAt >= w.backedOffAt {
		w.patience, w.backedOffAt = min(2*w.patience, maxPatience), now
	}
}

// deadline is when the oldest request counts as lost.
func (w *window) deadline() mono.Time {
	if len(w.flight) == 0 {
		return mono.Never
	}
	return w.flight[0].sentAt.Add(w.patience)
}

func (w *window) overtaken() bool {
	return w.answeredUpTo.Sub(w.flight[0].sentAt) > w.smoothed/2+queueTarget
}

func (w *window) oldestIsLost(now mono.Time) bool {
	return len(w.flight) > 0 && (now >= w.deadline() || w.overtaken())
}

// lose gives the oldest request up. A trunk's random loss of a few percent does not slow the rest.
func (w *window) lose(now mono.Time) request {
	if !w.overtaken() && w.answeredUpTo < w.flight[0].sentAt {
		w.backOff(now, w.flight[0])
	}
	lost := w.takeOldest()
	w.loss = w.loss*0.95 + 0.05
	if w.loss > 0.25 || w.stalled {
		w.cut(now, lost)
	}
	return lost
}

func (w *window) takeOldest() request {
	oldest := w.flight[0]
	w.flight = w.flight[1:]
	return oldest
}
