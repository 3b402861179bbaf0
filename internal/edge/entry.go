package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// liveWithin is how new a cache's last frame must be for a replay to lead to a live picture.
	liveWithin = 300 * time.Millisecond
	// quietReplay is the oldest keyframe to which a tile that is already playing is switched.
	// It can wait for a fresh one, and then its picture does not jump back.
	quietReplay = 250 * time.Millisecond
	// keySlack is how much longer than the frames around it a fresh keyframe may take to come.
	keySlack = 100 * time.Millisecond
	// leastKeyframeWait is a modest guess at the time that a fresh keyframe takes once it is asked for.
	leastKeyframeWait = 100 * time.Millisecond
	// skipAhead is how many frames a slot must be behind a keyframe to leave them out.
	skipAhead = 4
	// positionSpan is how long a position is remembered: far shorter than an Origin takes to wrap.
	positionSpan = 10 * time.Second
	// oldestEntry is younger than that, so a slot never starts at a frame that it has had and forgotten.
	oldestEntry = positionSpan - feed.FrameSpan
)

// progress is how far a client has got in each layer of a source, in whatever slot and on whatever relay.
type progress [protocol.LayerCount]position

type position struct {
	origin   protocol.Origin
	intact   bool // the client can decode the next frame, if it has had all temporal layers
	fullRate bool // it has
	// elsewhere says that its last relay plays on from here, and stops at the next keyframe.
	elsewhere bool
	at        mono.Time
}

func (p *position) known(now mono.Time) bool { return p.at != 0 && now.Sub(p.at) < positionSpan }

func originOf(packet *media.Packet) protocol.Origin {
	return protocol.NewOrigin(packet.Layer, packet.Incarnation, uint32(packet.Seq))
}

func (c *Client) progressOf(id protocol.SourceID) *progress {
	p := c.progress[id]
	if p == nil {
		p = new(progress)
		c.progress[id] = p
	}
	return p
}

// forgetProgress drops what is remembered of sources that the client has long stopped watching.
func (c *Client) forgetProgress(now mono.Time) {
	for id, p := range c.progress {
		if !p[protocol.Low].known(now) && !p[protocol.Medium].known(now) && !p[protocol.High].known(now) &&
			c.slotOf(id) == nil && p != c.scout.progress {
			delete(c.progress, id)
		}
	}
}

// after returns the frame to send after the one that ends at last, or nil if the cache has lost it.
func (st *stream) after(last media.Seq) *media.Frame {
	var key *media.Frame
	behind := 0
	for i := len(st.recent) - 1; i >= 0 && st.recent[i].FirstSeq() > last; i-- {
		frame := st.recent[i]
		if key != nil {
			behind++
			if behind >= skipAhead {
				break
			}
		} else if frame.Key() {
			key = frame
		}
		if frame.Previous == last {
			return frame
		}
	}
	return key
}

func (st *stream) live(now mono.Time) bool {
	return len(st.recent) > 0 && now.Sub(st.recent[len(st.recent)-1].Ready) <= liveWithin
}

// entry returns the cached frame at which the slot should start a layer, or nil if it must wait.
// That is the newest keyframe, or the frame after an intact mark, and never one that the client has had.
func (s *slot) entry(now mono.Time, layer protocol.Layer) *media.Frame {
	recent, had := s.source.streams[layer].recent, &s.progress[layer]
	if !s.source.streams[layer].live(now) {
		return nil
	}
	hasHad, backlog := had.known(now), 0
	for i := len(recent) - 1; i >= 0; i-- {
		frame := recent[i]
		first, age := frame.Packets[0], now.Sub(frame.Ready)
		switch {
		case hasHad && !originOf(first).After(had.origin), age > oldestEntry:
			return nil
		case age > feed.CacheSpan && (!frame.Key() || frame.Bytes <= backlog):
			// Only a keyframe that outweighs all since is worth its age. A fresh one would hold up every viewer.
			if frame.Key() {
				return nil
			}
		case frame.Key():
			if !hasHad && s.client.mayHaveHad(now, &s.source.streams[layer], first.Seq) ||
				!s.worthReplaying(now, recent[i:], backlog) && (!hasHad || !had.intact && !had.elsewhere) {
				return nil
			}
			return frame
		case hasHad && s.mayGoOn(layer) && (had.fullRate || s.source.streams[layer].temporal.flat()) &&
			protocol.NewOrigin(layer, first.Incarnation, uint32(frame.Previous)) == had.origin:
			return frame
		}
		backlog += frame.Bytes
	}
	return nil
}

// mayGoOn reports whether a layer can start after an intact mark. Once the slot or the source has had other frames, it needs a keyframe.
func (s *slot) mayGoOn(layer protocol.Layer) bool {
	mark := s.progress[layer]
	return mark.intact && !s.begun && !slices.ContainsFunc(s.progress[:], func(other position) bool { return other.at > mark.at })
}

// worthReplaying reports whether frames, which start with a keyframe and have so many bytes after it,
// lead to a live picture sooner than a fresh keyframe would.
func (s *slot) worthReplaying(now mono.Time, frames []*media.Frame, backlog int) bool {
	key, newest := frames[0], frames[len(frames)-1]
	span := time.Duration(int32(newest.Packets[0].Timestamp-key.Packets[0].Timestamp)) * time.Second / videoClockRate
	age := max(now.Sub(key.Ready), span+now.Sub(newest.Ready))
	// A keyframe that has only waited for this visit is no older than the picture that plays.
	stood := now.Sub(s.frameAt)
	stepsBack := s.playing != noLayer && stood < liveWithin && age > stood+keySlack
	switch {
	case len(frames) == 1:
		return true
	case s.playing == noLayer && key.Bytes >= max(backlog, largeFrame):
		return true // a fresh one would hold up every viewer
	case key.Packets[0].Layer == protocol.Low && s.playing == noLayer && now.Sub(max(s.frameAt, s.seatedAt)) > blankFor:
		return true // a base layer does not wait for the gate while higher ones flow
	case stepsBack && s.client.matchesLips(now, s.source):
		return false // the picture would fall behind its voice until the replay is over
	case s.playing == protocol.High && !s.stage && s.client.shard.cadence.pressed:
		return true // the last speaker costs ten times as much while it waits
	case stepsBack && !s.stage && age > quietReplay:
		return false
	default:
		return s.client.mile.spare().Time(backlog) < max(feed.KeyframeInterval-age, leastKeyframeWait)
	}
}
