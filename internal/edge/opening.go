package edge

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A newcomer's keyframes and replays would be several times what a thin line's queue holds, and their repair would take
// a second. So its first flight is the base layers, which give every slot a picture and measure the line.
// Higher layers follow once the client has reported that.

// opening is that first flight.
type opening struct {
	ends mono.Time // at the latest; zero until it has left
	last uint16    // its transport-wide number
	over bool
}

// noteOpening is called before and after each visit.
func (c *Client) noteOpening(now mono.Time) {
	o := &c.mile.opening
	if o.over {
		return
	}
	if o.ends == 0 && c.history.ring != nil {
		o.ends, o.last = now.Add(muteAfter), c.history.next-1
	}
	if !c.mile.estimator.InDoubt() && (o.ends != 0 && now >= o.ends || c.mile.limited) {
		o.over = true
	}
}

// noteReported takes a number that transport-wide feedback has named.
func (c *Client) noteReported(now mono.Time, number uint16) {
	if o := &c.mile.opening; !o.over && o.ends > now && int16(number-o.last) >= 0 {
		o.ends = now
		c.wake(now)
	}
}

// opensWithBase reports whether a slot plays its base layer in place of its target, and starts that if the cache has it.
func (s *slot) opensWithBase(now mono.Time) bool {
	return !s.client.mile.opening.over && s.source.Kind == media.Camera && s.target != protocol.Low && s.target != noLayer &&
		(s.playing == protocol.Low || s.playing == noLayer && s.served().Has(protocol.Low) && s.start(now, protocol.Low))
}
