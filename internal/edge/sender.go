package edge

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client with no track ignores these calls.

// Publish states all that the client sends, with Source and Incarnation filled in.
func (c *Client) Publish(publications []protocol.Publication) {
	if c.publisher != nil {
		c.publisher.Publish(publications)
	}
}

// ReceiveRTP takes an authentic packet in the clear.
func (c *Client) ReceiveRTP(now mono.Time, plain []byte) {
	if c.publisher != nil {
		c.publisher.ReceiveRTP(now, plain)
	}
}

// ReceiveRepeat takes an authentic packet that SRTP has had before.
func (c *Client) ReceiveRepeat(now mono.Time, plain []byte) {
	if c.publisher != nil {
		c.publisher.ReceiveRepeat(now, plain)
	}
}

// Confirm answers Session.Silent: the session had not resumed elsewhere at that time.
func (c *Client) Confirm(at mono.Time) {
	if c.publisher != nil {
		c.publisher.Confirm(at)
	}
}

// Answered takes the number of the latest of Conn.Check's that has been answered.
func (c *Client) Answered(now mono.Time, number uint32) {
	if c.publisher != nil {
		c.publisher.Answered(now, number)
	}
}

// KeyframeTaken takes the sender's word that it has got the request for one of its layers.
func (c *Client) KeyframeTaken(now mono.Time, mid, rid string) {
	if c.publisher != nil {
		c.publisher.KeyframeTaken(now, mid, rid)
	}
}

// NextSequence takes the answer to a protocol.Sequence.
func (c *Client) NextSequence(now mono.Time, mid string, next map[string]uint16) {
	if c.publisher != nil {
		c.publisher.NextSequence(now, mid, next)
	}
}

// ExpectSpeaker says that TakeFloor is likely to follow.
func (c *Client) ExpectSpeaker(id protocol.SourceID) {
	if c.publisher != nil {
		c.publisher.ExpectSpeaker(id)
	}
}

// TakeFloor gives the floor to one of the client's sources; zero means its camera. ago is feed.TakeFloor's.
func (c *Client) TakeFloor(id protocol.SourceID, ago time.Duration) { c.TakeFloorAsOf(0, id, ago, 0) }

// TakeFloorAsOf is TakeFloor for a request that may have waited since it was asked. version is feed.TakeFloor's Claim.
func (c *Client) TakeFloorAsOf(asked mono.Time, id protocol.SourceID, ago time.Duration, version uint64) {
	if c.publisher != nil {
		c.publisher.TakeFloor(asked, id, ago, version)
	}
}
