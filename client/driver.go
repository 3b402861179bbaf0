package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"sync"

	"github.com/coder/websocket"

	"trunkline/internal/clientcore"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/icetcp"
	"trunkline/internal/webrtc/tunnel"
	"trunkline/protocol"
)

const (
	readBatch = 16
	// maxBatches bounds the reading between two looks at the clock.
	maxBatches = 64
	// maxMessage is far above a directory of thousands of sources.
	maxMessage = 4 << 20
	// maxUnsent is how many messages may wait for a WebSocket that has stalled.
	maxUnsent = 256
)

// driver gives the core its sockets and clock. One goroutine, run, makes every call on the core, and
// so every call on the driver's Transport methods.
type driver struct {
	host       schedule.Host
	httpClient *http.Client
	afterTurn  func(now mono.Time) // a client that has a relay has several turns a second
	waiter     *udp.Waiter
	done       chan struct{}

	mu     sync.Mutex
	posted []func(now mono.Time)

	core        *clientcore.Client
	connections map[clientcore.ConnID]*connection
	reader      *udp.Reader
	writer      *udp.Writer
}

type connection struct {
	unsent chan outgoing
	ctx    context.Context
	cancel context.CancelCauseFunc
	peer   netip.Addr     // of the WebSocket, from before its first message
	stream *icetcp.Stream // nil until OpenStream has connected
	socket *udp.Socket    // nil until OpenMedia
	path   udp.Path
	// tunnelled says that its media goes on the WebSocket. queued has a place for each such message that waits for the driver.
	tunnelled bool
	queued    chan struct{}
}

// outgoing is a message, or else media.
type outgoing struct {
	message *protocol.Message
	media   []byte
}

func newDriver(host schedule.Host, httpClient *http.Client, afterTurn func(mono.Time)) *driver {
	return &driver{host: host, httpClient: httpClient, afterTurn: afterTurn, done: make(chan struct{}), connections: map[clientcore.ConnID]*connection{}}
}

func (d *driver) start(core *clientcore.Client) (err error) {
	d.waiter, err = d.host.NewWaiter()
	if err != nil {
		return err
	}
	d.core, d.reader, d.writer = core, udp.NewReader(readBatch), udp.NewWriter()
	go d.run()
	return nil
}

// post runs work on the driver's goroutine, unless the client ends first.
func (d *driver) post(work func(now mono.Time)) {
	select {
	case <-d.done:
		return
	default:
	}
	d.mu.Lock()
	d.posted = append(d.posted, work)
	d.mu.Unlock()
	d.waiter.Wake()
}

func (d *driver) run() {
	defer close(d.done)
	defer d.waiter.Close()
	for !d.core.Ended() {
		for _, id := range d.waiter.Wait(d.core.Deadline()) {
			d.readMedia(clientcore.ConnID(id))
		}
		d.mu.Lock()
		posted := d.posted
		d.posted = nil
		d.mu.Unlock()
		for _, work := range posted {
			work(mono.Now())
		}
		now := mono.Now()
		d.core.Advance(now)
		d.afterTurn(now)
		d.writer.Flush()
	}
}

func (d *driver) readMedia(id clientcore.ConnID) {
	for range maxBatches {
		conn := d.connections[id]
		if conn == nil || conn.socket == nil {
			return
		}
		packets := d.reader.Read(conn.socket)
		now := mono.Now()
		for _, packet := range packets {
			if packet.Remote == conn.path.Remote {
				d.core.HandleDatagram(id, packet.Data, min(packet.At, now), now)
			}
		}
		d.writer.Flush()
		if !d.reader.More() {
			return
		}
	}
}

// Dial implements clientcore.Transport.
func (d *driver) Dial(id clientcore.ConnID, relay protocol.Relay) {
	ctx, cancel := context.WithCancelCause(context.Background())
	conn := &connection{unsent: make(chan outgoing, maxUnsent), queued: make(chan struct{}, maxQueuedMessages), ctx: ctx, cancel: cancel}
	d.connections[id] = conn
	go func() {
		cancel(d.signal(ctx, id, conn, relay.URL))
		d.post(func(now mono.Time) { d.core.HandleClosed(id, context.Cause(ctx), now) })
	}()
}

// signal runs one WebSocket until it fails.
func (d *driver) signal(ctx context.Context, id clientcore.ConnID, conn *connection, url string) error {
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		peer, _ := netip.ParseAddrPort(got.Conn.RemoteAddr().String())
		conn.peer = peer.Addr()
	}})
	socket, _, err := websocket.Dial(traced, url, &websocket.DialOptions{HTTPClient: d.httpClient}) //nolint:bodyclose // the library closes it
	if err != nil {
		return err
	}
	defer func() { _ = socket.CloseNow() }()
	socket.SetReadLimit(maxMessage)
	go func() { conn.cancel(writeMessages(ctx, socket, conn.unsent)) }()
	for {
		kind, text, err := socket.Read(ctx)
		if err != nil {
			return err
		}
		if kind == websocket.MessageBinary {
			d.readTunnel(ctx, id, conn, text)
			continue
		}
		message := new(protocol.Message)
		if err := json.Unmarshal(text, message); err != nil {
			return fmt.Errorf("the relay sent a malformed message: %w", err)
		}
		d.post(func(now mono.Time) { d.core.HandleMessage(id, message, now) })
	}
}

// writeMessages returns only an error that is not the socket's. After a failed write the reader
// still gets what the relay said last, such as why it closed.
func writeMessages(ctx context.Context, socket *websocket.Conn, unsent <-chan outgoing) error {
	for {
		select {
		case next := <-unsent:
			if next.message == nil {
				_ = socket.Write(ctx, websocket.MessageBinary, next.media)
				continue
			}
			text, err := json.Marshal(next.message)
			if err != nil {
				return err
			}
			_ = socket.Write(ctx, websocket.MessageText, text)
		case <-ctx.Done():
			return nil
		}
	}
}

// SendMessage implements clientcore.Transport.
func (d *driver) SendMessage(id clientcore.ConnID, message *protocol.Message) {
	d.connections[id].send(outgoing{message: message})
}

func (c *connection) send(next outgoing) {
	select {
	case c.unsent <- next:
	default:
		c.cancel(errors.New("the relay has stopped reading"))
	}
}

// OpenMedia implements clientcore.Transport.
func (d *driver) OpenMedia(id clientcore.ConnID, remote netip.AddrPort) {
	conn, local := d.connections[id], netip.IPv6Unspecified()
	remote = conn.translate(remote)
	switch {
	case remote.Addr().IsLoopback():
		local = remote.Addr()
	case remote.Addr().Is4():
		local = netip.IPv4Unspecified()
	}
	socket, err := d.host.ListenUDP(netip.AddrPortFrom(local, 0), udp.Options{GRO: true, Timestamps: true})
	if err == nil {
		conn.socket, conn.path = socket, udp.Path{Remote: remote}
		err = d.waiter.Add(socket, int(id))
	}
	if err != nil {
		conn.cancel(fmt.Errorf("opening a UDP socket: %w", err))
	}
}

// SendDatagram implements clientcore.Transport.
func (d *driver) SendDatagram(id clientcore.ConnID, packet []byte) {
	if conn := d.connections[id]; conn.socket != nil {
		d.writer.Send(conn.socket, conn.path, packet)
	} else if conn.stream != nil && !conn.stream.Clogged() { // a full line drops packets, as it does over UDP
		conn.stream.Send(packet)
	} else if conn.tunnelled {
		conn.send(outgoing{media: tunnel.Append(nil, packet)})
	}
}

// Hangup implements clientcore.Transport.
func (d *driver) Hangup(id clientcore.ConnID, why error) {
	conn := d.connections[id]
	delete(d.connections, id)
	conn.cancel(why)
	if conn.socket != nil {
		d.writer.Flush()
		d.waiter.Remove(conn.socket)
		_ = conn.socket.Close()
	}
}

// Wake implements clientcore.Transport.
func (d *driver) Wake() { d.waiter.Wake() }
