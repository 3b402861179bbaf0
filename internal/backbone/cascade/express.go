package cascade

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A busy relay reads its links once a tick, and a stage may pass seven relays. So a frame of a large meeting's speaker ends with a wake-up,
// for each relay that passes it on to other regions. The others' viewers are flushed on a tick anyway, so those get one only for a keyframe.
const (
	// expressAudience is how many people make a frame worth a wake at each hop.
	expressAudience = 100
	// A sender sends no wake-up, so the speaker's home turns every homeTick, until homeSpan after the last packet.
	homeTick = 3 * time.Millisecond
	homeSpan = 100 * time.Millisecond
	// In the middle of a frame it looks again after midFrameTick.
	midFrameTick = time.Millisecond
)

// express follows the dealing of a packet that has just come.
func (fw *forwarder) express(now mono.Time, s *source, c *cached, takers []*branch) {
	if !c.trail.ActiveSpeaker || c.trail.Replay || c.Kind == media.Microphone || !c.trail.Express {
		return
	}
	if fw.isHome(s) {
		fw.spokeAt, fw.midFrame = now, !c.Last
	}
	st := &s.streams[c.Layer]
	if !c.Last && c.Seq == st.newest {
		return
	}
	key := st.at(st.keyframe)
	for _, b := range takers {
		if b.claims.Regions != 0 && !s.flowsAbove(now, b, c.Layer) || key != nil && key.Timestamp == c.Timestamp {
			b.peer.owedWakeUp = true
		}
	}
}

// hasLargeFloor reports whether an entry has the newest claim to a large meeting's floor.
func (e *entry) hasLargeFloor() bool {
	return e.speakerAt != 0 && e.speakerAt >= e.meeting.claim.at && e.meeting.heads.total >= expressAudience
}

// flowsAbove reports whether a branch also gets a higher layer, whose wake-up serves for both.
func (s *source) flowsAbove(now mono.Time, b *branch, layer protocol.Layer) bool {
	return layer < protocol.High && b.carried(true).Has(protocol.High) && now.Sub(s.streams[protocol.High].newestAt) < homeSpan
}

func (fw *forwarder) sendWakeUps() {
	for _, to := range fw.neighbours {
		to.owedWakeUp = to.owedWakeUp && !to.Link.WakePeer()
	}
}

// SendBy is the latest time for the next Advance, within a tick too, or mono.Never.
func (fw *forwarder) SendBy(now mono.Time) mono.Time {
	by := fw.Mesh.SendBy()
	if fw.midFrame && now.Sub(fw.spokeAt) < midFrameTick {
		by = min(by, fw.spokeAt.Add(midFrameTick))
	} else if fw.spokeAt != 0 && now.Sub(fw.spokeAt) < homeSpan {
		by = min(by, now.Add(homeTick))
	}
	for _, to := range fw.neighbours {
		if to.owedWakeUp {
			by = min(by, to.Link.Deadline())
		}
	}
	return by
}
