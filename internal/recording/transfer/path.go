package transfer

import (
	"slices"
	"time"
)

const (
	// A window is in chunks. The widest fills the top rate across the world.
	firstWindow, leastWindow, mostWindow = 16, 2, 4096
	// A pull asks for mostBatch chunks at most, since they leave back to back.
	mostBatch = 32
	// chunkTime holds a path to 190 Mbps, since nothing else does inside a region.
	chunkTime = 48 * time.Microsecond
	// A round trip in which every chunk has waited mostWait, or one in mostLoss is lost, has had too many in flight.
	// A window stops doubling at firstWait already. Less than mostWait may be only a crowded machine.
	mostWait, firstWait = 150 * time.Millisecond, 50 * time.Millisecond
	mostLoss            = 5
	// All is asked for again when nothing has come for askAgain, which is above the round trip of most paths, or up to
	// longestGap on one that is slower. A trunk holds no chunk longer.
	askAgain, longestGap = 400 * time.Millisecond, 2 * time.Second
)

// request is for one chunk.
type request struct {
	of     *fetch
	chunk  int
	number uint64
	at     time.Time
	timed  bool // its chunk shows the round trip
	over   bool
}

// path keeps a window of chunks in flight from one relay, which its fetches share in turn. The Exchange's lock guards it.
type path struct {
	fetches []*fetch
	flight  []*request // as they were asked for
	flying  int
	window  int
	settled bool // the window has met a limit
	timer   *time.Timer

	// asked and newest are the numbers of the last request, and of the last that was answered.
	asked, newest   uint64
	trip, leastTrip time.Duration
	// movedAt is when a chunk came, or the first was asked for. gap is how long the last took after that.
	movedAt, expiredAt, paidUntil time.Time
	gap                           time.Duration
	round                         round
}

// round is what became of the requests of one round trip.
type round struct {
	last       uint64
	came, lost int
	quickest   time.Duration
	full       bool // the window has held requests back
}

// join adds a fetch whose first chunk has come. The rest of its opening is just behind that.
func (p *path) join(now time.Time, f *fetch, opening []int) {
	if len(p.fetches) == 0 { // the way may have changed
		p.leastTrip, p.settled = now.Sub(f.askedAt), false
	}
	p.fetches, p.movedAt = append(p.fetches, f), now
	for _, i := range opening {
		if f.lacks(i) {
			f.requests[i] = &request{of: f, chunk: i, number: p.newest, at: now.Add(-p.trip)}
			p.flight, p.flying = slices.Insert(p.flight, 0, f.requests[i]), p.flying+1
		}
	}
}

func (p *path) leave(f *fetch) {
	p.fetches = slices.DeleteFunc(p.fetches, func(other *fetch) bool { return other == f })
	for _, r := range f.requests {
		p.end(r)
	}
}

func (p *path) end(r *request) {
	if r != nil && !r.over {
		r.over, p.flying = true, p.flying-1
	}
}

// arrive takes the request, or nil, of a new chunk.
func (p *path) arrive(now time.Time, r *request) {
	p.gap, p.movedAt = now.Sub(p.movedAt), now
	if r == nil || r.over {
		return
	}
	p.end(r)
	p.round.came++
	if r.timed {
		p.newest, p.trip = max(p.newest, r.number), now.Sub(r.at)+1
		p.leastTrip, p.round.quickest = least(p.leastTrip, p.trip), least(p.round.quickest, p.trip)
	}
	if !p.settled && 2*p.flying >= p.window { // so it doubles in a round trip
		p.window = min(mostWindow, p.window+1)
	}
	if r.number > p.round.last || p.overshoots() {
		p.resize()
	}
}

// least takes zero for none.
func least(old, fresh time.Duration) time.Duration {
	if old == 0 {
		return fresh
	}
	return min(old, fresh)
}

// overshoots reports whether a window that still doubles has met a queue.
func (p *path) overshoots() bool { return !p.settled && p.trip-p.leastTrip > firstWait }

func (p *path) resize() {
	switch r := p.round; {
	case mostLoss*r.lost > r.came+r.lost:
		p.window, p.settled = max(leastWindow, p.window*3/4), true
	case r.quickest-p.leastTrip > mostWait: // so few are no long queue, but on a path that loses them too
		p.window, p.settled = max(min(p.window, firstWindow), p.window*3/4), true
	case p.overshoots():
		p.settled = true
	case r.full && p.settled:
		p.window = min(mostWindow, p.window*7/6+1)
	}
	p.round = round{last: p.asked}
}

// expire gives up the requests that later ones have overtaken, or all after a silence. It returns when the next is due.
func (p *path) expire(now time.Time) time.Time {
	silence := later(p.movedAt, p.expiredAt).Add(min(max(askAgain, 2*p.gap, 2*p.trip), longestGap))
	for ; len(p.flight) > 0; p.flight = p.flight[1:] {
		r, due := p.flight[0], silence
		if overdue := r.at.Add(p.trip*5/4 + time.Millisecond); r.number < p.newest && overdue.Before(due) {
			due = overdue
		}
		if r.over {
			continue
		} else if now.Before(due) {
			return due
		}
		p.end(r)
		p.round.lost++
		r.of.unasked = min(r.of.unasked, r.chunk)
		if due.Equal(silence) {
			p.expiredAt = now
		}
	}
	return silence
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// fill asks for what the window has room for. It returns when to call it again, unless a chunk comes first.
func (p *path) fill(now time.Time, ask func(*fetch, []int)) (next time.Time) {
	p.expire(now)
	if p.expiredAt.Equal(now) && p.round.lost > p.round.came {
		p.resize()
	}
	batch := min(mostBatch, max(1, p.window/8))
	for idle := 0; idle < len(p.fetches) && !now.Before(p.paidUntil); idle++ {
		if p.flying+batch > p.window {
			p.round.full = true
			break
		}
		f := p.fetches[0]
		p.fetches = append(p.fetches[1:], f)
		if wanted := p.request(now, f, batch); wanted != nil {
			ask(f, wanted)
			idle, p.paidUntil = -1, later(p.paidUntil, now.Add(-mostBatch*chunkTime)).Add(time.Duration(len(wanted))*chunkTime)
		}
	}
	if now.Before(p.paidUntil) {
		return p.paidUntil
	}
	return p.expire(now)
}

func (p *path) request(now time.Time, f *fetch, most int) (wanted []int) {
	for ; f.unasked < len(f.chunks) && len(wanted) < most; f.unasked++ {
		i := f.unasked
		if old := f.requests[i]; f.lacks(i) && (old == nil || old.over) {
			p.asked++
			f.requests[i] = &request{of: f, chunk: i, number: p.asked, at: now, timed: old == nil || !p.expiredAt.After(old.at)}
			p.flight, p.flying, wanted = append(p.flight, f.requests[i]), p.flying+1, append(wanted, i)
		}
	}
	return wanted
}
