package ingest

import (
	"cmp"
	"context"
	"time"
)

const (
	// maxHold is how long a packet may wait for its time. It evens out the bursts of TCP and of the encoder.
	maxHold = 300 * time.Millisecond
	// An encoder may send its sound in a burst with each picture. So sound may also wait for the time between two, up to maxBurst.
	maxBurst = 5 * time.Second
	// maxSkew is how much longer a packet may wait for the other track, which keeps the sound with the picture.
	maxSkew = time.Second
	// After a feed's first settleFor, that wait changes by one part in slew, so a track that stalls does not break the other.
	settleFor = 2 * time.Second
	slew      = 20
)

// playout maps one track's timestamps to the clock. It shifts only when a packet is late, or would wait too long.
type playout struct {
	zero  time.Time
	burst time.Duration
}

func (p *playout) due(at time.Duration, arrived time.Time) time.Time {
	due := arrived.Add(min(max(p.zero.Add(at).Sub(arrived), 0), maxHold+p.burst))
	p.zero = due.Add(-at)
	return due
}

// lane is the packets of one kind that wait for their time.
type lane struct {
	playout
	skew      time.Duration
	arrivedAt time.Time
	at, step  time.Duration // the last picture's timestamp, and how far that was from the one before
	queue     []timed
}

type timed struct {
	packet
	due time.Time
}

func (l *lane) add(next packet, now time.Time, other *lane, settled bool) {
	if next.track == soundTrack {
		l.burst = min(cmp.Or(other.step, maxBurst), maxBurst)
	} else if next.at > l.at {
		l.at, l.step = next.at, next.at-l.at
	}
	due := l.due(next.at, now)
	change := min(max(other.zero.Sub(l.zero), 0), maxSkew) - l.skew
	if most := now.Sub(l.arrivedAt) / slew; settled {
		change = min(max(change, -most), most)
	}
	l.skew, l.arrivedAt = l.skew+change, now
	l.queue = append(l.queue, timed{next, due})
}

func (l *lane) nextAt() time.Time { return l.queue[0].due.Add(l.skew) }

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
		for k := range lanes {
			if l := &lanes[k]; len(l.queue) > 0 && (first == nil || l.nextAt().Before(first.nextAt())) {
				first = l
			}
		}
		var alarm <-chan time.Time
		if first != nil {
			alarm = time.After(time.Until(first.nextAt()))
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
			first.queue = first.queue[1:]
		case <-ctx.Done():
			return
		}
	}
}
