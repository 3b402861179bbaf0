package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
)

// A sender that has sent no media for silentAfter has its session checked instead, and no more often than that.
const silentAfter = 300 * time.Millisecond

func (c *Client) senderDoubted(event feed.SenderDoubted) {
	const most = 64 // the last of them settles those before it too
	c.sender.doubts = append(c.sender.doubts[max(0, len(c.sender.doubts)+1-most):], event)
}

// Heard takes the time at which the system got any authentic packet of the client's. A connection that its sender
// has left may still be kept alive, so that vouches only for a screen, which may rest, or an encoder, which never moves.
// For any other silent source it starts a check that the session is still held here.
func (c *Client) Heard(arrived mono.Time) {
	c.troubles.heardAt = arrived
	if s := c.sender; s != nil {
		c.settleDoubts(arrived, func(source media.SourceKey) bool {
			return s.encoder || slices.ContainsFunc(s.tracks, func(t *track) bool { return t.key == source && t.mayRest() })
		})
		if len(s.doubts) > 0 && s.silent != nil && arrived.Sub(max(s.mediaAt, s.checkedAt)) >= silentAfter {
			s.checkedAt = arrived
			s.silent(arrived)
		}
	}
}

// Confirm answers Session.Silent: the session had not resumed elsewhere at that time.
func (c *Client) Confirm(at mono.Time) {
	if !c.gone && c.sender != nil {
		c.settleDoubts(at, func(media.SourceKey) bool { return true })
	}
}

// settleDoubts takes a time at which the sender was still here, as far as some of its sources go.
func (c *Client) settleDoubts(arrived mono.Time, of func(media.SourceKey) bool) {
	settled := func(d feed.SenderDoubted) bool { return d.Since <= arrived && of(d.Source) }
	for _, doubt := range c.sender.doubts {
		if settled(doubt) {
			c.shard.request(feed.SenderHeard{Source: doubt.Source, At: arrived})
		}
	}
	c.sender.doubts = slices.DeleteFunc(c.sender.doubts, settled)
}
