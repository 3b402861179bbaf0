package feed

import "trunkline/internal/base/media"

// SceneChanged tells that a host has set or cleared a scene or a pin. It comes before the SourceChanged events that say who is then off air.
type SceneChanged struct {
	Meeting string
	Pin     media.Pin
	Version uint64 // rises with each choice, unless it is zero
}

// ForAudience makes a source that is off air one that has ended.
func ForAudience(event Event) Event {
	if e, is := event.(SourceChanged); is && e.OffAir {
		return SourceGone{Meeting: e.Meeting, ID: e.ID, Incarnation: e.Incarnation, Ended: true}
	}
	return event
}
