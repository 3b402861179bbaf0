package server

import (
	"time"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
)

// rulingsWait is how long a guest waits for a relay that has just started to fetch its rulings.
const rulingsWait = 2 * time.Second

// Guest is a signalling.Guest that any goroutine may use.
type Guest struct {
	*signalling.Guest
	server *Server
}

// Admit is the Node's. The request's Closed may be called before it returns.
func (s *Server) Admit(request signalling.GuestRequest) (_ *Guest, err error) {
	select {
	case <-s.current:
	case <-s.empty:
	case <-time.After(rulingsWait):
	}
	g := &Guest{server: s}
	s.call(func(now mono.Time) { g.Guest, err = s.node.Admit(now, request) })
	if err != nil {
		return nil, err
	}
	return g, nil
}

// HeldBy is signalling.Guest's.
func (g *Guest) HeldBy(signed string) (held bool) {
	g.server.call(func(now mono.Time) { held = g.Guest.HeldBy(now, signed) })
	return held
}

// Close is signalling.Guest's.
func (g *Guest) Close() { g.server.call(func(mono.Time) { g.Guest.Close() }) }
