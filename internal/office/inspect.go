package office

import (
	"math/bits"

	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// Inspect returns this relay's part of each office.
func (h *Hub) Inspect(now mono.Time) (offices []inspect.Office) {
	for _, s := range h.sites.All() {
		office := inspect.Office{Name: s.Name, Region: s.Region}
		for g := range s.admitted.All() {
			office.Meetings = append(office.Meetings, g.meeting)
		}
		for _, box := range s.boxes {
			if box.report != nil {
				office.Add(box.inspect(now))
			}
		}
		offices = append(offices, office)
	}
	return offices
}

func (r *remote) inspect(now mono.Time) inspect.Office {
	part := inspect.Office{Rate: r.link.Inspect(now).Rate, Relays: []inspect.OfficeRelay{{
		ID: uint32(r.id), Name: r.report.Host, Version: r.report.Version, Address: r.route.Remote().String(), WebSocket: r.route.Stream(),
		Draining: r.report.Draining, Viewers: r.viewers.Len(), Load: r.report.Load, Served: r.report.Served,
	}}}
	if r.fed {
		part.Relays[0].Parent, part.Capacity = r.hub.config.Name, r.link.Inspect(now).Capacity
	}
	for _, s := range r.sources.All() {
		part.Shed += bits.OnesCount8(uint8(s.told.Withheld &^ s.Withheld))
	}
	return part
}
