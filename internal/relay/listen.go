package relay

import (
	"fmt"
	"net"
	"net/netip"

	"trunkline/internal/config"
	"trunkline/internal/config/certs"
	"trunkline/internal/sys/polledws"
	"trunkline/internal/webrtc/icetcp"
	"trunkline/internal/webrtc/turnserver"
)

// openDoors puts ICE-TCP, TLS and TURN, as far as they are wanted, in front of the HTTP server's listener.
func (r *Relay) openDoors(self config.Relay, listener net.Listener) (net.Listener, error) {
	listener = r.signalling.InTurn(listener)
	maxSilent := r.cluster.Load().Limits.MaxHandshakes
	switch tcp := self.Media.TCP; {
	case len(tcp.Advertise) == 0:
	case tcp.Listen == self.HTTP.Listen:
		listener = icetcp.Share(listener, maxSilent, r.shards.ServeStream)
	default:
		own, err := r.loop.Host().Listen(tcp.Listen.AddrPort)
		if err != nil {
			return nil, fmt.Errorf("media.tcp: %w", err)
		}
		r.mediaTCP = icetcp.Share(own, maxSilent, r.shards.ServeStream)
		go turnAway(r.mediaTCP)
	}
	listener = polledws.Listen(listener)
	if !self.HTTP.TLS.On() {
		return listener, nil
	}
	if err := r.listenSecurely(self, listener); err != nil || self.TURN() == "" {
		return r.secure, err
	}
	addresses := func() []netip.AddrPort { return r.whereabouts.Load().answerer.UDP }
	return r.turn.Share(r.secure, max(maxSilent, leastLobby), turnserver.Media{Addresses: addresses, Serve: r.shards.ServeStream}), nil
}

// listenSecurely sets r.secure. A relay that has waited to join has one already, whose order of a certificate may be under way.
func (r *Relay) listenSecurely(self config.Relay, listener net.Listener) (err error) {
	if r.secure == nil {
		r.secure, err = certs.Listen(listener, self, r.log)
	} else {
		r.secure.MoveTo(listener)
	}
	return err
}

func (r *Relay) uncertified() error {
	if r.secure == nil {
		return nil
	}
	return r.secure.Uncertified()
}

func turnAway(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		_ = conn.Close()
	}
}

func addrPorts(addresses []config.Address) (plain []netip.AddrPort) {
	for _, address := range addresses {
		plain = append(plain, address.AddrPort)
	}
	return plain
}
