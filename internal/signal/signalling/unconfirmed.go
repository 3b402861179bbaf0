package signalling

import (
	"time"

	"trunkline/internal/base/ordered"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
)

// A relay that is out of touch knows only that a meeting was live. If that uses a backstage, it keeps a new sender off air,
// watching. The resume token has that as a mark that no ruling has, which the sender's relay takes away once it has
// the meeting's latest decisions.

const (
	unconfirmedMark = 1
	confirmEvery    = 250 * time.Millisecond
)

// confirmations are the meetings that have such senders here.
type confirmations struct {
	wanted ordered.Map[string, struct{}]
	askAt  mono.Time
	given  bool // during the review that follows one
}

// newcomersMark is the one with which a session begins to send.
func (n *Node) newcomersMark(standing moderation.Standing) uint64 {
	if standing.UsesBackstage() && n.config.Reach().OutOfTouch {
		return unconfirmedMark
	}
	return 0
}

// restating is Standing.Restating for any mark.
func (n *Node) restating(meeting string, standing moderation.Standing, mark uint64) moderation.Standing {
	if mark != unconfirmedMark {
		standing = standing.Restating(mark)
		standing.OffAir = standing.OffAir && standing.Backstage == 0
		return standing
	}
	if standing.Backstage == 0 && standing.Role.MaySend() && !n.confirmations.given {
		standing.OffAir = true
		n.confirmations.wanted.Set(meeting, struct{}{})
	}
	return standing.Restating(0)
}

// keeping is Standing.Keeping for any mark.
func (n *Node) keeping(meeting string, standing, before moderation.Standing) moderation.Standing {
	mark := uint64(0)
	switch {
	case before.OffAir:
		mark = unconfirmedMark
	case !before.Role.MaySend() && standing.Role.MaySend():
		mark = n.newcomersMark(standing)
	}
	return n.restating(meeting, standing.Keeping(before), mark)
}

func (c *confirmations) deadline() mono.Time {
	if c.wanted.Len() == 0 {
		return mono.Never
	}
	return c.askAt
}

func (n *Node) askConfirmations() {
	c := &n.confirmations
	if n.now < c.deadline() {
		return
	}
	c.askAt = n.now.Add(confirmEvery)
	if n.config.Reach().OutOfTouch {
		return
	}
	for meeting := range c.wanted.Drain() {
		n.config.Refresh(meeting, later(n, func(err error) {
			c.given = err == nil
			n.reviewAll(meeting, "") // which asks again after a failure
			c.given = false
		}))
	}
}
