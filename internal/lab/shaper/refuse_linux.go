package shaper

import (
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/udp"
)

// nobody is an address that no relay sends from.
var nobody = netip.MustParseAddrPort("127.0.0.1:9")

// SetClosed says whether a relay's own port is closed. Its neighbours in its region and on this host are then told
// so by the kernel, as on a real LAN, unless a cut parts them. Other regions' packets cross their trunks as ever.
//
// The kernel refuses a packet for which no socket is open. So the relay's address gets one connected socket
// for each sender, and to refuse a sender is to connect its socket elsewhere.
func (s *Shaper) SetClosed(relay int, closed bool) error {
	s.earsMutex.Lock()
	defer s.earsMutex.Unlock()
	first := s.ears[relay].Load() == nil
	if first && !closed {
		return nil
	}
	if first {
		if err := s.openEars(relay); err != nil {
			return err
		}
	}
	cut := s.conditions.Load().Cut
	var errs []error
	for _, e := range *s.ears[relay].Load() {
		heard := s.listen[e.from]
		if closed && s.relays[e.from].Region == s.relays[relay].Region && !cut[[2]int{e.from, relay}] && !cut[[2]int{relay, e.from}] {
			heard = nobody
		}
		errs = append(errs, connect(e.Socket, heard))
	}
	if first {
		errs = append(errs, connect(s.sockets[relay], nobody))
	}
	return errors.Join(errs...)
}

func (s *Shaper) openEars(relay int) error {
	var ears []ear
	defer func() { s.ears[relay].Store(&ears) }()
	if err := unix.SetsockoptInt(s.sockets[relay].Descriptor(), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return err
	}
	for from := range s.relays {
		near, far := s.relays[relay].Region, s.relays[from].Region
		joins := func(t scenario.Trunk) bool { return t.Between == [2]int{near, far} || t.Between == [2]int{far, near} }
		if from == relay || !s.placement.Here(from) || near != far && !slices.ContainsFunc(s.scenario.Trunks, joins) {
			continue
		}
		socket, err := udp.Listen(s.Advertised(relay), udp.Options{GRO: true, Timestamps: true, Shared: true})
		if err != nil {
			return err
		}
		ears = append(ears, ear{socket, from})
		if err := errors.Join(connect(socket, s.listen[from]), s.loopInto(relay).waiter.Add(socket, relay)); err != nil {
			return err
		}
	}
	return nil
}

func connect(socket *udp.Socket, to netip.AddrPort) error {
	return unix.Connect(socket.Descriptor(), &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
}
