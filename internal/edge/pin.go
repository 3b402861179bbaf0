package edge

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// pinWait is how long a pin waits for its source to be listed here. It leaves a review the time to answer within three seconds.
const pinWait = 2 * time.Second

// PinOutcome is what has become of a pin.
type PinOutcome uint8

// An unconfirmed pin may have been made or not.
const (
	Pinned PinOutcome = iota
	NoSuchSource
	PinUnconfirmed
)

type pinRequest struct {
	asked  mono.Time
	source protocol.SourceID
	done   func(PinOutcome)
}

// PinFloor keeps the floor with a camera or a screen, or with zero frees it. done may be called on
// another goroutine, and is not called if the client goes first.
func (c *Client) PinFloor(now, asked mono.Time, id protocol.SourceID, done func(PinOutcome)) {
	if c.gone {
		return
	}
	c.pins = append(c.pins, pinRequest{asked, id, done})
	c.tendPins(now)
	if len(c.pins) > 0 {
		c.reviewSoon(now)
	}
}

// tendPins keeps their order. A client that has moved may name a source that this relay has yet to hear of.
func (c *Client) tendPins(now mono.Time) {
	for ; len(c.pins) > 0; c.pins = c.pins[1:] {
		pin := c.pins[0]
		src := c.meeting.sources[pin.source]
		switch listed := src != nil && src.listed; {
		case pin.source == 0 || listed && src.Kind != media.Microphone:
			c.shard.request(feed.PinFloor{Meeting: c.meeting.name, Source: pin.source, Asked: pin.asked, Done: pin.settle})
		case listed || !c.listOwed:
			pin.done(NoSuchSource)
		case now.Sub(pin.asked) >= pinWait:
			pin.done(PinUnconfirmed)
		default:
			return
		}
	}
}

func (p pinRequest) settle(safe bool) {
	if safe {
		p.done(Pinned)
	} else {
		p.done(PinUnconfirmed)
	}
}
