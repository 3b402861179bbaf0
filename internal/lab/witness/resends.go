package witness

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// reportMemory is how long a lost packet, and a report of one, is remembered.
const reportMemory = 30 * time.Second

// resends holds what a relay may send a second time on one connection: one packet for each report
// that names it. A client can miss only what its last mile drops or reorders, what comes before it has keys,
// and what never reached the lab. All but the last are remembered.
type resends struct {
	bySeq    map[slotSeq]lostPacket
	byNumber map[uint16]lostPacket
	allowed  map[packetName]allowance
	// guessed counts the reports that a repair has used up, though it may have been of another packet.
	guessed map[packetName]allowance
	sweptAt mono.Time
}

type slotSeq struct {
	ssrc uint32
	seq  uint16
}

// packetName is a packet's source and origin. Padding goes by its place in its slot, and so does a
// packet that the lab did not see.
type packetName struct {
	source protocol.SourceID
	origin protocol.Origin
	slotSeq
	unseen bool
}

// neverSeen stands for a packet whose transport-wide number did not reach the lab.
var neverSeen = packetName{unseen: true}

type lostPacket struct {
	packetName
	at mono.Time
}

type allowance struct {
	count int
	at    mono.Time
}

func nameOf(offer *Offer) packetName {
	if offer.Source == 0 {
		return packetName{slotSeq: slotSeq{offer.SSRC, offer.Seq}}
	}
	return packetName{source: offer.Source, origin: offer.Origin}
}

func (r *resends) remember(offer *Offer) {
	if r.bySeq == nil {
		r.bySeq, r.byNumber = map[slotSeq]lostPacket{}, map[uint16]lostPacket{}
	}
	lost := lostPacket{nameOf(offer), offer.At}
	if !offer.Repair {
		r.bySeq[slotSeq{offer.SSRC, offer.Seq}] = lost
	}
	if offer.Numbered {
		r.byNumber[offer.Number] = lost
	}
}

func (r *resends) allow(at mono.Time, name packetName) {
	if r.allowed == nil {
		r.allowed, r.guessed = map[packetName]allowance{}, map[packetName]allowance{}
	}
	r.allowed[name] = allowance{r.allowed[name].count + 1, at}
}

// spend uses up a report of an offer's packet, if there is one.
func (r *resends) spend(offer *Offer) bool {
	if take(r.allowed, nameOf(offer)) {
		return true
	}
	if own := (packetName{slotSeq: slotSeq{offer.SSRC, offer.Seq}, unseen: true}); !offer.Repair {
		if take(r.allowed, own) {
			return true
		}
		if !take(r.guessed, own) {
			return false
		}
	}
	// A repair's place in its slot is encrypted, so it may be any packet that the lab did not see.
	// One that was guessed wrongly has left its own report behind.
	for name, left := range r.allowed {
		if name.unseen && name != neverSeen {
			r.guessed[name] = allowance{r.guessed[name].count + 1, left.at}
			return take(r.allowed, name)
		}
	}
	return false
}

func take(reports map[packetName]allowance, name packetName) bool {
	left, allowed := reports[name]
	if left.count > 1 {
		reports[name] = allowance{left.count - 1, left.at}
	} else {
		delete(reports, name)
	}
	return allowed
}

func (r *resends) forget(now mono.Time) {
	oldest := now.Add(-reportMemory)
	if now.Sub(r.sweptAt) < reportMemory/4 {
		return
	}
	r.sweptAt = now
	maps.DeleteFunc(r.bySeq, func(_ slotSeq, lost lostPacket) bool { return lost.at < oldest })
	maps.DeleteFunc(r.byNumber, func(_ uint16, lost lostPacket) bool { return lost.at < oldest })
	for _, reports := range []map[packetName]allowance{r.allowed, r.guessed} {
		maps.DeleteFunc(reports, func(_ packetName, left allowance) bool { return left.at < oldest })
	}
}

// NACKed records that the client asked for a packet of a slot again.
func (m *LastMile) NACKed(at mono.Time, ssrc uint32, seq uint16) {
	name := packetName{slotSeq: slotSeq{ssrc, seq}, unseen: true}
	if lost, seen := m.resends.bySeq[name.slotSeq]; seen {
		name = lost.packetName
	}
	m.resends.allow(at, name)
}

// Missed records that the client's transport-wide feedback named a number as not received.
func (m *LastMile) Missed(at mono.Time, number uint16) {
	for i := range slices.Backward(m.leftOut) {
		if spell := &m.leftOut[i]; spell.holds(0, number) && at.Sub(spell.at) < time.Second { // these come by the thousand
			if spell.unseen > 0 {
				spell.unseen--
				m.resends.allow(at, neverSeen)
			}
			return
		}
	}
	if lost, seen := m.resends.byNumber[number]; seen {
		m.resends.allow(at, lost.packetName)
	} else if m.gaps.find(transportWide, number) >= 0 {
		m.resends.allow(at, neverSeen)
	}
}
