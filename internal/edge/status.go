package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// unknownAfter lets a source's directory entry arrive before the client is told that there is none.
	unknownAfter = 500 * time.Millisecond
	// stalledAfter is longer than any wait at the keyframe gate, and leaves the notice time to
	// reach the client within three seconds.
	stalledAfter = 1800 * time.Millisecond
	// movedStalledAfter takes its place until a slot has played after a move. Its picture has stood since
	// the fault at least, and the last relay may have been about to say so.
	movedStalledAfter = 500 * time.Millisecond
	// usualHandshake is the most of the time before Connect that does not count as a slot's wait.
	usualHandshake = 500 * time.Millisecond
)

// retell matches no status, so that the next one is sent even if it is the same as the last.
const retell protocol.Layer = 0xfe

// status is what a client is told of one subscription. The zero value says that it is as asked.
type status struct {
	layer  protocol.Layer
	reason protocol.Reason
}

// tellAgain repeats a status that the client may take for lapsed. To a follower the last speaker
// leaves the view with the floor, though its slot may be kept for longer.
func (s *slot) tellAgain() {
	if s.told.reason != "" {
		s.told.layer = retell
	}
}

// due is the layer that was asked for, or the best that the sender has.
func (s *slot) due() protocol.Layer { return min(s.asked, highest(media.AllLayers&^s.source.Absent)) }

// report tells the client if its subscription is not as asked, or is so again.
func (s *slot) report(now mono.Time) {
	current := s.status(now)
	thinned := s.thinned != "" && current.layer == s.target && current.reason != ""
	if current == s.told && thinned == s.toldThinned {
		return
	}
	if current.reason != "" {
		s.told, s.toldThinned = current, thinned
		s.client.notify(s.client.shard.statusNotice(statusOf{s.source.key.ID, current, thinned}))
	} else if s.playing == s.due() && now.Sub(s.frameAt) < stalledAfter {
		s.told, s.toldThinned = current, false
		s.client.tell(s.source.key.ID, status{layer: s.playing})
	}
}

// mayBeMoving says that the source has only just gone out of reach, as it does while its sender changes relay.
func (s *slot) mayBeMoving(now mono.Time) bool {
	return s.source.Unreachable && now < s.frozenAt()
}

// frozenAt counts from the last frame, which a client that is moving too has had from its last relay.
func (s *slot) frozenAt() mono.Time { return max(s.frameAt, s.client.arrivedAt).Add(frozenAfter) }

func (s *slot) status(now mono.Time) status {
	switch src := s.source; {
	case !src.listed && now.Sub(s.changedAt) < unknownAfter && src.ID == 0:
		return s.told
	case !src.listed:
		return status{noLayer, protocol.SourceUnknown}
	case !s.client.wire.carries(src.Codec):
		return status{noLayer, protocol.CodecUnsupported}
	case s.mayBeMoving(now):
		return s.told
	case src.Unreachable:
		return status{noLayer, protocol.SourceUnreachable}
	}
	return s.playStatus(now)
}

// playStatus is that of a source which the client could be sent.
func (s *slot) playStatus(now mono.Time) status {
	src, nearest := s.source, s.nearest()
	silent := s.target != noLayer && s.client.link != nil && now.Sub(s.silentSince()) > s.patience()
	still := silent && src.Kind == media.Screen && s.playing != noLayer
	switch {
	case nearest == noLayer:
		return status{noLayer, protocol.SourceStalled}
	case silent && !still:
		return status{noLayer, s.causeOfSilence(now)}
	case s.client.link == nil && now.Sub(s.seatedAt) > stalledAfter:
		return status{noLayer, s.client.shard.causeOfSlowHandshake()}
	case s.target != highest(s.offered()) && s.target == highest(s.served()):
		return status{s.target, protocol.Overloaded}
	case s.target != highest(s.offered()) || s.client.mile.mute:
		return status{s.target, protocol.LastMileCongested}
	case s.target != nearest:
		return status{s.target, protocol.TrunkCongested}
	case s.target != s.due():
		return status{s.target, protocol.LayerNotSent}
	case s.staysLow(now), still && src.Stale.Has(s.playing):
		return status{s.playing, protocol.SourceStalled}
	case s.thinned != "":
		return status{s.target, s.thinned}
	case still:
		return status{s.playing, protocol.SourceStill}
	case s.triesAgain(now):
		return s.told
	case s.keepsBreaking(now):
		return status{s.playing, protocol.SourceStalled}
	default:
		return status{}
	}
}

// silentSince leaves out the packets of the slot's last source, which a follower is sent while it waits for the next speaker.
func (s *slot) silentSince() mono.Time {
	if s.frameAt == 0 {
		return max(s.seatedAt, s.shedAt)
	}
	return max(s.sentAt, s.seatedAt, s.shedAt)
}

// staysLow reports whether the slot has played below its target for too long to go untold.
func (s *slot) staysLow(now mono.Time) bool {
	return s.playing < s.target && (s.lacking(now) > stalledAfter || s.cameLowered(now))
}

// patience is how long the slot may send nothing before the client is told.
func (s *slot) patience() time.Duration {
	arrivedAt := s.client.arrivedAt
	playsOn := s.client.handover.held || slices.ContainsFunc(s.progress[:], func(p position) bool { return p.elsewhere })
	if arrivedAt != 0 && s.seatedAt.Sub(arrivedAt) < usualHandshake+stalledAfter && s.frameAt == 0 && !playsOn {
		return movedStalledAfter
	}
	return stalledAfter
}

// causeOfSilence blames the source unless a relay that sheds has its target to send.
func (s *slot) causeOfSilence(now mono.Time) protocol.Reason {
	if s.client.shard.shed > shedding.Nothing && s.source.streams[s.target].live(now) {
		return protocol.Overloaded
	}
	return protocol.SourceStalled
}

// causeOfSlowHandshake blames the client's line only on a relay that keeps up.
func (s *Shard) causeOfSlowHandshake() protocol.Reason {
	if s.shed > shedding.Nothing {
		return protocol.Overloaded
	}
	return protocol.LastMileCongested
}

// cameLowered reports whether the client has just moved, and had not been playing the target. Its last relay may have waited to say so too.
func (s *slot) cameLowered(now mono.Time) bool {
	arrivedAt := s.client.arrivedAt
	return arrivedAt != 0 && now.Sub(arrivedAt) < usualHandshake+stalledAfter && s.target != noLayer && !s.progress[s.target].known(now)
}

func (c *Client) tell(id protocol.SourceID, st status) {
	c.notify(c.shard.statusNotice(statusOf{source: id, status: st}))
}

// statusOf is all that a status message says.
type statusOf struct {
	source protocol.SourceID
	status
	thinned bool
}

// statusNotice encodes a status once for all who are told it at about the same time.
func (s *Shard) statusNotice(of statusOf) *Notice {
	notice := s.statuses[of]
	if notice == nil {
		message := protocol.Message{Type: protocol.Status, Source: of.source, Reason: of.reason, Thinned: of.thinned}
		if of.layer != noLayer {
			message.Layer = new(of.layer)
		}
		notice = newNotice(message)
		s.statuses[of] = notice
	}
	return notice
}
