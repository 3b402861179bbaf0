package clientcore

import (
	"cmp"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Relays keep an author's order by each post's After, and only a reply gives the id to put there.
// So named posts go one at a time, and none passes a post that some relay may have taken.
// Only captions pass the others, which may wait out a partition.

func (d *deed) isNamedPost() bool {
	return d.message.Type == protocol.Post && d.message.Item != nil && !d.message.Item.Anonymous
}

// LastPost is the last named post that was acknowledged, or zero.
func (c *Client) LastPost() protocol.Place {
	return cmp.Or(c.pendingPosts.lastAcked, c.config.LastPost)
}

// predecessors gives the next named post's After and Acked.
func (c *Client) predecessors() (after, acked *protocol.Place) {
	switch last, taken := c.LastPost(), c.pendingPosts.lastTaken; {
	case taken.ID != 0 && taken.ID != last.ID:
		return &taken, &last
	case last.ID != 0:
		return &last, nil
	}
	return nil, nil
}

// sendNextPost sends the oldest named post that is due and that the home has not applied, unless one awaits its reply.
func (c *Client) sendNextPost(now mono.Time) {
	if !c.home.answered() {
		return
	}
	c.sendWaiting(now)
	var next *deed
	pauses := c.desiredState.repostAt != 0
	for _, d := range c.pendingPosts.open {
		switch {
		case !d.isNamedPost() || d.sentTo == c.home && d.applied:
		case d.sentTo == c.home:
			return
		case next == nil && (!pauses || d.message.Item.Kind == protocol.Caption):
			next = d
		}
	}
	if next == nil || pauses && next.waits {
		return
	}
	next.sentTo, next.applied, next.repeated = c.home, false, next.message.ID != 0
	if !next.repeated {
		next.message.After, next.message.Acked = c.predecessors()
	} else if next.message.Acked != nil { // the repeat of an earlier one may have been acknowledged since
		next.message.Acked = new(c.LastPost())
	}
	c.sendDeed(c.home, next, now)
}

// settlePost takes the reply that has judged a named post.
func (c *Client) settlePost(d *deed, reply *protocol.Message) {
	d.applied = reply.Type == protocol.Ack || reply.Applied
	if reply.Item == nil || !d.applied && !d.repeated || d.waited && reply.Item.At < c.pendingPosts.lastAcked.At { // a caption has passed it
		return
	}
	if reply.Type == protocol.Ack {
		c.pendingPosts.lastAcked = reply.Item.Place
	}
	if last := c.pendingPosts.lastTaken; d.done != nil || last.ID == 0 || last.ID == reply.Item.ID { // the repeat of an earlier one is not the last
		c.pendingPosts.lastTaken = reply.Item.Place
	}
}
