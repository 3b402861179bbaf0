package feed

import (
	"slices"

	"trunkline/internal/base/media"
)

// SceneChanged tells that a host has set or cleared a scene or a pin. It comes before the SourceChanged events that say who is then off air.
type SceneChanged struct {
	Meeting string
	Pin     media.Pin
	Version uint64 // rises with each choice, unless it is zero
}

// ForAudience makes a source that is off air one that has ended, and has a cache begin after what was sent off air. It is nil if nothing is left.
func ForAudience(event Event) Event {
	switch e := event.(type) {
	case SourceChanged:
		if e.OffAir {
			return SourceGone{Meeting: e.Meeting, ID: e.ID, Incarnation: e.Incarnation, Ended: true}
		}
	case *Frames:
		for i, frame := range slices.Backward(e.Recent) {
			if !frame.Packets[0].OffAir {
				continue
			} else if i+1 == len(e.Recent) {
				return nil
			}
			aired := *e
			aired.Recent = e.Recent[i+1:]
			return &aired
		}
	}
	return event
}
