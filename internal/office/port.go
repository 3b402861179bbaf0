package office

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// mostHalves bounds the handshakes that have been begun and not finished.
const mostHalves = 4096

// port holds one process's links. In a handshake an office relay goes by a number that it has drawn, and whoever
// it dials by the id of the office's name, so that one finds the key.
type port struct {
	random  *rand.ChaCha8
	peers   ordered.Map[uint16, *peer] // by link id
	halves  map[caller]*link.Half      // for those that dial
	scratch link.Scratch
	codec   codec
}

// caller has the address too, so that a handshake proves it. Viewers are sent to an office relay by its address.
type caller struct {
	id      cluster.RelayID
	address netip.Addr
}

// party is what one end keeps about the other.
type party interface {
	receive(now mono.Time, m *message)
	media(now mono.Time, header *wire.MediaHeader, payload []byte)
	carries(header *wire.MediaHeader) bool
	advance(now mono.Time)
	end(now mono.Time)
}

// peer is one link.
type peer struct {
	link  *link.Link
	port  *port
	route Route
	trunk bool // it crosses the office's line
	party party
	out   []message
}

func (p *port) newHalf() *link.Half {
	for {
		if half := link.NewHalf(p.random); p.peers.Get(half.LinkID) == nil {
			return half
		}
	}
}

// start returns nil if another link has taken the half's id meanwhile. The caller sets the party.
func (p *port) start(now mono.Time, half *link.Half, secrets *link.Secrets, route Route, trunk bool) *peer {
	if p.peers.Get(half.LinkID) != nil {
		return nil
	}
	started := &peer{port: p, route: route, trunk: trunk}
	started.link = link.New(now, secrets, trunk, started, &p.scratch)
	p.peers.Set(half.LinkID, started)
	return started
}

// accept answers the hello of one who dials, and returns the link if that is the last step.
func (p *port) accept(now mono.Time, hello link.Hello, route Route, trunk bool) *peer {
	if p.halves == nil || len(p.halves) > mostHalves {
		p.halves = map[caller]*link.Half{}
	}
	from := caller{hello.From, route.Remote()}
	half := p.halves[from]
	if half == nil {
		half = p.newHalf()
		p.halves[from] = half
	}
	reply, secrets := hello.Respond(half)
	if reply != nil {
		route.Send(reply)
	}
	if secrets == nil {
		return nil
	}
	delete(p.halves, from)
	return p.start(now, half, secrets, route, trunk)
}

// deliver gives a packet to its link, unless it is a hello. A link follows its peer to a new port, which a NAT may give it.
func (p *port) deliver(now, arrived mono.Time, route Route, packet []byte) (hello bool) {
	prefix, err := wire.ParsePrefix(packet)
	if err != nil || prefix.Type == wire.Hello {
		return err == nil
	}
	if from := p.peers.Get(prefix.LinkID); from != nil && from.route.Remote() == route.Remote() {
		before := from.link.LastHeard()
		from.link.Receive(now, arrived, prefix, packet)
		if from.link.LastHeard() != before {
			from.route = route
		}
	}
	return false
}

// advance sends what is due, and returns when it must next be called.
func (p *port) advance(now mono.Time) mono.Time {
	next := mono.Never
	for _, to := range p.peers.All() {
		to.party.advance(now)
		for rest := to.out; len(rest) > 0; {
			batch, taken := p.codec.encode(rest)
			to.link.SendMessage(batch, link.Urgency(slices.ContainsFunc(rest[:taken], isUrgent)))
			rest = rest[taken:]
		}
		to.out = slices.Delete(to.out, 0, len(to.out))
		to.link.Flush(now)
		next = min(next, to.link.Deadline())
	}
	return next
}

func isUrgent(m message) bool { return !m.lazy }

// bury forgets the links that have ended.
func (p *port) bury(now mono.Time) {
	for id, gone := range p.peers.All() {
		if !gone.link.Alive(now) {
			p.peers.Delete(id)
			gone.party.end(now)
		}
	}
}

// SendBy is the latest time to which a driver may put Advance off, and keep each link at its rate.
func (p *port) SendBy() mono.Time {
	by := mono.Never
	for _, to := range p.peers.All() {
		by = min(by, to.link.SendBy())
	}
	return by
}

// Close ends every link, and tells the other ends.
func (p *port) Close(now mono.Time) {
	for _, to := range p.peers.All() {
		to.link.Close(now)
	}
	p.bury(now)
}

func (p *peer) send(m message) { p.out = append(p.out, m) }

// Transmit implements link.Handler, as the methods after it do.
func (p *peer) Transmit(packet []byte) { p.route.Send(packet) }

func (p *peer) Heard(mono.Time) {}

func (p *peer) Datagram(mono.Time, []byte) {}

func (p *peer) Carries(header *wire.MediaHeader) bool { return p.party.carries(header) }

func (p *peer) Media(now mono.Time, header *wire.MediaHeader, payload []byte) {
	p.party.media(now, header, payload)
}

func (p *peer) Message(now mono.Time, encoded []byte) {
	batch, err := p.port.codec.decode(encoded)
	if err != nil {
		p.link.Close(now)
	}
	for i := range batch {
		p.party.receive(now, &batch[i])
	}
}
