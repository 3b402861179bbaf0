package capture

import (
	"cmp"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
)

const (
	// knownWithin is how soon a relay knows that it has lost a path, or has the start of a voice.
	knownWithin = time.Second
	// RecordsWithin is how soon a speaker's relay records beyond a partition. From then on its disk tells what was said.
	RecordsWithin = 3 * time.Second
	// loud is a level at which no spell of sound ends.
	loud media.Level = 40
)

// voice is how one incarnation of a microphone has reached a Follower. Its home marks as a Key each packet that follows none.
type voice struct {
	incarnation uint32
	home        *home
	last        media.Seq // or zero
	lastAt      mono.Time // when that was at its home
	firstAt     mono.Time // likewise, of the first that came
	loud        bool
	// opening is what it lacks before its first packet, which a replay may yet bring. reopening is the same after a silence.
	opening, reopening opening
	opened             uint32 // as its listing has it
	// unreachedAt is since when its listing has said so, or zero.
	unreachedAt mono.Time
	// brokeAt is zero unless its home has been out of reach since its last packet.
	brokeAt mono.Time
	// missedAt is when its home had last been away for RecordsWithin, unless a packet has come since. At a heal, old routes can show a dead relay for a moment.
	missedAt mono.Time
}

// opening is the most that can be lacking before a packet. It is a break once it is due, unless the listing has made it shorter.
type opening struct {
	first     media.Seq // or zero, if nothing is lacking
	timestamp uint32    // of that packet
	from, to  mono.Time
	due       mono.Time
}

// narrow takes a feed.Voice's Opened. That can be just after the first packet on air, since a home's cascade hears of a
// scene before its edge does. One that follows a later rest is at least a break after it.
func (o *opening) narrow(opened uint32) {
	lack := time.Duration(int32(o.timestamp-opened)) * time.Second / rewrite.AudioClockRate
	if o.first != 0 && opened != 0 && lack > -recording.LeastBreak {
		o.from = max(o.from, o.to.Add(-max(0, lack)))
	}
}

// open takes what its listing says, which may come before or after the packets.
func (v *voice) open(opened uint32) {
	v.opened = opened
	v.opening.narrow(opened)
	v.reopening.narrow(opened)
}

// settle waits no longer.
func (v *voice) settle(o *opening) {
	v.home.lose(o.from, o.to)
	*o = opening{}
}

// sureUntil is the earliest that it may prove to have broken off.
func (v *voice) sureUntil(now mono.Time) mono.Time {
	if v.loud {
		return v.lastAt
	}
	return max(v.lastAt, now.Add(-knownWithin))
}

// sent is false once its listing has been unreachable for longer than it takes to miss a relay.
func (v *voice) sent(now mono.Time) bool {
	return v.unreachedAt == 0 || now.Sub(v.unreachedAt) < knownWithin
}

// lose notes a break that has lasted until a time.
func (v *voice) lose(to mono.Time) {
	if v.brokeAt != 0 {
		v.home.lose(v.brokeAt, min(to, v.brokeAt.Add(RecordsWithin)))
	} else {
		v.home.lose(v.sureUntil(to), to)
	}
}

// hear takes when a packet was at its home.
func (v *voice) hear(now, at mono.Time, packet *media.Packet) {
	switch o := &v.opening; {
	case packet.Seq < o.first && packet.Key:
		*o = opening{}
	case packet.Seq < o.first:
		o.first, o.timestamp, o.to = packet.Seq, packet.Timestamp, min(o.to, at)
	case packet.Key || packet.Seq <= v.last+1:
	case v.last == 0:
		*o = opening{packet.Seq, packet.Timestamp, v.sureUntil(at), at, now.Add(knownWithin)}
	case !v.loud && v.brokeAt == 0 && at.Sub(v.lastAt) > recording.LeastBreak:
		v.settle(&v.reopening)
		v.reopening = opening{packet.Seq, packet.Timestamp, v.sureUntil(at), at, now.Add(knownWithin)}
	default:
		v.lose(at)
	}
	v.open(v.opened)
	if packet.Seq > v.last {
		sound, _ := media.ParseSound(packet.Payload) // or it is not played
		v.firstAt = cmp.Or(v.firstAt, at)
		v.last, v.lastAt, v.loud, v.brokeAt, v.missedAt = packet.Seq, at, sound.Level <= loud, 0, 0
	}
}

// review takes whether its home has gone out of reach since the last look, which is long ago after a pause.
func (v *voice) review(now, lookedAt mono.Time, gone bool) {
	h := v.home
	for _, o := range [...]*opening{&v.opening, &v.reopening} {
		if o.first != 0 && now >= o.due {
			v.settle(o)
		} else if o.first != 0 {
			h.to = min(h.to, o.from)
		}
	}
	if gone && v.sent(now) && (v.missedAt == 0 || lookedAt.Sub(v.missedAt) > knownWithin) {
		v.brokeAt, v.loud = v.sureUntil(lookedAt), false
	}
	if h.away && now.Sub(h.awaySince) >= RecordsWithin {
		v.missedAt = now
	}
	if h.away && v.brokeAt != 0 {
		v.lose(now)
	} else if v.sent(now) {
		h.to = min(h.to, v.sureUntil(now))
	}
}

// home has had its voices followed from one time to another, but for those at which the Follower was blind.
type home struct {
	from, to      mono.Time
	blind, broken recording.Windows // in milliseconds of mono.Time
	away          bool
	awaySince     mono.Time
	heardUntil    mono.Time // before it last went away
}

func span(from, to mono.Time) recording.Windows { return recording.Millis(from.Sub(0), to.Sub(0)) }

func (h *home) lose(from, to mono.Time) {
	if to.Sub(from) > recording.LeastBreak {
		h.broken, h.blind = h.broken.With(span(from, to)), h.blind.With(span(from, to))
	}
}
