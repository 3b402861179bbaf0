// Package driver runs package office on sockets: a [Hub] within each relay, and a [Box] as a process of its own.
// Their links share the media port, which a firewall lets through already, or else go over a WebSocket.
package driver

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/coder/websocket"

	"trunkline/internal/edge/shard"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

const (
	// streamBacklog is how many packets wait for a WebSocket, either way. Beyond that the link takes them for lost.
	streamBacklog = 512
	// streamSilence is longer than any link survives.
	streamSilence = 3 * time.Second
)

// outlet sends on the media port. The loop's goroutine owns it.
type outlet struct {
	shards *shard.Pool
	writer *udp.Writer
}

type datagramRoute struct {
	*outlet
	path udp.Path
}

func (r datagramRoute) Send(packet []byte) { r.writer.Send(r.shards.Socket(), r.path, packet) }
func (r datagramRoute) Remote() netip.Addr { return r.path.Remote.Addr().Unmap() }
func (r datagramRoute) Stream() bool       { return false }

// streamRoute has each packet as one message of a WebSocket.
type streamRoute struct {
	out    chan []byte
	remote netip.Addr
}

func newStreamRoute(remote netip.Addr) *streamRoute {
	return &streamRoute{make(chan []byte, streamBacklog), remote}
}

func (r *streamRoute) Remote() netip.Addr { return r.remote }
func (r *streamRoute) Stream() bool       { return true }

func (r *streamRoute) Send(packet []byte) {
	select {
	case r.out <- slices.Clone(packet):
	default:
	}
}

// serve carries packets until the WebSocket fails or falls silent, or ctx ends.
func (r *streamRoute) serve(ctx context.Context, socket *websocket.Conn, to *task) {
	defer socket.CloseNow() //nolint:errcheck // nothing more is expected of it
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(streamSilence, cancel)
	defer silence.Stop()
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case packet := <-r.out:
				_ = socket.Write(ctx, websocket.MessageBinary, packet) // a failure ends the reading too
			}
		}
	}()
	socket.SetReadLimit(udp.MaxPacket)
	for waiting := make(chan struct{}, streamBacklog); ; silence.Reset(streamSilence) {
		_, packet, err := socket.Read(ctx)
		if err != nil {
			return
		}
		select {
		case <-ctx.Done():
		case waiting <- struct{}{}:
			arrived := mono.Now()
			to.post(func(now mono.Time) {
				<-waiting
				to.machine.Receive(now, arrived, r, packet)
			})
		}
	}
}
