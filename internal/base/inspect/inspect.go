// Package inspect is what the parts of a relay tell an operator about themselves. It is plain data,
// in the form that the HTTP API gives it. Each part fills it in when asked, from the state that it
// keeps anyway.
package inspect

import (
	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Health is one relay as it sees itself.
type Health struct {
	Ready bool `json:"ready"`
	// Trouble says why it is not ready.
	Trouble string `json:"trouble,omitempty"`
	// Risks say why no other relay should be taken down now, and DiskFails that its disk is a cause.
	Risks     []string `json:"risks,omitempty"`
	DiskFails bool     `json:"disk_fails,omitempty"`
	// Leaderless says that it votes on the members, and has long had no leader for that.
	Leaderless bool `json:"leaderless,omitempty"`
	// Fault is absent while there is none. A relay may be ready in spite of one.
	Fault   Fault  `json:"fault,omitzero"`
	Version string `json:"version"`
	Epoch   uint32 `json:"epoch"`
	// Layout is the same on relays whose files have the same epoch, relays, regions and trunks.
	Layout string `json:"layout"`
	// Settings is the same on relays with the same keys, issuers, ICE servers and trunks' settings. An older relay has none.
	Settings string `json:"settings,omitempty"`
	// Digests has one for each setting of its file, by name. An older relay has none.
	Digests map[string]string `json:"digests,omitempty"`
	// Order is the same on relays whose files list the relays in one order. An older relay has none.
	Order  string `json:"order,omitempty"`
	Uptime int64  `json:"uptime_s"`
	// Attendees receive. Senders only send, and Connecting have no media connection yet.
	Attendees  int `json:"attendees"`
	Senders    int `json:"senders"`
	Connecting int `json:"connecting"`
	// Sending counts the participants with a source here, whether they receive or not.
	Sending int `json:"sending"`
	// Encoders are the senders that came by WHIP. They cannot move to another relay.
	Encoders int `json:"encoders"`
	// Frozen counts the attendees of whom some picture stands still or is missing, and FailingSenders names those whose Upload Fails.
	Frozen         int      `json:"frozen"`
	FailingSenders []string `json:"failing_senders,omitempty"`
	// Load is how busy its shards are, as a share of the cores that they may use.
	Load float64 `json:"load"`
}

// Way is one direction of a trunk, as the gateway that sends into it sees it.
type Way struct {
	From       string `json:"from"`
	To         string `json:"to"`
	Gateway    string `json:"gateway"`
	FarGateway string `json:"far_gateway"`
	// Rate is all that was sent in the last half second or so, with headers, in bits per second.
	Rate int64 `json:"rate_bps"`
	// Capacity is zero until the trunk has shown a limit.
	Capacity int64   `json:"capacity_bps,omitempty"`
	Loss     float64 `json:"loss"`
	RTT      float64 `json:"rtt_ms"`
	// Carried streams cross it. Shed ones are wanted, and have no room on this trunk.
	Carried PerLayer `json:"carried"`
	Shed    PerLayer `json:"shed"`
	// Avoided says why some sources or all go round it where they can.
	Avoided Cause `json:"avoided,omitempty"`
}

// Cause is why trees go round a trunk.
type Cause string

// The causes.
const (
	NoRoom    Cause = "no_room"
	Lossy     Cause = "loss"
	Unsteady  Cause = "unsteady"
	Costly    Cause = "cost"
	NoTransit Cause = "no_transit"
)

// Avoided is one direction of a trunk that a tree goes round, named by its regions.
type Avoided struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Cause Cause  `json:"cause"`
}

// PerLayer counts streams.
type PerLayer struct {
	Low    int `json:"low"`
	Medium int `json:"medium"`
	High   int `json:"high"`
}

// Add counts one stream of each layer in a set.
func (p *PerLayer) Add(layers media.LayerSet) {
	for layer, count := range []*int{&p.Low, &p.Medium, &p.High} {
		*count += int(layers >> layer & 1)
	}
}

// Layers lists a set, lowest first. It is never nil.
func Layers(set media.LayerSet) []protocol.Layer {
	layers := []protocol.Layer{}
	for layer := range protocol.Layer(protocol.LayerCount) {
		if set.Has(layer) {
			layers = append(layers, layer)
		}
	}
	return layers
}

// Presence is one relay's part of a meeting.
type Presence struct {
	Meeting string `json:"meeting"`
	Clients int    `json:"clients"`
	// Sources are those whose home it is.
	Sources []Source `json:"sources"`
}

// Source is one camera, microphone or screen.
type Source struct {
	ID              protocol.SourceID `json:"id"`
	Incarnation     uint32            `json:"incarnation"`
	Kind            protocol.Kind     `json:"kind"`
	Participant     string            `json:"participant"`
	Name            string            `json:"name,omitempty"`
	Home            string            `json:"home"`
	Layers          []protocol.Layer  `json:"layers"`
	IsActiveSpeaker bool              `json:"has_floor"`
	// Lost says that its sender's connection is gone, and that it may yet resume.
	Lost bool `json:"lost"`
	// Since is when it began to be sent, in Unix milliseconds.
	Since uint64 `json:"since,omitempty"`
	// Language is an interpreter's.
	Language string `json:"language,omitempty"`
	// Backstage says that only hosts and speakers get it.
	Backstage bool `json:"backstage,omitempty"`
}

// Hop is one link of a source's tree, as the relay that it leads to sees it.
type Hop struct {
	Source protocol.SourceID `json:"source"`
	From   string            `json:"from"`
	To     string            `json:"to"`
	Trunk  bool              `json:"trunk"`
	Layers []protocol.Layer  `json:"layers"`
	// Withheld are wanted, but shed by this trunk or by one further up.
	Withheld []protocol.Layer `json:"withheld"`
	// Avoids is nil if the source comes here along the least delay.
	Avoids *Avoided `json:"avoids,omitempty"`
}

// Attendee is one connection. A participant may have several.
type Attendee struct {
	Participant string        `json:"participant"`
	Name        string        `json:"name,omitempty"`
	Role        protocol.Role `json:"role"`
	Relay       string        `json:"relay"`
	Office      string        `json:"office,omitempty"` // whose relay serves its media
}

// Reception is what one connection is sent.
type Reception struct {
	Connected bool `json:"connected"`
	// Silent is the whole seconds since its last packet came.
	Silent int `json:"silent_s,omitempty"`
	// Rate is what its layers need, and Capacity is zero until its last mile has shown a limit.
	// Both are in bits per second.
	Rate     int64   `json:"rate_bps"`
	Capacity int64   `json:"capacity_bps,omitempty"`
	Loss     float64 `json:"loss"`
	Slots    []Slot  `json:"slots"`
	Upload   *Upload `json:"upload,omitempty"`
	// Line is the Address of the Line that it shares, if it does.
	Line string `json:"line,omitempty"`
}

// Upload is how a connection's own media arrives.
type Upload struct {
	// Loss is before any repair.
	Loss float64 `json:"loss"`
	// Stalled says that its camera has sent nothing for seconds.
	Stalled bool `json:"stalled"`
}

// Fails reports whether viewers are likely to notice. Resends hide a loss of under a tenth.
func (u *Upload) Fails() bool { return u.Stalled || u.Loss >= 0.1 }

// Slot is one source in a connection's view.
type Slot struct {
	Source  protocol.SourceID `json:"source"`
	Stage   bool              `json:"stage"`
	Asked   protocol.Layer    `json:"asked"`
	Playing *protocol.Layer   `json:"playing,omitempty"`
	// Frozen says that the picture stands still or is missing, and Reason why it is not as asked.
	Frozen bool            `json:"frozen,omitempty"`
	Reason protocol.Reason `json:"reason,omitempty"`
	// Path leads from the source's home to the connection's relay, as far as it is known.
	Path []Hop `json:"path"`
}

// Tally counts a relay's slots.
type Tally struct {
	Rate     int64 // in bits per second, to all viewers
	Playing  PerLayer
	Degraded map[protocol.Reason]int
	Lines    Lines
	// These are as in a Health.
	Frozen         int
	FailingSenders []string
}

// Socket counts the packets that a UDP socket has lost since it opened.
type Socket struct{ Dropped, Unsent uint64 }
