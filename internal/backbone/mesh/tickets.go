package mesh

import (
	"encoding/binary"
	"slices"

	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// Tickets is a set of regions, and of relays of this region, by this relay's numbers for them.
// A copy of a packet may go only where its tickets say. Package cascade deals them.
type Tickets struct {
	Regions RegionSet
	Relays  uint64
}

// And returns the tickets that are in both sets.
func (t Tickets) And(u Tickets) Tickets { return Tickets{t.Regions & u.Regions, t.Relays & u.Relays} }

// Or returns the tickets that are in either set.
func (t Tickets) Or(u Tickets) Tickets { return Tickets{t.Regions | u.Regions, t.Relays | u.Relays} }

// Without returns the tickets of t that are not in u.
func (t Tickets) Without(u Tickets) Tickets {
	return Tickets{t.Regions &^ u.Regions, t.Relays &^ u.Relays}
}

// Has reports whether t holds all of u.
func (t Tickets) Has(u Tickets) bool { return t.And(u) == u }

// Issue returns the tickets of a packet that starts at this relay. They include the numbers
// that stand for nobody yet, so a region or relay that is added later finds its own.
func (v *view) Issue() Tickets {
	return Tickets{AllRegions &^ onlyRegion(v.self.Region), ^uint64(v.self.only())}
}

// Ticket is the one that a packet spends on this link.
func (p *Peer) Ticket() Tickets {
	if p.OnTrunk() {
		return Tickets{Regions: onlyRegion(p.Region)}
	}
	return Tickets{Relays: uint64(p.only())}
}

// SendMedia queues a packet with the tickets that go on beyond the neighbour. It changes header.
func (p *Peer) SendMedia(now mono.Time, header *wire.MediaHeader, tickets Tickets, payload []byte) {
	header.Regions, header.Detour = uint32(tickets.Regions), tickets.Relays != 0 && !p.OnTrunk()
	if header.Detour {
		payload = binary.BigEndian.AppendUint64(slices.Clip(payload), tickets.Relays)
	}
	p.Link.SendMedia(now, header, payload)
}

// Media gives a packet its tickets. One that has crossed a trunk is the only copy that ever
// enters this region, so the tickets for the region's relays are made here.
func (h *handler) Media(now mono.Time, header *wire.MediaHeader, payload []byte) {
	theirs := Tickets{Regions: RegionSet(header.Regions)}
	if end := len(payload) - wire.DetourSize; header.Detour && end >= 0 {
		theirs.Relays, payload = binary.BigEndian.Uint64(payload[end:]), payload[:end]
	}
	tickets := h.idMapping.translate(theirs)
	if h.trunk != nil {
		tickets.Relays = h.mesh.Issue().Relays
	}
	header.Late += h.mesh.unread
	if h.trunk == nil || h.carrying || h.mine.offer { // the far end's offer may be just behind its first media
		h.mesh.upper.Media(now, header, tickets, payload)
	}
}
