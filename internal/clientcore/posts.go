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

// LastPost is the last named post that some relay has, or may have. It is nil if there is none.
func (c *Client) LastPost() *protocol.Place { return cmp.Or(c.deeds.lastPost, c.config.LastPost) }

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
				d.message.After = c.LastPost()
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
	if last := c.deeds.lastPost; d.done != nil || last == nil || last.ID == reply.Item.ID { // the repeat of an earlier one is not the last
		c.deeds.lastPost = &reply.Item.Place
	}
	return true
}
