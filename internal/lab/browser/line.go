package browser

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// line is a last mile for one connection's media: a port that stands in for the relay's.
type line struct {
	socket *net.UDPConn
	relay  netip.AddrPort

	mutex    sync.Mutex
	inFlight []parcel // in the order of their arrival
}

type parcel struct {
	at   mono.Time
	to   netip.AddrPort
	data []byte
}

// openLine carries datagrams until its socket is closed.
func openLine(relay netip.AddrPort, shape netem.Shape, seed, stream uint64) (*line, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(relay.Addr(), 0)))
	if err != nil {
		return nil, err
	}
	l := &line{socket: socket, relay: relay}
	go l.carry(netem.NewLink(shape, seed, 2*stream), netem.NewLink(shape, seed, 2*stream+1))
	return l, nil
}

func (l *line) carry(up, down *netem.Link) {
	var browser netip.AddrPort
	for buffer := make([]byte, udp.MaxPacket); ; {
		size, from, err := l.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		link, to := down, browser
		if from != l.relay {
			link, to, browser = up, l.relay, from
		}
		now := mono.Now()
		if fate := link.Send(now, size); fate.Outcome == netem.Delivered {
			l.hold(parcel{fate.At, to, slices.Clone(buffer[:size])})
			time.AfterFunc(fate.At.Sub(now), l.deliver)
		}
	}
}

func (l *line) hold(p parcel) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	place := len(l.inFlight)
	for place > 0 && l.inFlight[place-1].at > p.at {
		place--
	}
	l.inFlight = slices.Insert(l.inFlight, place, p)
}

// deliver is called once for each parcel. Timers may run in any order, so it takes the one that is due first.
func (l *line) deliver() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, _ = l.socket.WriteToUDPAddrPort(l.inFlight[0].data, l.inFlight[0].to) // it may have closed
	l.inFlight = l.inFlight[1:]
}
