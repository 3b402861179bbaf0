package witness

import (
	"cmp"
	"slices"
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
	// signallingStall is what a loss on the last mile adds to a request's way.
	signallingStall = 200 * time.Millisecond
	// A second is judged every fifth of a second, so that a bad one cannot hide across a boundary.
	slicesPerSecond = 5
	sliceLength     = time.Second / slicesPerSecond
	// The first packet that the lab sees of a slot may have passed so many.
	mostOvertaken = 256
)

// Offer is one datagram that a relay sent to an attendee, seen before the last mile.
type Offer struct {
	At mono.Time
	// Left is the kernel's date on the relay's host, by that host's clock. It is zero if that is this host.
	Left    mono.Time
	Bytes   int
	Outcome netem.Outcome
	// OnLine says that the outcome is that of an office's shared line.
	OnLine bool
	// Passable says that later datagrams may arrive first.
	Passable bool
	// Early says that the client has no keys yet. It keeps only so many datagrams until it has.
	Early bool

	RTP    bool
	Repair bool // on a retransmission SSRC
	Sound  bool
	SSRC   uint32
	Seq    uint16
	Source protocol.SourceID // zero unless it carries media and states its Origin
	Origin protocol.Origin

	Padded   bool
	Numbered bool // for transport-wide feedback
	Number   uint16
}

// LastMile checks what one relay sends to an attendee on one connection.
type LastMile struct {
	// LabDropped, if set, reports whether the lab's own socket has dropped a packet of this connection.
	LabDropped func() bool
	// Local says that its media comes from a relay inside the office.
	Local bool

	viewer  *Viewer
	relay   int
	abroad  bool // the relay is of another region
	slots   []slotOrder
	hints   [32]uint8 // by an SSRC's low bits, the place of the last such slot
	sources []sourceOrder
	ids     []protocol.SourceID // of the sources, apart so that a search reads little
	// While a draining relay plays on, these link its connection and the next.
	former, next *LastMile

	judgedFrom mono.Time // a second after it connected; zero until then
	sliceEnds  mono.Time
	slices     [slicesPerSecond]offered // the last is still being filled
	overflowAt mono.Time                // the end of the last second in which too many overflowed
	resends    resends
	gaps       gaps
	unseen     int // how many transport-wide numbers did not reach the lab
	placed     int // how many packets the slots have skipped since their first
	holes      holes
	drops      drops
	overtaken  []gapEnd // packets that came after a later packet of its slot
	now        moment   // of the packet in hand
	number     uint16   // the highest transport-wide number
	counting   bool     // the last packet had one
	unnumbered int      // packets of video since the last that had one
	leftOut    []leftOut
	strays     []uint32 // SSRCs
	room       [usualSlots]slotOrder
}

// offered counts packets.
type offered struct{ Base, Overflowed, Higher int32 }

func (o *offered) count(layer protocol.Layer, overflowed bool) {
	if layer != protocol.Low {
		o.Higher++
		return
	}
	o.Base++
	if overflowed {
		o.Overflowed++
	}
}

func sumOf(parts ...offered) (sum offered) {
	for _, part := range parts {
		sum = offered{sum.Base + part.Base, sum.Overflowed + part.Overflowed, sum.Higher + part.Higher}
	}
	return sum
}

// crowdedOut reports whether too many base packets overflowed for a second that has higher layers.
func (o *offered) crowdedOut() bool {
	return o.Higher > 0 && o.Overflowed > overflowPackets && float64(o.Overflowed) > overflowShare*float64(o.Base)
}

type slotOrder struct {
	ssrc  uint32
	seq   uint16 // the highest so far
	place uint16 // of its last source, among the sources
	// These name that packet.
	source protocol.SourceID
	origin protocol.Origin
	sent   moment
	media  lastMedia
}

type sourceOrder struct {
	id      protocol.SourceID
	seen    [protocol.LayerCount]bool
	last    [protocol.LayerCount]protocol.Origin
	sent    [protocol.LayerCount]moment // of last, if it came on this connection
	began   [protocol.LayerCount]bool   // on this connection, with first
	first   [protocol.LayerCount]protocol.Origin
	offered mono.Time
	layer   protocol.Layer // that was offered then
}

// lastEnd is zero unless the layer has been seen.
func (o *sourceOrder) lastEnd(layer protocol.Layer) gapEnd {
	if !o.seen[layer] {
		return gapEnd{}
	}
	return gapEnd{name: packetName{source: o.id, origin: o.last[layer]}, sent: o.sent[layer]}
}

func (m *LastMile) endAt(offer *Offer) gapEnd {
	return gapEnd{offer.Seq, nameOf(offer), m.now, cmp.Or(offer.Left, offer.At)}
}

// NewLastMile starts on a connection as its join is sent. Nothing handed up by then may come again.
func NewLastMile(viewer *Viewer, relay int) *LastMile {
	m := &LastMile{viewer: viewer, relay: relay, abroad: viewer.collector.cast.Relays[relay].Region != viewer.attendee.Region}
	m.slots = m.room[:0]
	m.inherit()
	return m
}

// TakeOver says that the relay may begin to send. With a former connection that plays on, all that
// it sends of a stream must come before all that this one does.
func (m *LastMile) TakeOver(former *LastMile) {
	m.inherit()
	if former != nil {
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
func (v *Viewer) Signalled(bytes int) { v.collector.records.Counts.OfferedBytes += int64(bytes) }

// Connected starts the second in which a relay may still misjudge the last mile. So does a first RTP packet.
func (m *LastMile) Connected(at mono.Time) {
	if m.judgedFrom == 0 {
		m.judgedFrom, m.sliceEnds = at.Add(time.Second), at.Add(sliceLength)
	}
}

// HungUp says that an attendee has closed a connection, which had these SSRCs. It may have left by then.
func (b *Collector) HungUp(at mono.Time, ssrcs []uint32) {
	b.records.Hangups = append(b.records.Hangups, Hangup{at, ssrcs})
}

// Stray records an RTP packet that is of none of the connection's SSRCs.
func (m *LastMile) Stray(at mono.Time, ssrc uint32) {
	records := m.viewer.collector.records
	records.Counts.StrayPackets++
	if !slices.Contains(m.strays, ssrc) {
		m.strays = append(m.strays, ssrc)
		records.Strays = append(records.Strays, Stray{m.viewer.attendee.Number, m.relay, ssrc, at})
	}
}

// Offered records a datagram.
func (m *LastMile) Offered(offer *Offer) {
	collector := m.viewer.collector
	collector.records.Counts.OfferedBytes += int64(offer.Bytes)
	if !offer.RTP {
		return
	}
	m.Connected(offer.At)
	if m.abroad {
		m.countAbroad(offer)
	}
	for offer.At >= m.sliceEnds {
		m.endSlice()
	}
	m.now = moment{offer.At, m.now.index + 1}
	m.drops.see(offer, m.now)
	slot := m.slot(offer.SSRC)
	fresh := slot == nil
	if offer.Repair || fresh || int16(offer.Seq-slot.seq) > 0 {
		m.count(offer)
	}
	if fresh && !offer.Repair {
		slot = m.openSlot(offer)
	}
	first := !offer.Repair && m.inSequence(slot, fresh, offer)
	switch {
	case first || offer.Repair && offer.Source == 0 && offer.Padded:
	case !offer.Repair && m.gaps.fill(offer, m.endAt(offer)):
		collector.records.Counts.OvertakenPackets++
		m.overtaken = append(m.overtaken, m.endAt(offer))
	default:
		m.checkResend(offer)
	}
	if offer.Outcome != netem.Delivered || offer.Passable || offer.Early {
		m.resends.remember(offer)
	}
	if offer.Source == 0 {
		return
	}
	order, layer := m.sourceIn(slot, offer.Source), offer.Origin.Layer()
	order.offered, order.layer = offer.At, layer
	m.tally(layer, offer)
	if first && layer < protocol.LayerCount {
		m.checkOrder(slot, order, offer)
	}
}

// checkOrder wants a first transmission to be after all of its stream so far.
func (m *LastMile) checkOrder(slot *slotOrder, order *sourceOrder, offer *Offer) {
	layer := offer.Origin.Layer()
	m.viewer.collector.order.Checked++
	if order.seen[layer] && !offer.Origin.After(order.last[layer]) {
		m.violate(audit.OrderedOnce, offer.At, "was sent %s %s, origin %#x, as new after origin %#x",
			m.describe(offer.Source), layer, uint32(offer.Origin), uint32(order.last[layer]))
		return
	}
	m.resume(slot, order, offer)
	order.seen[layer], order.last[layer], order.sent[layer] = true, offer.Origin, m.now
	if !order.began[layer] {
		order.began[layer], order.first[layer] = true, offer.Origin
		m.former.checkSeam(m, offer)
	}
	if m.next != nil {
		m.checkSeam(m.next, offer)
	}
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

func (m *LastMile) openSlot(offer *Offer) *slotOrder {
	seq := offer.Seq - mostOvertaken
	// Where a slot's own numbers begin is not known, so only the transport-wide ones show a drop.
	media := lastMedia{gapEnd: gapEnd{number: seq}, skipped: m.unseen > 0 || !offer.Numbered, guessed: offer.Source == 0}
	m.slots = append(m.slots, slotOrder{ssrc: offer.SSRC, seq: seq, media: media})
	return &m.slots[len(m.slots)-1]
}

// inSequence reports whether a packet is a first transmission on its slot.
func (m *LastMile) inSequence(slot *slotOrder, fresh bool, offer *Offer) bool {
	if int16(offer.Seq-slot.seq) <= 0 {
		return false
	}
	if offer.Seq != slot.seq+1 {
		if !fresh {
			m.placed += int(offer.Seq - slot.seq - 1)
			m.skip(slot, offer)
		}
		m.gaps.add(gap{int64(offer.SSRC), gapEnd{number: slot.seq, name: packetName{source: slot.source, origin: slot.origin}, sent: slot.sent}, m.endAt(offer), offer.At})
	}
	slot.seq, slot.source, slot.origin, slot.sent = offer.Seq, offer.Source, offer.Origin, m.now
	return true
}

// checkResend wants a report of its own for each older packet, whether or not the last mile then drops it.
func (m *LastMile) checkResend(offer *Offer) {
	m.viewer.collector.order.Checked++
	if !m.resends.spend(offer) && !m.spendNeverSeen(offer) {
		m.violate(audit.OrderedOnce, offer.At, "was sent packet %d of SSRC %d (%s, origin %#x) late or again, without having asked for it",
			offer.Seq, offer.SSRC, m.describe(offer.Source), uint32(offer.Origin))
	}
}

func (m *LastMile) tally(layer protocol.Layer, offer *Offer) {
	overflowed := offer.Outcome == netem.Overflowed
	m.slices[slicesPerSecond-1].count(layer, overflowed && !offer.OnLine)
	if b, office := m.viewer.collector, m.viewer.attendee.Office; office != nil && !m.Local && offer.At >= m.judgedFrom {
		b.records.Offices[office.Number].slice(b.sliceOf(offer.At)).count(layer, overflowed && offer.OnLine)
	}
}

func (m *LastMile) endSlice() {
	v := m.viewer
	if m.slices[slicesPerSecond-1].Higher > 0 {
		v.collector.records.Higher[m.relay].Add(audit.Span{From: m.sliceEnds.Add(-sliceLength), To: m.sliceEnds})
	}
	if from := m.sliceEnds.Add(-time.Second); from >= m.judgedFrom && v.relay == m.relay {
		m.judgeSecond(from)
	}
	m.resends.forget(m.sliceEnds)
	oldest := m.sliceEnds.Add(-reportMemory)
	m.gaps.forget(oldest)
	m.holes.forget(oldest)
	m.leftOut = slices.DeleteFunc(m.leftOut, func(spell leftOut) bool { return m.sliceEnds.Sub(spell.at) > time.Second })
	m.drops.missing.forget(oldest)
	m.overtaken = slices.DeleteFunc(m.overtaken, func(late gapEnd) bool { return late.sent.at < oldest })
	copy(m.slices[:], m.slices[1:])
	m.slices[slicesPerSecond-1], m.sliceEnds = offered{}, m.sliceEnds.Add(sliceLength)
}

// judgeSecond judges the one that ends now. These seconds overlap, so one that breaks the promise is
// counted only if it shares nothing with the last that did.
func (m *LastMile) judgeSecond(from mono.Time) {
	v := m.viewer
	sum := sumOf(m.slices[:]...)
	if (sum.Higher > 0 || v.attendee.Office != nil) && from.Sub(m.judgedFrom)%time.Second == 0 {
		v.collector.check(audit.BaseLast)
	}
	if m.overflowAt <= from && sum.crowdedOut() {
		m.overflowAt = m.sliceEnds
		m.violate(audit.BaseLast, from, "its last mile was offered %d packets of higher layers in a second in which %d of %d base packets overflowed",
			sum.Higher, sum.Overflowed, sum.Base)
	}
	// Higher layers at an edge of the second may only mean that all media has just stopped or started.
	// On a shared line, those of any other attendee count too.
	own := m.slices[slicesPerSecond/2].Higher > 0
	if !own && (v.attendee.Office == nil || !v.meeting.CarriesBase(v.attendee.View)) {
		return
	}
	for _, s := range v.watched {
		order, wanted := m.source(s.id), max(s.began, s.listed)
		if order.offered < from && from.Sub(wanted) > min(v.roundTrip+signallingStall, keyframeWait) {
			v.collector.records.Starved = append(v.collector.records.Starved, Starved{
				Attendee: v.attendee.Number, Relay: m.relay, Sender: s.sender, Source: v.collector.sourceKey(s.sender, s.id), From: from,
				Asked: s.layer, AskedAt: s.since, WantedAt: wanted, Had: order.layer, HadAt: order.offered, Notice: s.notice, OwnHigher: own,
			})
		}
	}
}

func (m *LastMile) slot(ssrc uint32) *slotOrder {
	hint := &m.hints[ssrc%uint32(len(m.hints))]
	if int(*hint) < len(m.slots) && m.slots[*hint].ssrc == ssrc {
		return &m.slots[*hint]
	}
	for i := range m.slots {
		if m.slots[i].ssrc == ssrc {
			*hint = uint8(i)
			return &m.slots[i]
		}
	}
	return nil
}

// sourceIn is source for one that a slot has most likely shown last. The slot may be nil.
func (m *LastMile) sourceIn(slot *slotOrder, id protocol.SourceID) *sourceOrder {
	if slot == nil {
		return m.source(id)
	}
	place := int(slot.place)
	if place >= len(m.sources) || m.sources[place].id != id {
		place = m.placeOf(id)
		slot.place = uint16(place)
	}
	return &m.sources[place]
}

func (m *LastMile) source(id protocol.SourceID) *sourceOrder {
	place := m.placeOf(id)
	return &m.sources[place]
}

func (m *LastMile) placeOf(id protocol.SourceID) int {
	if place := slices.Index(m.ids, id); place >= 0 {
		return place
	}
	m.sources, m.ids = append(m.sources, sourceOrder{id: id}), append(m.ids, id)
	return len(m.ids) - 1
}

func (m *LastMile) describe(id protocol.SourceID) string {
	for _, s := range m.viewer.sources {
		if s != nil && s.id == id {
			return m.viewer.collector.describe(s.sender)
		}
	}
	return "an unlisted source"
}

func (m *LastMile) violate(promise string, at mono.Time, format string, args ...any) {
	m.viewer.collector.violate(promise, at, m.viewer.attendee.Name, m.relay, format, args...)
}
