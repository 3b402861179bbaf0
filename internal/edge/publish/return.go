package publish

import (
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/feed"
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
	old.markMuteBoundary()
	if !old.hasKeptAll() && (len(old.kept) == 0 || !old.awaitsRepair()) {
		return nil
	}
	return &old
}

// noteWithheld takes a packet that came while its track was not published.
func (t *track) noteWithheld(now mono.Time, u *uplink, packet *rtp.Packet, format media.Codec) {
	if u.shelved != nil && !u.past.has(packet.SequenceNumber) && !u.shelved.muteBoundary.cutsFrame(packet.Timestamp) {
		u.shelved = nil
	}
	if t.pub.Encoder && u.shelved == nil && len(packet.Payload) > 0 {
		u.pace.note(now, packet.Timestamp, kindOf(format), t.pub.keepsPace())
		u.pace.silent = false
	}
	u.past.note(packet.SequenceNumber)
	t.lastCodec, t.hasSent = format, true
}

// kindOf is for a muted track, which has no source to tell.
func kindOf(format media.Codec) media.Kind {
	if format == media.Opus {
		return media.Microphone
	}
	return media.Camera
}

func (t *track) bringBack(now mono.Time) {
	t.returning = false
	if t.announced {
		return
	}
	for _, u := range t.layers {
		if t.pub.Encoder {
			u.pace.assume(now, max(u.pace.notedAt, u.reports.notedAt), t.source.Kind, t.pub.check.answers)
			u.reports.move(now, media.Camera)
		}
	}
	if !t.unchecked {
		t.reopen(now)
	}
}

// reopen asks for a picture, and lists an encoder's.
func (t *track) reopen(now mono.Time) {
	if t.source.Kind == media.Microphone {
		return
	}
	for _, u := range t.layers {
		if old := u.shelved; old != nil && old.SSRC == u.SSRC && old.kept[0].Source == t.key && old.kept[0].Incarnation == t.source.Incarnation {
			old.Encoding, old.gate, old.firs, old.past = u.Encoding, u.gate, u.firs, u.past
			old.pace, old.reports = u.pace, u.reports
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

// madeUnseen reports whether a packet's timestamp dates it in a mute or a room that its track has left.
func (u *uplink) madeUnseen(now mono.Time, packet *rtp.Packet, resent bool) bool {
	timestamp := packet.Timestamp
	if u.muteBoundary.last != 0 && int32(timestamp-u.muteBoundary.timestamp) <= 0 { // a repair, which the seal judges
		return false
	}
	if !resent && len(packet.Payload) > 0 {
		u.pace.checkClock(timestamp)
	}
	return u.pace.predatesMove(now, timestamp, u.track.source.Kind)
}

// noteReportDate ends those doubts at a report that was written since, and finds its uplink at rest: the line holds nothing older.
func (u *uplink) noteReportDate(now mono.Time, ntp uint64) {
	written := uint32(ntp >> 16 * rewrite.VideoClockRate >> 16)
	u.reports.note(now, written, media.Camera, u.track.pub.keepsPace())
	u.pace.reportedAt = now.Add(-time.Duration(int32(u.reports.timestampAt(now, media.Camera)-written)) * time.Second / rewrite.VideoClockRate)
	if u.reports.movedAt == u.pace.movedAt && !u.reports.predatesMove(now, written, media.Camera) && now.Sub(u.packetAt) >= feed.QuietAfter {
		u.pace.movedAt = 0
	}
}

// askAfterLoss is called when a track may have sent its opening in vain: that was lost, or came when the meeting was full.
func (t *track) askAfterLoss(now mono.Time) {
	if t.source.MayRest() && !t.refused && !t.announced && t.hasRoom(now) {
		t.askOpening(now)
	}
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
