package clientcore

import (
	"cmp"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Relays keep an author's order by each post's After, and only a reply gives the id to put there.
// So named posts go one at a time, and none passes a post that some relay may have taken.

func (d *deed) isNamedPost() bool {
	return d.message.Type == protocol.Post && d.message.Item != nil && !d.message.Item.Anonymous
}

// LastPost is the last named post that was acknowledged, or zero.
func (c *Client) LastPost() protocol.Place { return cmp.Or(c.deeds.lastAcked, c.config.LastPost) }

// predecessors gives the next named post's After and Acked.
func (c *Client) predecessors() (after, acked *protocol.Place) {
	switch last, taken := c.LastPost(), c.deeds.lastTaken; {
	case taken.ID != 0 && taken.ID != last.ID:
		return &taken, &last
	case last.ID != 0:
		return &last, nil
	}
	return nil, nil
}

// sendNextPost sends the oldest named post that the home has not applied, unless that awaits its reply.
func (c *Client) sendNextPost(now mono.Time) {
	if !c.home.answered() || c.wishes.repostAt != 0 {
		return
	}
	for _, d := range c.deeds.open {
		if !d.isNamedPost() || d.sentTo == c.home && d.applied {
			continue
		}
		if d.sentTo != c.home {
			d.sentTo, d.applied, d.repeated = c.home, false, d.message.ID != 0
			if !d.repeated {
				d.message.After, d.message.Acked = c.predecessors()
			} else if d.message.Acked != nil { // the repeat of an earlier one may have been acknowledged since
				d.message.Acked = new(c.LastPost())
			}
			c.sendDeed(c.home, d, now)
		}
		return
	}
}

// settlePost takes a named post's reply. It reports false if the post is to be sent again.
func (c *Client) settlePost(d *deed, reply *protocol.Message, now mono.Time) bool {
	d.applied = reply.Type == protocol.Ack || reply.Applied
	if !d.applied && d.repeated && (reply.Reason == protocol.NoQuorum || reply.Reason == protocol.RateLimited) {
		d.sentTo, c.wishes.repostAt = nil, now.Add(saveRetry)
		return false
	}
	if reply.Item == nil || !d.applied && !d.repeated {
		return true
	}
	if reply.Type == protocol.Ack {
		c.deeds.lastAcked = reply.Item.Place
	}
	if last := c.deeds.lastTaken; d.done != nil || last.ID == 0 || last.ID == reply.Item.ID { // the repeat of an earlier one is not the last
		c.deeds.lastTaken = reply.Item.Place
	}
	return true
}
