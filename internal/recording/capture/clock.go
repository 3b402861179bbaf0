package capture

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

const (
	// A clock is compared with its stream's least delay in each reviewEvery.
	reviewEvery = 5 * time.Second
	// mostError is how far a clock may be off before it takes a smallStep in the middle of a sound.
	mostError = 200 * time.Millisecond
	smallStep = 20 * time.Millisecond
	// No relay passes on media as old as mostDelay, so the sender's timestamps have leapt.
	mostDelay = 4 * time.Second
	// After a rest of restSpan a sender's clock may have drifted too far to go by.
	restSpan = time.Minute
	// reportWithin is longer than a sender goes between two reports on a stream.
	reportWithin = 10 * time.Second
)

// clock dates a stream's samples by their RTP timestamps, near the times at which the quickest of them reached their home.
// It moves only in steps, since players count the samples of sound and do not follow their dates.
type clock struct {
	rate      int64
	timestamp uint32
	at        mono.Time // of that timestamp; zero before the first
	// least is the least lateness since reviewedAt, and drift that of the span before.
	least, drift time.Duration
	reviewedAt   mono.Time
	// Just after setAt it follows any sample that is quicker than the first.
	setAt, fedAt mono.Time
	leap         leap
	creep        creep
	stoodAt      mono.Time // when it last stepped over a stall of its timestamps
	pauses       []pause   // those stalls
}

func (c *clock) dateOf(timestamp uint32) mono.Time {
	ticks := time.Duration(int64(int32(timestamp-c.timestamp)) * int64(time.Second) / c.rate)
	return c.at.Add(ticks + c.stoodAfter(c.timestamp) - c.stoodAfter(timestamp))
}

func (c *clock) stoodAfter(timestamp uint32) (stood time.Duration) {
	for _, p := range c.pauses {
		if int32(timestamp-p.before) < 0 {
			stood += p.stood
		}
	}
	return stood
}

// offset is how long after their dates the quickest samples have lately arrived.
func (c *clock) offset() time.Duration { return min(c.drift, c.least) }

func (c *clock) set(timestamp uint32, at mono.Time) {
	*c = clock{rate: c.rate, timestamp: timestamp, at: at, reviewedAt: at, setAt: at, fedAt: at, stoodAt: c.stoodAt}
}

func (c *clock) lapsed(now mono.Time) bool { return c.at == 0 || now.Sub(c.at) > restSpan }

// settled reports whether its stream has come for a while without catching up.
func (c *clock) settled() bool { return c.fedAt.Sub(c.setAt) >= Tick }

// review steps over the stalls that have shown by a time at its stream's home.
func (c *clock) review(now mono.Time) {
	if pauses := c.leap.end(now); pauses != nil {
		c.creep.proven -= c.stepOver(now, pauses...)
	} else if c.pauses != nil && now.Sub(c.stoodAt) > reportWithin {
		c.pauses, c.creep.proven = nil, max(c.creep.proven, 0)
	}
	if stall, found := c.creep.end(now, &c.leap); found {
		c.leap.shift(stall.stood)
		c.stepOver(now, stall)
	}
}

func (c *clock) stepOver(now mono.Time, pauses ...pause) (stood time.Duration) {
	for _, p := range pauses {
		stood += p.stood
	}
	c.pauses = append(slices.DeleteFunc(slices.Clone(c.pauses), func(p pause) bool { return now.Sub(c.dateOf(p.before)) > reportWithin }), pauses...)
	c.at, c.stoodAt, c.least, c.drift = c.at.Add(stood), now, min(c.least, c.leap.usual), min(c.drift, c.leap.usual)
	c.creep.recent.shift(stood)
	return stood
}

// prove takes for how long its sender's latest report shows that the timestamps may have stood still.
func (c *clock) prove(now mono.Time, stood time.Duration) {
	c.creep.proven, c.creep.provenAt = c.creep.proven+stood, now
}

// sure counts the first of some frames whose dates are not in doubt.
func (c *clock) sure(frames []*media.Frame) int {
	doubted := func(f *media.Frame) bool {
		since := func(a arrival) bool { return int32(f.Packets[0].Timestamp-a.timestamp) >= 0 }
		return c.leap.watched != nil && since(c.leap.watched[0]) || c.creep.first.at != 0 && since(c.creep.first)
	}
	if i := slices.IndexFunc(frames, doubted); i >= 0 {
		return i
	}
	return len(frames)
}

// steady reports whether what its sender last reported of it can be taken to hold.
func (c *clock) steady() bool {
	return c.leap.watched == nil && c.creep.proven <= 0 && (c.stoodAt == 0 || c.fedAt.Sub(c.stoodAt) > reportWithin)
}

// stands reports whether a picture is only repeated, under its old timestamp.
func (c *clock) stands(timestamp uint32, arrived mono.Time) bool {
	return c.at != 0 && c.dateOf(timestamp).Sub(c.at).Abs() < leastStep && arrived.Sub(c.fedAt) >= Tick
}

// followPicture may step at any time, and goes by a quicker frame at once.
func (c *clock) followPicture(timestamp uint32, arrived mono.Time, stalled bool) {
	if c.at != 0 && c.dateOf(timestamp).Sub(arrived) > smallStep {
		c.set(timestamp, arrived)
	}
	c.follow(timestamp, arrived, true, stalled)
}

// follow dates the next sample. mayStep says that a small step would not be noticed, and stalled that this relay may have held the sample up.
// Such a sample starts no clock.
func (c *clock) follow(timestamp uint32, arrived mono.Time, mayStep, stalled bool) {
	if c.at == 0 && stalled {
		return
	}
	if !stalled {
		c.review(arrived)
	}
	at := c.dateOf(timestamp)
	late := arrived.Sub(at)
	if late < -2*mostError || late < 0 && arrived.Sub(c.setAt) < mostError || (late > mostDelay || c.lapsed(arrived)) && !stalled {
		stood := late > mostDelay && !c.lapsed(arrived)
		c.set(timestamp, arrived)
		if stood {
			c.stoodAt = arrived
		}
		return
	}
	var step time.Duration
	c.least = min(c.least, late)
	if !stalled {
		c.leap.note(arrival{timestamp, arrived, late})
		c.creep.note(arrival{timestamp, arrived, late})
	}
	if arrived.Sub(c.reviewedAt) >= reviewEvery && !stalled {
		c.drift, c.least, c.reviewedAt = c.least, late, arrived
		if c.drift.Abs() > mostError {
			step = min(max(c.drift, -smallStep), smallStep)
		}
	}
	if mayStep {
		step = c.drift
	}
	at, c.least, c.drift = at.Add(step), c.least-step, c.drift-step
	c.timestamp, c.at, c.fedAt = timestamp, at, arrived
	c.leap.shift(step)
	c.creep.recent.shift(step)
}
