package edge

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Shed says what the relay gives up for want of CPU.
func (s *Shard) Shed(now mono.Time, step shedding.Step) {
	before := s.shed
	s.shed = step
	s.setCadence()
	if layers := forLinks(step); layers != forLinks(before) {
		s.request(feed.Afford{Layers: layers})
	}
	if max(before, step) <= shedding.Delay {
		return
	}
	for _, c := range s.clients {
		if c != nil { // now, since a starved relay's next visit may be seconds away
			c.review(now)
			c.wake(now)
		}
	}
}

// forLinks is the layers that other relays get. One send to them serves many viewers, so they keep
// their higher layers until somebody here has to lose a picture.
func forLinks(step shedding.Step) media.LayerSet {
	if step >= shedding.HalfOfTiles {
		return media.Only(protocol.Low)
	}
	return media.AllLayers
}

// TakeLateness returns the longest that a visit has been overdue since it was last called.
func (s *Shard) TakeLateness() (lateness time.Duration) {
	lateness, s.lateness = s.lateness, 0
	return lateness
}

// affordable is the layers that the relay has the CPU for, in the slot at a rank of a client's view.
func (c *Client) affordable(rank int) media.LayerSet {
	var dropped bool
	switch c.shard.shed {
	case shedding.Nothing, shedding.Delay:
		return media.AllLayers
	case shedding.HighLayer:
		return upTo(protocol.Medium)
	case shedding.MediumLayer:
	case shedding.HalfOfTiles:
		dropped = rank > len(c.showing)/2
	default:
		dropped = rank > 0 || c.givenUp()
	}
	if dropped {
		return 0
	}
	return media.Only(protocol.Low)
}

// givenUp reports whether the relay has no CPU even for the client's stage and sound.
func (c *Client) givenUp() bool {
	return c.shard.shed == shedding.HalfOfViewers && c.place%2 != 0 || c.shard.shed == shedding.MostViewers && c.place%8 != 0
}
