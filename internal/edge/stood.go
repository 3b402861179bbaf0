package edge

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// stoodPicture is one that a client said was standing as it came. Its notice is due as if the client had not moved.
type stoodPicture struct {
	source protocol.SourceID
	due    mono.Time
}

func (c *Client) takeStood(now mono.Time, stoodMs map[protocol.SourceID]uint32) {
	for source, ms := range stoodMs {
		c.stood = append(c.stood, stoodPicture{source, now.Add(stalledAfter - time.Duration(ms)*time.Millisecond)})
	}
	slices.SortFunc(c.stood, func(a, b stoodPicture) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.source, b.source)) })
	if len(c.stood) > 0 { // its view and its handshake may both take long
		c.reviewSoon(now)
	}
}

// tellStood gives the notices that are due, also while the client's view is still being fetched.
func (c *Client) tellStood(now mono.Time) {
	stalled := status{noLayer, protocol.SourceStalled}
	for ; len(c.stood) > 0 && now >= c.stood[0].due; c.stood = c.stood[1:] {
		switch id, s := c.stood[0].source, c.slotOf(c.stood[0].source); {
		case s != nil && s.frameAt == 0 && s.told.reason == "":
			s.told = stalled
			c.tell(id, stalled)
		case len(c.showing) == 0, s == nil && !c.mayKnowSpeaker(c.meeting.floor): // it still takes that source for its stage
			c.leaveTold(id)
			c.tell(id, stalled)
		}
	}
	if len(c.stood) > 0 {
		c.reviewAt = min(c.reviewAt, c.stood[0].due)
	}
}
