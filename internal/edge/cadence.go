package edge

import (
	"time"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
)

// frameHold is just over one frame at 30 a second.
const frameHold = 34 * time.Millisecond

// crowd is how many clients a shard has when its sends are worth saving.
const crowd = 32

// cadence is how long after one visit to a client each thing calls for the next. A send costs far more than
// a packet, so what comes sooner waits for a visit that is due anyway. A shard that is late adds no wait of its own.
type cadence struct {
	stage, sound, hold time.Duration
	gap                time.Duration // the least time between two sends of a client's tiles
	pressed            bool
	sendWorth          int
	oneRun             bool // a visit is padded into one send, where the last mile has the room
}

var (
	prompt = cadence{hold: frameHold, sendWorth: sendWorth}
	// In a crowd sound leaves with every frame of the stage, and tiles with every second.
	thrifty = cadence{sound: frameHold * 5 / 4, hold: frameHold * 5 / 2, gap: frameHold * 3 / 2, pressed: true, sendWorth: pressedSendWorth}
)

// short is the cadence of a relay that is short of CPU: everything leaves together.
func short(every time.Duration) cadence {
	return cadence{stage: every, sound: every, hold: every, pressed: true, oneRun: true, sendWorth: pressedSendWorth}
}

func (s *Shard) setCadence() {
	switch {
	case s.shed >= shedding.HalfOfTiles:
		s.cadence = short(frameHold * 5 / 2)
	case s.shed != shedding.Nothing:
		s.cadence = short(frameHold * 7 / 4)
	case len(s.clients)-len(s.vacant) >= crowd:
		s.cadence = thrifty
	default:
		s.cadence = prompt
	}
}

// visitWithin has a client visited so long after its last visit, or at once if that is past.
func (s *Shard) visitWithin(now mono.Time, place int32, hold time.Duration) {
	s.wakes[place] = min(s.wakes[place], max(now, s.visitedAt[place].Add(hold)))
}

// A pressed shard measures a fast last mile for only measuredSpan of each restCycle, which saves two
// thirds of its reports. A queue or a NACK brings them all back.
const (
	restCycle     = time.Second
	measuredSpan  = restCycle / 3
	restAfterLoss = 3 * time.Second
)

func (c *Client) mayRest(now mono.Time) bool {
	phase := time.Duration(now) + time.Duration(c.place)*measuredSpan/7
	return c.shard.cadence.pressed && phase%restCycle > measuredSpan && now >= c.mile.restFrom &&
		(c.mile.estimator.Fast() || c.shard.shed != shedding.Nothing && c.mile.wide()) && c.mile.estimator.Calm(now)
}

// visit sends a client all that is ready for it, and returns when to do so again if nothing new comes first.
func (c *Client) visit(now mono.Time) mono.Time {
	b := &c.shard.batch
	c.gatherSound(now, b)
	if c.mile.thin() { // where video would hold sound up
		b.send(now, c)
	}
	next := c.serve(now)
	b.send(now, c)
	return next
}

// dueSlots returns the slots that a visit serves now: all of them, or only the stage.
func (c *Client) dueSlots(now mono.Time) []*slot {
	switch {
	case len(c.shard.batch.sounds) > 1 && now.Sub(c.tilesAt) >= c.shard.cadence.gap/2: // they need a second send anyway
		return c.showing
	case c.mile.limited || c.tilesAt < c.shard.lateFrameAt || now.Sub(c.tilesAt) >= c.shard.cadence.gap:
		return c.showing
	case len(c.showing) > 0 && c.showing[0].stage:
		return c.showing[:1]
	}
	return nil
}

// wide reports whether the last mile has shown room for several times what it carries.
func (m *lastMile) wide() bool {
	return !m.limited && (m.estimator.Fast() || m.estimator.BurstRate() >= max(slowRate, openFactor*m.used))
}
