package witness

import (
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// More base packets than both of these may not overflow in a second that has higher layers.
	overflowShare   = 0.02
	overflowPackets = 3
	// keyframeWait is how long a source must have been wanted before its relay can surely decode it:
	// the keyframe limit, and the request's way to the sender and back.
	keyframeWait = keyframeGap + 500*time.Millisecond
	// nackMemory is how many sequence numbers back a NACK is remembered.
	nackMemory = 1 << 12
)

// Offer is one datagram that a relay sent to an attendee, seen before the last mile.
type Offer struct {
	At      mono.Time
	Bytes   int
	Outcome netem.Outcome

	RTP    bool
	Repair bool // on a retransmission SSRC
	SSRC   uint32
	Seq    uint16
	Source protocol.SourceID // zero unless it carries media and states its Origin
	Origin protocol.Origin
}

// LastMile checks what one relay sends to an attendee on one connection.
type LastMile struct {
	viewer  *Viewer
	relay   int
	slots   []slotOrder
	sources []sourceOrder
	// While a draining relay plays on, these link its connection and the next.
	former, next *LastMile

	second                   mono.Time // start of the present one; zero until the first RTP packet
	base, overflowed, higher int
}

type slotOrder struct {
	ssrc   uint32
	seq    uint16 // the highest so far
	nacked map[uint16]bool
}

type sourceOrder struct {
	id      protocol.SourceID
	seen    [protocol.LayerCount]bool
	last    [protocol.LayerCount]protocol.Origin
	began   [protocol.LayerCount]bool // on this connection, with first
	first   [protocol.LayerCount]protocol.Origin
	offered mono.Time
}

// NewLastMile starts on a connection as its join is sent. Nothing handed up by then may come again.
func NewLastMile(viewer *Viewer, relay int) *LastMile {
	m := &LastMile{viewer: viewer, relay: relay}
	m.inherit()
	return m
}

// TakeOver says that the relay may begin to send. With a former connection that plays on, all that
// it sends of a stream must come before all that this one does.
func (m *LastMile) TakeOver(former *LastMile) {
	if m.inherit(); former != nil {
		m.former, former.former, former.next = former, nil, m
	}
}

func (m *LastMile) inherit() {
	for _, s := range m.viewer.sources {
		for layer := range protocol.LayerCount {
			if s != nil && s.chains[layer].seq != 0 {
				order := m.source(s.chains[layer].id)
				order.seen[layer], order.last[layer] = true, s.chains[layer].origin
			}
		}
	}
}

// Signalled counts bytes of signalling that an attendee was sent.
func (v *Viewer) Signalled(bytes int) { v.book.records.Counts.OfferedBytes += int64(bytes) }

// Offered records a datagram.
func (m *LastMile) Offered(offer *Offer) {
	book := m.viewer.book
	book.records.Counts.OfferedBytes += int64(offer.Bytes)
	if !offer.RTP {
		return
	}
	if m.second == 0 {
		m.second = offer.At.Add(time.Second)
	}
	for offer.At.Sub(m.second) >= time.Second {
		m.endSecond()
	}
	first := !offer.Repair && m.inSequence(offer)
	if offer.Source == 0 {
		return
	}
	order, layer := m.source(offer.Source), offer.Origin.Layer()
	order.offered = offer.At
	if offer.At >= m.second {
		m.tally(layer, offer.Outcome)
	}
	if !first || layer >= protocol.LayerCount {
		return
	}
	book.order.Checked++
	if order.seen[layer] && !offer.Origin.After(order.last[layer]) {
		m.violate(audit.OrderedOnce, offer.At, "was sent %s %s, origin %#x, as new after origin %#x",
			m.describe(offer.Source), layer, uint32(offer.Origin), uint32(order.last[layer]))
		return
	}
	order.seen[layer], order.last[layer] = true, offer.Origin
	if !order.began[layer] {
		order.began[layer], order.first[layer] = true, offer.Origin
		m.former.checkSeam(m, offer)
	}
	m.checkSeam(m.next, offer)
}

// checkSeam wants a stream to end on this connection before it begins on the next. Either may be nil.
func (m *LastMile) checkSeam(next *LastMile, offer *Offer) {
	if m == nil || next == nil {
		return
	}
	old, fresh, layer := m.source(offer.Source), next.source(offer.Source), offer.Origin.Layer()
	if old.seen[layer] && fresh.began[layer] && !fresh.first[layer].After(old.last[layer]) {
		next.violate(audit.OrderedOnce, offer.At, "was sent %s %s from origin %#x on, and by its last relay up to origin %#x",
			m.describe(offer.Source), layer, uint32(fresh.first[layer]), uint32(old.last[layer]))
	}
}

// inSequence reports whether a packet is a first transmission on its slot.
func (m *LastMile) inSequence(offer *Offer) bool {
	slot := m.slot(offer.SSRC)
	if slot == nil {
		m.slots = append(m.slots, slotOrder{ssrc: offer.SSRC, seq: offer.Seq})
		return true
	}
	if int16(offer.Seq-slot.seq) <= 0 {
		m.Resent(offer.At, offer.SSRC, offer.Seq)
		return false
	}
	slot.seq = offer.Seq
	return true
}

// NACKed records that the client asked for a packet of a slot again.
func (m *LastMile) NACKed(ssrc uint32, seq uint16) {
	slot := m.slot(ssrc)
	if slot == nil {
		return
	}
	if slot.nacked == nil {
		slot.nacked = map[uint16]bool{}
	}
	slot.nacked[seq] = true
}

// Resent records that the relay sent an older packet of a slot, which the client must have asked for.
func (m *LastMile) Resent(at mono.Time, ssrc uint32, seq uint16) {
	m.viewer.book.order.Checked++
	if slot := m.slot(ssrc); slot == nil || !slot.nacked[seq] {
		m.violate(audit.OrderedOnce, at, "was sent packet %d of SSRC %d late or again, without having asked for it", seq, ssrc)
	}
}

func (m *LastMile) tally(layer protocol.Layer, outcome netem.Outcome) {
	if layer != protocol.Low {
		m.higher++
		return
	}
	m.base++
	if outcome == netem.Overflowed {
		m.overflowed++
	}
}

func (m *LastMile) endSecond() {
	v := m.viewer
	if m.higher > 0 && v.relay == m.relay {
		v.book.check(audit.BaseLast)
		if m.overflowed > overflowPackets && float64(m.overflowed) > overflowShare*float64(m.base) {
			m.violate(audit.BaseLast, m.second, "its last mile was offered %d packets of higher layers in a second in which %d of %d base packets overflowed",
				m.higher, m.overflowed, m.base)
		}
		for _, s := range v.watched {
			if offered := m.source(s.id).offered; m.second.Sub(max(s.began, s.listed)) > keyframeWait && offered < m.second {
				v.book.records.Starved = append(v.book.records.Starved, Starved{
					Attendee: v.attendee.Number, Relay: m.relay, Sender: s.sender, From: m.second,
					Asked: s.layer, AskedAt: s.since, Had: s.lastLayer, HadAt: offered, Notice: s.notice,
				})
			}
		}
	}
	m.second, m.base, m.overflowed, m.higher = m.second.Add(time.Second), 0, 0, 0
	for _, slot := range m.slots {
		for seq := range slot.nacked {
			if int16(slot.seq-seq) > nackMemory {
				delete(slot.nacked, seq)
			}
		}
	}
}

func (m *LastMile) slot(ssrc uint32) *slotOrder {
	for i := range m.slots {
		if m.slots[i].ssrc == ssrc {
			return &m.slots[i]
		}
	}
	return nil
}

func (m *LastMile) source(id protocol.SourceID) *sourceOrder {
	for i := range m.sources {
		if m.sources[i].id == id {
			// What is playing drifts ahead of what has stopped, so the search stays short.
			if i > 0 && m.sources[i].offered.Sub(m.sources[i-1].offered) > freeze {
				m.sources[i-1], m.sources[i] = m.sources[i], m.sources[i-1]
				i--
			}
			return &m.sources[i]
		}
	}
	m.sources = append(m.sources, sourceOrder{id: id})
	return &m.sources[len(m.sources)-1]
}

func (m *LastMile) describe(id protocol.SourceID) string {
	for _, s := range m.viewer.sources {
		if s != nil && s.id == id {
			return m.viewer.book.describe(s.sender)
		}
	}
	return "an unlisted source"
}

func (m *LastMile) violate(promise string, at mono.Time, format string, args ...any) {
	m.viewer.book.violate(promise, at, m.viewer.attendee.Name, m.relay, format, args...)
}
