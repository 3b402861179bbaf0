package publish

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Move ends the client's sources, and publishes these in another room. They start there as after a mute, so with no packet from before.
// One that was the active speaker takes it along.
func (pub *Publisher) Move(now mono.Time, room *directory.Meeting, publications []protocol.Publication, activeSpeaker protocol.SourceID) {
	publications = slices.Clone(publications)
	_, backstage := media.MeetingOf(room.Name)
	for _, t := range pub.tracks {
		t.unconfirmed = pub.ConfirmsLive && !backstage
		for _, u := range t.uplinks {
			if t.announced && t.source.Kind != media.Screen { // which may repeat a slide under an old timestamp
				u.pace.move(now, t.source.Kind)
			}
		}
		if i := slices.IndexFunc(publications, func(p protocol.Publication) bool { return p.Source == t.source.ID }); i >= 0 {
			publications[i].Since, publications[i].Layers = cmp.Or(t.source.Since, publications[i].Since), t.stated
		}
	}
	pub.Publish(nil)
	pub.gatheredAt = now.Add(gatherSpan)
	pub.Meeting, pub.Resumed = room, pub.Resumed && !slices.ContainsFunc(pub.tracks, func(t *track) bool { return t.hasSent })
	pub.Publish(publications)
	if activeSpeaker != 0 {
		pub.TakeFloor(now, activeSpeaker, 0, 0)
	}
}

// paceSpan is longer than a line holds a packet before its sender fails over, and too short for clocks to drift apart.
const paceSpan = 10 * time.Second

// longestLine is one way's delay over a geostationary satellite.
const longestLine = 300 * time.Millisecond

// pace tells by its timestamp that a packet was made in the last room, and has been on the sender's line since.
// It goes by the quickest recent packet, which was made before it came. So it never takes a later one for such.
type pace struct {
	at, notedAt, movedAt mono.Time
	timestamp, movedFrom uint32
	moving, kept         bool
	// doubts says that its sender's clock may have stood still. The first late packet is then noted.
	doubts bool
	lateAt mono.Time
	late   uint32
	// silent says that nothing new has come since a mute began. Its line had by the unmute brought all that a true clock dates before heardUpTo.
	silent    bool
	heardUpTo uint32
	// reportedAt is when its sender's last report would have come over an empty line, until a packet has followed that.
	reportedAt mono.Time
	newest     uint32
}

// ticks is how far a kind's timestamps go in a time.
func ticks(span time.Duration, kind media.Kind) uint32 {
	rate := float64(rewrite.VideoClockRate)
	if kind == media.Microphone {
		rate = rewrite.AudioClockRate
	}
	return uint32(int64(span.Seconds() * rate))
}

func (p *pace) timestampAt(now mono.Time, kind media.Kind) uint32 {
	return p.timestamp + ticks(now.Sub(p.at), kind)
}

// keepsPace reports whether only timestamps will show what an encoder has sent unseen. A lag that stands must then not pass for its line's own.
func (pub *Publisher) keepsPace() bool { return pub.Encoder && !pub.check.answers }

// note forgets the quickest packet after paceSpan. If it is to keep that, it only allows for a slow clock.
func (p *pace) note(now mono.Time, timestamp uint32, kind media.Kind, keep bool) {
	const slowestClock = 10_000 // loses one part in so many
	p.notedAt, p.kept = now, keep
	switch age := now.Sub(p.at); {
	case p.at == 0 || age > paceSpan && !keep || int32(timestamp-p.timestampAt(now, kind)) > 0:
		p.at, p.timestamp = now, timestamp
	case age > paceSpan:
		p.at, p.timestamp = now, p.timestampAt(now, kind)-ticks(age/slowestClock, kind)
	}
}

// followReport takes the first new packet after a report, which was sent no sooner than that.
// If it still seems older, its sender's timestamps have fallen behind, and not its line.
func (p *pace) followReport(timestamp uint32, kind media.Kind) {
	if p.at != 0 && int32(timestamp-p.newest) < 0 { // a repair
		return
	}
	if behind := p.timestampAt(p.reportedAt, kind) - timestamp; p.at != 0 && p.reportedAt != 0 && int32(behind) > 0 {
		p.timestamp, p.movedFrom = p.timestamp-behind, p.movedFrom-behind
	}
	p.newest, p.reportedAt = timestamp, 0
}

func (p *pace) move(now mono.Time, kind media.Kind) {
	if p.at != 0 && (p.kept || now.Sub(p.at) < 2*paceSpan) {
		p.movedAt, p.movedFrom, p.moving, p.doubts = now, p.timestampAt(now, kind), true, false
	}
}

// confirm takes the sender's word that it knows of the move. What comes with that word was made since, however long the line.
func (p *pace) confirm(now mono.Time, kind media.Kind) {
	p.move(now, kind)
	p.moving = false
}

// restart forgets the pace, unless the track only moves. A browser's timestamps stand still while it has no track.
// An encoder's is kept, since its line may stall for the whole mute.
func (p *pace) restart(encoder bool) {
	if !p.moving && !encoder {
		p.at = 0
	}
	p.silent, p.moving = encoder && !p.moving, false
}

// bounds outlasts the longest stall that a session does, if nothing else holds old packets back.
func (p *pace) bounds(now mono.Time) bool {
	age := now.Sub(p.movedAt)
	return p.movedAt != 0 && (age < paceSpan || p.kept && age < 2*paceSpan)
}

func (p *pace) predatesMove(now mono.Time, timestamp uint32, kind media.Kind) bool {
	return p.bounds(now) && int32(timestamp-p.movedFrom) < 0 && (!p.doubts || p.catchesUp(now, timestamp, kind))
}

// assume is confirm for an encoder, which gives no word. Only if a check covers its line does an unmute give it the benefit of the doubt.
// If none does, sound gets a margin. A picture gets none, or the keyframe that is now asked for would be dropped.
func (p *pace) assume(now, heardAt mono.Time, kind media.Kind, checked bool) {
	p.heardUpTo = p.timestampAt(heardAt, kind) - ticks(longestLine, kind)
	moved := p.bounds(now) && !p.doubts
	if kind == media.Microphone && !checked {
		now = now.Add(longestLine)
	}
	p.confirm(now, kind)
	p.doubts, p.lateAt = checked && !moved, 0
}

// checkClock drops the bound if the first packet after a silent mute is dated too early to have been on the line.
func (p *pace) checkClock(timestamp uint32) {
	if p.silent && int32(timestamp-p.heardUpTo) < 0 {
		p.movedAt = 0
	}
	p.silent = false
}

// catchesUp tells a line's backlog, which comes faster than it was made, from a clock that has stood still.
func (p *pace) catchesUp(now mono.Time, timestamp uint32, kind media.Kind) bool {
	if p.lateAt == 0 {
		p.lateAt, p.late = now, timestamp
	}
	if took := now.Sub(p.lateAt); took >= longestLine && int32(timestamp-p.late-ticks(took*5/4, kind)) < 0 {
		p.movedAt = 0
	}
	return p.movedAt != 0
}
