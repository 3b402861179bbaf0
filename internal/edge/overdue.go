package edge

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A shard cannot know when it will next run. So before a packet of a higher layer leaves, every slot
// that has been kept waiting gets one, and a slot that the shard's lateness has left blank stops them all.

const (
	// overdueAfter is how long a slot that has something to send may go without.
	overdueAfter = 150 * time.Millisecond
	// A visit is late from lateVisit after it was due, and the client then counts as neglected for neglectSpan.
	lateVisit   = 200 * time.Millisecond
	neglectSpan = 3 * time.Second
	// firstFrameWithin is how long a new slot may wait at the keyframe gate before it counts as blank.
	firstFrameWithin = time.Second
)

// overdue reports whether it is long since the client was last sent all that there was.
func (c *Client) overdue(now mono.Time) bool {
	return c.tilesAt != 0 && now.Sub(c.tilesAt) > overdueAfter
}

func (c *Client) neglected(now mono.Time) bool {
	return c.lateAt != 0 && now.Sub(c.lateAt) < neglectSpan
}

// sendOverdue sends one packet of each slot that has been kept waiting, whatever the pacer says.
// It returns the highest layer that the rest of the visit may send.
func (c *Client) sendOverdue(now mono.Time) (top protocol.Layer) {
	overdue, neglected := c.overdue(now), c.neglected(now)
	if !overdue && !neglected {
		return protocol.High
	}
	higher := 0
	for _, s := range c.showing {
		if c.hasFrame(now, s); s.playing != noLayer && s.playing != protocol.Low {
			higher++
		}
	}
	b := &c.shard.batch
	sendOwed := func(base bool) {
		for _, s := range c.showing {
			if s.frame != nil && (s.playing == protocol.Low) == base && now.Sub(s.sentAt) > overdueAfter && c.hasFrame(now, s) {
				c.gatherPacket(now, s, b)
			}
		}
		b.send(now, c)
	}
	sendOwed(true)
	if neglected && (c.untried(now) || slices.ContainsFunc(c.showing, func(s *slot) bool { return s.blank(now) })) {
		return protocol.Low
	}
	if higher > 1 { // one alone keeps nobody waiting
		sendOwed(false)
	}
	if c.mile.limited && c.lateAt == now { // the room that the allocation counted on is not there
		return protocol.Low
	}
	return protocol.High
}

// untried reports whether a new last mile may be thin. Until its rate has settled, base packets may overflow it.
func (c *Client) untried(now mono.Time) bool {
	m := &c.mile
	return m.rehearsal.ends != 0 && now.Sub(m.rehearsal.ends) < neglectSpan && m.estimator.BurstRate() < slowRate
}

// blank reports whether the slot lacks a keyframe for frames that do reach the relay.
func (s *slot) blank(now mono.Time) bool {
	if s.playing != noLayer || s.target == noLayer || s.sentAt < s.seatedAt && now.Sub(s.seatedAt) < firstFrameWithin {
		return false
	}
	return s.source.streams[protocol.Low].live(now) || s.source.streams[s.target].live(now)
}

func (st *stream) live(now mono.Time) bool {
	return len(st.recent) > 0 && now.Sub(st.recent[len(st.recent)-1].Ready) <= liveWithin
}
