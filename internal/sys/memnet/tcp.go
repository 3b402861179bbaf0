package memnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
)

// window is how many bytes a connection holds in each direction.
const window = 256 << 10

type listener struct {
	file
	backlog []*end
}

// Listen listens on TCP.
func (n *Network) Listen(addr netip.AddrPort) (net.Listener, error) { return n.listen(nil, addr) }

func (n *Network) listen(machine *Machine, addr netip.AddrPort) (net.Listener, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l, addr := &listener{file: file{machine: machine}}, n.choose(addr)
	if n.listeners[addr] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(addr), Err: syscall.EADDRINUSE}
	}
	n.open(&l.file, addr, func() bool { return len(l.backlog) > 0 })
	n.listeners[l.addr], l.abort = l, l.shut
	return l, nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for l.machine.awaitRunning(); len(l.backlog) == 0; l.machine.awaitRunning() {
		if l.closed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	e := l.backlog[0]
	l.backlog = l.backlog[1:]
	return &conn{end: e}, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	l.shut()
	return l.release()
}

func (l *listener) shut() {
	for _, e := range l.backlog {
		_ = e.hangUp()
	}
	l.backlog = nil
	if l.network.listeners[l.addr] == l {
		delete(l.network.listeners, l.addr)
	}
}

// DialContext is net.Dialer's, for TCP and a numeric address.
func (n *Network) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	time.Sleep(2 * Latency)
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	err = ctx.Err()
	if err == nil && l == nil {
		err = syscall.ECONNREFUSED
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: err}
	}
	near, far := n.newEnd(n.choose(netip.AddrPortFrom(n.addr, 0))), n.newEnd(to)
	near.peer, far.peer, far.machine = far, near, l.machine
	l.backlog = append(l.backlog, far)
	l.notify()
	return &conn{end: near}, nil
}

// end is one of a connection's two sockets. It is a polledws.Socket.
type end struct {
	file
	peer      *end
	in        bytes.Buffer
	arrivedAt mono.Time
	unread    int  // bytes that the peer has sent, and that are on their way or in
	finished  bool // the peer will send no more
	broken    bool // nor will this end
}

func (n *Network) newEnd(addr netip.AddrPort) *end {
	e := new(end)
	n.open(&e.file, addr, func() bool { return e.in.Len() > 0 || e.finished })
	e.abort = func() {
		e.finished, e.broken = true, true
		e.finish(true)
		e.notify()
	}
	return e
}

func (e *end) Receive(into []byte) (int, mono.Time, error) {
	e.network.mu.Lock()
	defer e.network.mu.Unlock()
	n, err := e.receive(into)
	return n, e.arrivedAt, err
}

func (e *end) receive(into []byte) (int, error) {
	switch {
	case e.closed:
		return 0, net.ErrClosed
	case !e.readable():
		return 0, syscall.EAGAIN
	}
	n, _ := e.in.Read(into)
	e.unread -= n
	e.peer.changed.Broadcast()
	return n, nil
}

func (e *end) Send(data []byte) (int, error) {
	e.network.mu.Lock()
	defer e.network.mu.Unlock()
	return e.send(data)
}

func (e *end) send(data []byte) (int, error) {
	to := e.peer
	switch {
	case e.closed:
		return 0, net.ErrClosed
	case e.broken:
		return 0, syscall.EPIPE
	case to.unread == window:
		return 0, syscall.EAGAIN
	}
	data = slices.Clone(data[:min(len(data), window-to.unread)])
	to.unread += len(data)
	e.network.send(func() {
		if to.closed {
			e.broken = true
			e.notify()
			return
		}
		to.in.Write(data)
		to.arrivedAt = mono.Now()
		to.notify()
	})
	return len(data), nil
}

func (e *end) Close() error {
	e.network.mu.Lock()
	defer e.network.mu.Unlock()
	return e.hangUp()
}

// hangUp resets the connection if it leaves bytes unread.
func (e *end) hangUp() error {
	if e.closed {
		return net.ErrClosed
	}
	e.finish(e.unread > 0)
	return e.release()
}

func (e *end) finish(reset bool) {
	e.network.send(func() {
		e.peer.finished, e.peer.broken = true, e.peer.broken || reset
		e.peer.notify()
	})
}

// conn is an end whose calls block.
type conn struct {
	end             *end
	readBy, writeBy time.Time
	detached        bool
}

func (c *conn) Read(into []byte) (n int, err error) {
	c.end.network.mu.Lock()
	defer c.end.network.mu.Unlock()
	n, err = c.block(&c.readBy, c.end.receive, into)
	if n == 0 && err == nil && len(into) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *conn) Write(data []byte) (written int, err error) {
	c.end.network.mu.Lock()
	defer c.end.network.mu.Unlock()
	for n := 0; written < len(data) && err == nil; written += n {
		n, err = c.block(&c.writeBy, c.end.send, data[written:])
	}
	return written, err
}

func (c *conn) block(deadline *time.Time, try func([]byte) (int, error), data []byte) (int, error) {
	for ; !c.detached; c.end.await(*deadline) {
		c.end.machine.awaitRunning()
		if !deadline.IsZero() && !time.Now().Before(*deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		if n, err := try(data); !errors.Is(err, syscall.EAGAIN) {
			return n, err
		}
	}
	return 0, net.ErrClosed
}

// CloseWrite is net.TCPConn's.
func (c *conn) CloseWrite() error {
	return c.change(func() {
		c.end.broken = true
		c.end.finish(false)
	})
}

func (c *conn) Close() error {
	c.end.network.mu.Lock()
	defer c.end.network.mu.Unlock()
	if c.detached {
		return nil
	}
	return c.end.hangUp()
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.end.addr) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.end.peer.addr) }

func (c *conn) SetDeadline(at time.Time) error {
	return c.change(func() { c.readBy, c.writeBy = at, at })
}
func (c *conn) SetReadDeadline(at time.Time) error  { return c.change(func() { c.readBy = at }) }
func (c *conn) SetWriteDeadline(at time.Time) error { return c.change(func() { c.writeBy = at }) }

func (c *conn) change(apply func()) error {
	c.end.network.mu.Lock()
	defer c.end.network.mu.Unlock()
	apply()
	c.end.changed.Broadcast()
	return nil
}

// SyscallConn returns a polledws.Detacher.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

// rawConn has no descriptor of the kernel's to lend.
type rawConn struct{ conn *conn }

func (rawConn) Control(func(uintptr)) error    { return errors.ErrUnsupported }
func (rawConn) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawConn) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (r rawConn) Detach() (polledws.Socket, error) {
	return r.conn.end, r.conn.change(func() { r.conn.detached = true })
}
