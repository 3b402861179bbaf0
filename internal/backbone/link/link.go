// Package link is one encrypted session between two relays, as a state machine. It carries media,
// which it repairs but does not order; messages, reliably and in order; and datagrams, as they
// come. On a trunk it also estimates capacity and queues media by priority.
//
// A link is alive while its peer is heard. It never comes back: the next handshake makes a new one.
package link

import (
	"time"

	"trunkline/internal/backbone/fec"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
)

const (
	// Lease is how long a link lives without a packet from its peer. A deaf end falls silent, so
	// the other end stops within one more Lease.
	Lease = 400 * time.Millisecond
	// firstLease covers the round trip between a confirm and the peer's first packet.
	firstLease = 1500 * time.Millisecond
	// ipOverhead is what IPv4 and UDP add to a packet.
	ipOverhead = 28
)

// Handler is what a link calls. The calls may send on any link.
type Handler interface {
	// Transmit sends a packet to the peer. It must not keep the packet.
	Transmit(packet []byte)
	// Heard is called once, before any other delivery, when the peer is known to have the link too.
	Heard(now mono.Time)
	// Media delivers a packet at most once. The handler may keep payload, but not header.
	Media(now mono.Time, header *wire.MediaHeader, payload []byte)
	// Message and Datagram deliver bytes that are valid during the call.
	Message(now mono.Time, message []byte)
	Datagram(now mono.Time, datagram []byte)
	// Carries reports whether a packet's stream is still meant to cross, so is worth sending or repairing.
	Carries(header *wire.MediaHeader) bool
}

// Scratch is memory that all the links of one relay share.
type Scratch struct {
	arena        media.Arena
	packet, body [2048]byte
}

// Link is one end of a session.
type Link struct {
	handler Handler
	scratch *Scratch
	sealer  sealer
	trunk   bool
	confirm []byte // repeated until the peer is heard
	heard   mono.Time
	expires mono.Time
	lingers mono.Time // see Linger
	refused int64     // one more than the counter of a packet that met a closed port
	due     mono.Time // when Flush next has work
	now     mono.Time // of the Receive in progress
	header  wire.MediaHeader

	pulse     pulse
	keepAlive keepAlive
	sampler   sampler
	outbox    outbox
	inbox     inbox
	arrivals  arrivals

	queue         queue // of media
	repairs       queue
	bulk          bulk
	bundler       bundler
	sent          history
	guard         guard
	controlBudget controlBudget
	decoder       fec.Decoder
	losses        []loss
	estimator     *congestion.TrunkEstimator // on trunks
	pacer         congestion.Pacer
	budgetNew     bool
	retired       bool
	heldUntil     mono.Time
	dismissed     bool
	overlap       bool
	strain        strain
	guardInterval guardInterval
	room          room
	flood         flood
	sightedAt     mono.Time // when the reports were last up to date
}

// New starts a link. A trunk's link controls congestion and sends FEC ahead of loss.
func New(now mono.Time, secrets *Secrets, trunk bool, handler Handler, scratch *Scratch) *Link {
	l := &Link{
		handler: handler, scratch: scratch, sealer: newSealer(secrets), trunk: trunk,
		confirm: secrets.confirm, expires: now.Add(firstLease), guard: newGuard(), controlBudget: newControlBudget(trunk),
	}
	l.outbox.window = localWindow
	if trunk {
		l.estimator, l.outbox.window = new(congestion.TrunkEstimator), trunkWindow
	}
	return l
}

// Alive reports whether the link may still be used.
func (l *Link) Alive(now mono.Time) bool { return now < l.expires }

// LastHeard is when the peer's last packet came, or zero.
func (l *Link) LastHeard() mono.Time { return l.heard }

// LastMedia is when media last came, or left over a trunk, or zero.
func (l *Link) LastMedia() mono.Time { return l.pulse.mediaAt }

// Deadline is when Flush must next be called, or Alive may turn false. It may be in the past.
func (l *Link) Deadline() mono.Time { return min(l.due, l.expires) }

// Receive takes a packet that has this link's id, and may change it. arrived is when the system
// got it, which is a little before now.
func (l *Link) Receive(now, arrived mono.Time, prefix wire.Prefix, packet []byte) {
	readable := wire.PrefixSize
	switch prefix.Type {
	case wire.Media:
		readable = wire.MediaStart + wire.MediaHeaderSize
	case wire.FEC:
		readable += wire.FECHeaderSize
	default:
	}
	ended := !l.Alive(now)
	if ended && (!l.Lingers(now) || prefix.Type != wire.Media && prefix.Type != wire.FEC) {
		return
	}
	body, counter, ok := l.sealer.open(prefix, packet, readable)
	if !ok {
		return
	}
	first := l.heard == 0
	l.now, l.heard, l.expires = now, now, now.Add(l.lease())
	if ended {
		l.expires = 0
	}
	l.stir(now, prefix.Type)
	l.keepAlive.hear(arrived)
	l.sampler.count(counter)
	l.release(now)
	if first {
		l.confirm = nil
		l.handler.Heard(now)
	}
	if l.trunk {
		l.arrivals.record(counter, arrived)
	}
	switch prefix.Type {
	case wire.Control:
		l.receiveControl(now, arrived, body)
	case wire.Media:
		l.pulse.mediaAt = now
		l.receiveMedia(now, packet[wire.PrefixSize:readable], body)
	case wire.FEC:
		l.receiveFEC(now, packet[wire.PrefixSize:readable], body)
	case wire.Datagram:
		l.noteLone(now, body)
		l.handler.Datagram(now, body)
	case wire.Bundle:
		l.receiveBundle(now, body)
	default:
	}
}

// Flush sends what is due.
func (l *Link) Flush(now mono.Time) {
	if now < l.due || !l.Alive(now) {
		return
	}
	l.due = mono.Never
	l.flushControl(now)
	l.flushBundle(now)
	if now < l.heldUntil {
		l.wakeAt(l.heldUntil)
		return
	}
	l.flushMedia(now)
	if l.trunk {
		l.flushBulk(now)
		l.flushProbe(now)
	}
}

// SendDatagram sends once, and but for a rush on a trunk at once. It ignores what would not fit a packet.
func (l *Link) SendDatagram(now mono.Time, datagram []byte) {
	switch {
	case !l.Alive(now) || len(datagram) > maxBody:
	case l.bundles(now, datagram):
		l.bundle(now, datagram)
	default:
		l.sendBundle(now)
		l.transmit(now, l.begin(wire.Datagram), datagram)
	}
}

// Close ends the link, and tells the peer so that it need not wait out the lease.
func (l *Link) Close(now mono.Time) {
	const tries = 3
	l.sendBundle(now)
	for range tries {
		l.transmit(now, l.begin(wire.Control), tagged.Writer(nil).Bool(controlClose, true))
	}
	l.expires = now
}

// Linger has a link that has ended still deliver the media that is on its way, since nobody can send that again.
// The peer may send until it hears of the end, or its lease is over.
func (l *Link) Linger() { l.expires, l.lingers = 0, l.heard.Add(l.RTT()+Lease) }

// Lingers reports whether that still lasts.
func (l *Link) Lingers(now mono.Time) bool { return now < l.lingers }

func (l *Link) wakeAt(at mono.Time) { l.due = min(l.due, at) }

func (l *Link) begin(kind wire.Type) []byte { return l.sealer.begin(l.scratch.packet[:], kind) }

// transmit ends and sends the packet that begin started, and returns its size.
func (l *Link) transmit(now mono.Time, readable, secret []byte) int {
	counter := l.sealer.next
	packet := l.sealer.seal(readable, secret)
	l.stir(now, l.sealer.prefix.Type)
	charged := l.controlBudget.charge(l.sealer.prefix.Type, len(packet))
	if l.trunk {
		l.controlBudget.await(counter, charged)
		l.guardInterval.spend(now, len(packet)+ipOverhead)
		l.estimator.Sent(now, uint16(counter), len(packet)+ipOverhead)
		l.pacer.Spend(now, len(packet)+ipOverhead)
	}
	l.handler.Transmit(packet)
	return len(packet)
}
