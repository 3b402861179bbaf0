package edge

import (
	"trunkline/internal/ops/inspect"
	"trunkline/protocol"
)

// Inspect says what the client is sent, and why that is not what it asked for.
func (c *Client) Inspect() inspect.Reception {
	reception := inspect.Reception{
		Connected: c.link != nil, Rate: int64(c.mile.used), Capacity: int64(c.mile.budget.Limit()),
		Loss: c.mile.estimator.Loss(), Slots: []inspect.Slot{},
	}
	for _, s := range c.showing {
		described := inspect.Slot{Source: s.source.key.ID, Stage: s.stage, Asked: s.asked, Reason: s.told.reason}
		if s.playing != noLayer {
			described.Playing = new(s.playing)
		}
		reception.Slots = append(reception.Slots, described)
	}
	for _, id := range c.unslotted {
		reception.Slots = append(reception.Slots, inspect.Slot{Source: id, Reason: protocol.NoSlot})
	}
	return reception
}

// Tally adds the shard's slots to a count.
func (s *Shard) Tally(tally *inspect.Tally) {
	for _, c := range s.clients {
		if c == nil {
			continue
		}
		for _, slot := range c.showing {
			tally.Playing.Add(only(slot.playing))
			if slot.told.reason != "" {
				tally.Degraded[slot.told.reason]++
			}
		}
	}
}
