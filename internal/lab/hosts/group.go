// Package hosts joins the machines of one lab run. Each has the scenario and decides by itself what
// to do. They tell each other only what they saw and when, and carry each other's link packets.
// Nothing is encrypted, so the network must be a trusted one.
package hosts

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// First is the host whose clock all follow, and which audits the links.
const First = 0

const (
	// joinPatience is how far apart the hosts may be started.
	joinPatience = 2 * time.Minute
	dialPause    = 100 * time.Millisecond
	// silenceLimit is how long a host may leave a greeting or a reading of the clock unanswered.
	silenceLimit = 10 * time.Second
)

// Purpose keeps apart the connections between two hosts.
type Purpose uint8

// What hosts connect for.
const (
	forNotes Purpose = iota
	forClock
	ForSightings
	ForPackets
	ForMedia
)

// Members names the hosts of a run. The zero value is one host, on loopback.
type Members struct {
	Addresses []netip.AddrPort
	Self      int
}

// Count is how many there are.
func (m Members) Count() int { return max(1, len(m.Addresses)) }

// Name is how messages and reports call a host.
func (m Members) Name(host int) string {
	if len(m.Addresses) == 0 {
		return "this host"
	}
	return fmt.Sprintf("host %d (%v)", host, m.Addresses[host])
}

// Address is where the others reach this host. It is not valid for the zero value.
func (m Members) Address() netip.Addr {
	if len(m.Addresses) == 0 {
		return netip.Addr{}
	}
	return m.Addresses[m.Self].Addr()
}

// Group is one host's connections to the others. Its methods may be called from any goroutine.
type Group struct {
	Members
	plan    [sha256.Size]byte
	life    context.Context // ends with the group, and says why
	end     context.CancelCauseFunc
	callers mailboxes[caller, net.Conn]
	board   board
	clock   follower
}

type caller struct {
	host    int
	purpose Purpose
}

// greeting opens each connection, both ways.
type greeting struct {
	Plan    [sha256.Size]byte
	Host    uint16
	Purpose Purpose
}

var errClosed = errors.New("this host has left the run")

// Join returns when all the hosts are there, and audit.Now reads the first one's clock. They must
// all give the same plan, which is any description of the run.
func Join(ctx context.Context, members Members, plan []byte) (*Group, error) {
	g := &Group{Members: members, plan: sha256.Sum256(fmt.Append(nil, members.Addresses, plan))}
	g.life, g.end = context.WithCancelCause(context.WithoutCancel(ctx))
	ctx, cancel := context.WithTimeoutCause(ctx, joinPatience, fmt.Errorf("waited %v", joinPatience))
	defer cancel()
	for _, step := range []func(context.Context) error{g.listen, g.openBoard, g.startClock} {
		if err := step(ctx); err != nil {
			g.Close()
			return nil, err
		}
	}
	return g, nil
}

func (g *Group) listen(ctx context.Context) error {
	if g.Count() == 1 {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", g.Addresses[g.Self].String())
	if err != nil {
		return fmt.Errorf("listen as %s: %w", g.Name(g.Self), err)
	}
	context.AfterFunc(g.life, func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go g.admit(conn)
		}
	}()
	return nil
}

// admit drops a caller that is no host of this run. It learns why from the greeting.
func (g *Group) admit(conn net.Conn) {
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	theirs, err := g.greet(conn, 0)
	if host := int(theirs.Host); err != nil || host >= g.Count() || g.Addresses[host].Addr() != remote.Addr().Unmap() ||
		!g.callers.put(caller{host, theirs.Purpose}, conn) {
		_ = conn.Close()
	}
}

func (g *Group) greet(conn net.Conn, purpose Purpose) (theirs greeting, err error) {
	context.AfterFunc(g.life, func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(silenceLimit)) // fails only if the reading will too
	err = binary.Write(conn, binary.BigEndian, greeting{g.plan, uint16(g.Self), purpose})
	if err == nil {
		err = binary.Read(conn, binary.BigEndian, &theirs)
	}
	if err == nil && theirs.Plan != g.plan {
		err = errors.New("it has another scenario, seed, audience, list of hosts or build")
	}
	return theirs, errors.Join(err, conn.SetDeadline(time.Time{}))
}

// Connect returns a connection to a host that makes the same call for this one. It closes with the group.
func (g *Group) Connect(ctx context.Context, host int, purpose Purpose) (conn net.Conn, err error) {
	if host > g.Self {
		conn, err = g.callers.take(ctx, g.life, caller{host, purpose})
	} else {
		conn, err = g.dial(ctx, host)
		if err == nil {
			_, err = g.greet(conn, purpose)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("connect with %s: %w", g.Name(host), err)
	}
	return conn, nil
}

func (g *Group) dial(ctx context.Context, host int) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(g.Address(), 0))}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", g.Addresses[host].String())
		if err == nil {
			return conn, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-g.life.Done():
			return nil, g.Err()
		case <-time.After(dialPause):
		}
	}
}

// Spokes connects the first host with each other one. It returns this host's connections, by host.
func (g *Group) Spokes(ctx context.Context, purpose Purpose) (map[int]net.Conn, error) {
	conns := map[int]net.Conn{}
	for host := range g.Count() {
		if (host == First) == (g.Self == First) {
			continue
		}
		conn, err := g.Connect(ctx, host, purpose)
		if err != nil {
			return nil, err
		}
		conns[host] = conn
	}
	return conns, nil
}

// Lose ends the group, because a connection with a host has failed.
func (g *Group) Lose(host int, err error) {
	if errors.Is(err, io.EOF) {
		g.end(fmt.Errorf("%s left the run", g.Name(host)))
	}
	g.end(fmt.Errorf("lost %s: %w", g.Name(host), err))
}

// Err says why the group has ended, or is nil.
func (g *Group) Err() error { return context.Cause(g.life) }

// Close leaves the group, which ends it for the others too.
func (g *Group) Close() { g.end(errClosed) }

// mailboxes hold one value for each key, whether it is put or asked for first.
type mailboxes[Key comparable, Value any] struct{ boxes sync.Map }

func (m *mailboxes[Key, Value]) box(key Key) chan Value {
	stored, _ := m.boxes.LoadOrStore(key, make(chan Value, 1))
	box, _ := stored.(chan Value)
	return box
}

// put reports false if the box is full.
func (m *mailboxes[Key, Value]) put(key Key, value Value) bool {
	select {
	case m.box(key) <- value:
		return true
	default:
		return false
	}
}

// take prefers a value that is there to the end of either context.
func (m *mailboxes[Key, Value]) take(ctx, life context.Context, key Key) (value Value, err error) {
	box := m.box(key)
	select {
	case value = <-box:
		return value, nil
	case <-ctx.Done():
	case <-life.Done():
	}
	if len(box) > 0 {
		return <-box, nil
	}
	if ctx.Err() != nil {
		return value, context.Cause(ctx)
	}
	return value, context.Cause(life)
}
