package ingest

import (
	"context"
	"slices"
	"time"
)

const (
	// maxHold is how long a packet may wait for its time. It evens out the bursts of TCP and of the encoder.
	maxHold = 300 * time.Millisecond
	// maxSkew is how much longer a packet may wait for the other track, which keeps the sound with the picture.
	maxSkew = time.Second
	// After a feed's first settleFor, that wait changes by one part in slew, so a track that stalls does not break the other.
	settleFor = 2 * time.Second
	slew      = 20
)

// playout maps one track's timestamps to the clock. It shifts only when a packet is late, or would wait longer than maxHold.
type playout struct{ zero time.Time }

func (p *playout) due(at time.Duration, arrived time.Time) time.Time {
	due := arrived.Add(min(max(p.zero.Add(at).Sub(arrived), 0), maxHold))
	p.zero = due.Add(-at)
	return due
}

// lane is the packets of one kind that wait for their time.
type lane struct {
	playout
	skew      time.Duration
	arrivedAt time.Time
	queue     []timed
	sent      timed // the last that has left
}

type timed struct {
	packet
	due time.Time
}

func (l *lane) add(next packet, now time.Time, other *lane, settled bool) {
	due := l.due(next.at, now)
	change := min(max(other.zero.Sub(l.zero), 0), maxSkew) - l.skew
	if most := now.Sub(l.arrivedAt) / slew; settled {
		change = min(max(change, -most), most)
	}
	l.skew, l.arrivedAt = l.skew+change, now
	l.queue = append(l.queue, timed{next, due})
}

// nextAt is when the first packet may leave. Sound is encoded much faster, and may come in a burst with each slow picture.
// So it catches up only as far as the picture has gone.
func (l *lane) nextAt(other *lane) time.Time {
	next, earliest := l.queue[0], time.Time{}
	if next.track == soundTrack {
		earliest = l.sent.due.Add(next.at - l.sent.at)
		if next.at <= other.sent.at {
			earliest = other.sent.due
		}
	}
	return slices.MaxFunc([]time.Time{next.due.Add(l.skew), earliest}, time.Time.Compare)
}

// pace passes a live feed's packets on at their times, until both tracks have ended.
func pace(ctx context.Context, tracks [kinds]<-chan packet, due chan<- packet) {
	var lanes [kinds]lane
	var began time.Time
	take := func(k kind, next packet, more bool) {
		if !more {
			tracks[k] = nil
			return
		}
		if began.IsZero() {
			began = time.Now()
		}
		lanes[k].add(next, time.Now(), &lanes[k.other()], time.Since(began) > settleFor)
	}
	for {
		var first *lane
		var firstAt time.Time
		for k := range kinds {
			if l, other := &lanes[k], &lanes[k.other()]; len(l.queue) > 0 && (first == nil || l.nextAt(other).Before(firstAt)) {
				first, firstAt = l, l.nextAt(other)
			}
		}
		var alarm <-chan time.Time
		if first != nil {
			alarm = time.After(time.Until(firstAt))
		} else if tracks[picture] == nil && tracks[sound] == nil {
			return
		}
		select {
		case next, more := <-tracks[picture]:
			take(picture, next, more)
		case next, more := <-tracks[sound]:
			take(sound, next, more)
		case <-alarm:
			give(ctx, due, first.queue[0].packet)
			first.sent, first.queue = timed{first.queue[0].packet, firstAt}, first.queue[1:]
		case <-ctx.Done():
			return
		}
	}
}
