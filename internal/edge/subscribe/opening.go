package subscribe

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A newcomer's keyframes and replays would be several times what a thin line's queue holds, and their repair would take
// a second. So its first flight is the base layers, which give every slot a picture and measure the line.
// Higher layers follow once the client has reported that. A client that has moved skips this only for a layer that its marks show.

// opening is that first flight.
type opening struct {
	ends mono.Time // at the latest; zero until it has left
	last uint16    // its transport-wide number
	over bool
}

// noteOpening is called before and after each flush.
func (d *downlink) noteOpening(now mono.Time) {
	o := &d.mile.opening
	if o.over {
		return
	}
	if last, sent := d.out.Newest(); o.ends == 0 && sent {
		o.ends, o.last = now.Add(muteAfter), last
	}
	if !d.mile.estimator.InDoubt() && (o.ends != 0 && now >= o.ends || d.mile.limited) {
		o.over = true
	}
}

// noteReported takes a number that transport-wide feedback has named.
func (sub *Subscriber) noteReported(now mono.Time, number uint16) {
	if o := &sub.mile.opening; !o.over && o.ends > now && int16(number-o.last) >= 0 {
		o.ends = now
		sub.wake(now)
	}
}

// opensWithBase reports whether a slot plays its base layer in place of its target, and starts that if the cache has it.
func (s *slot) opensWithBase(now mono.Time) bool {
	return !s.sub.mile.opening.over && s.source.Kind == media.Camera && s.target != protocol.Low && s.target != media.NoLayer &&
		!s.cursor[s.target].Known(now) && (s.Playing == protocol.Low || s.Playing == media.NoLayer && s.served().Has(protocol.Low) && s.start(now, protocol.Low))
}
