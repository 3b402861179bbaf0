package inspect

import (
	"cmp"
	"slices"
)

// Office is one that the cluster file lists. Its rates are in bits per second.
type Office struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Viewers get their media from its Relays.
	Viewers  int      `json:"viewers"`
	Meetings []string `json:"meetings"`
	// Rate is what crosses its line for those relays, Served what they send to the viewers, and Saved the difference.
	Rate   int64 `json:"rate_bps"`
	Served int64 `json:"served_bps"`
	Saved  int64 `json:"saved_bps"`
	// Capacity is zero until the line has shown a limit. Shed counts the streams that have no room on it.
	Capacity int64         `json:"capacity_bps"`
	Shed     int           `json:"shed"`
	Relays   []OfficeRelay `json:"relays"`
}

// OfficeRelay is one process inside an office.
type OfficeRelay struct {
	// ID is drawn at its start.
	ID      uint32 `json:"id"`
	Name    string `json:"name"`
	Version string `json:"version"`
	Address string `json:"address"` // that it dials from
	// Parent is the relay that feeds it, or empty if another of the office does.
	Parent    string  `json:"parent,omitempty"`
	WebSocket bool    `json:"websocket,omitempty"`
	Draining  bool    `json:"draining,omitempty"`
	Viewers   int     `json:"viewers"`
	Load      float64 `json:"load"`
	Served    int64   `json:"served_bps"`
}

// Add adds what one more relay of the cluster knows of the office.
func (o *Office) Add(part Office) {
	for _, relay := range part.Relays {
		i := slices.IndexFunc(o.Relays, func(listed OfficeRelay) bool { return listed.ID == relay.ID })
		if i < 0 {
			o.Relays, o.Served = append(o.Relays, relay), o.Served+relay.Served
		} else {
			o.Relays[i].Viewers, o.Relays[i].Parent = o.Relays[i].Viewers+relay.Viewers, cmp.Or(o.Relays[i].Parent, relay.Parent)
		}
		o.Viewers += relay.Viewers
	}
	slices.SortFunc(o.Relays, func(a, b OfficeRelay) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	o.Meetings = append(o.Meetings, part.Meetings...)
	slices.Sort(o.Meetings)
	o.Meetings, o.Rate, o.Shed, o.Capacity = slices.Compact(o.Meetings), o.Rate+part.Rate, o.Shed+part.Shed, max(o.Capacity, part.Capacity)
	o.Saved = max(0, o.Served-o.Rate)
}
