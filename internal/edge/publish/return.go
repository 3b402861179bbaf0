package publish

import (
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A source is listed at its first packet, and nobody can ask for one that is not listed. So when a track that has
// been sending is published again, its home asks. An encoder may make no keyframe at rest. It is listed at once,
// and goes on from its kept picture if it has sent no other meanwhile. Only a ruling can withhold an encoder's track.

// shelve returns what an uplink may go on from, or nil.
func (t *track) shelve(u *uplink) *uplink {
	if !t.source.Encoder || !t.announced {
		return u.shelved
	}
	if u.layer == media.NoLayer {
		return nil
	}
	old := *u
	old.shelved, old.framesThen = nil, 0
	old.sealOff()
	if !old.hasKeptAll() && (len(old.kept) == 0 || !old.awaitsRepair()) {
		return nil
	}
	return &old
}

// noteWithheld takes a packet that came while its track was not published.
func (t *track) noteWithheld(now mono.Time, u *uplink, packet *rtp.Packet, format media.Codec) {
	if u.shelved != nil && !u.past.has(packet.SequenceNumber) && !u.shelved.seal.cutsFrame(packet.Timestamp) {
		u.shelved = nil
	}
	if t.pub.Encoder && u.shelved == nil && len(packet.Payload) > 0 {
		u.pace.note(now, packet.Timestamp, t.source.Kind)
	}
	u.past.note(packet.SequenceNumber)
	t.lastCodec, t.hasSent = format, true
}

func (t *track) bringBack(now mono.Time) {
	t.returning = false
	if t.announced {
		return
	}
	for _, u := range t.layers {
		if t.pub.Encoder {
			u.pace.assume(now, t.source.Kind)
		}
	}
	if t.source.Kind == media.Microphone {
		return
	}
	for _, u := range t.layers {
		if old := u.shelved; old != nil && old.SSRC == u.SSRC && old.kept[0].Source == t.key && old.kept[0].Incarnation == t.source.Incarnation {
			old.Encoding, old.gate, old.firs, old.past = u.Encoding, u.gate, u.firs, u.past
			old.awaitAnew(now)
			*u = *old
		}
		u.shelved = nil
	}
	if t.source.Encoder && t.findsRoom(now) {
		t.announce(now, t.lastCodec)
	}
	t.askOpening(now)
}

// askOpening asks for a keyframe on each layer of a track that has sent none since it was published.
func (t *track) askOpening(now mono.Time) {
	for i, u := range t.layers {
		if !t.absent().Has(protocol.Layer(i)) {
			u.gate.want(now, 0)
		}
	}
	t.pub.wake(now)
}
