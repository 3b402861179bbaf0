package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/sync/errgroup"
)

// keyWithin is how long a caller with the first handshake has to show its key. It sends that only once it is connected.
const keyWithin = 3 * time.Second

// ServeSRT takes callers that send MPEG-TS. It closes the listener when the context ends.
func (g *Gate) ServeSRT(ctx context.Context, listener *SRTListener) error {
	context.AfterFunc(ctx, listener.Close)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case entry := <-listener.complaints.Listen():
				g.refuse(nil, errors.New("SRT: "+entry.Message))
			}
		}
	}()
	var unproven errgroup.Group
	unproven.SetLimit(maxConnections)
	for {
		request, err := listener.inner.Accept2()
		if err != nil {
			return err
		}
		from := listener.callerBehind(request.RemoteAddr())
		if request.Version() == 4 {
			if !unproven.TryGo(func() error { g.takeFirstHandshake(ctx, from, request); return nil }) {
				request.Reject(srt.REJ_BACKLOG)
			}
			continue
		}
		onAir, admitted, err := g.admit(ctx, from, g.provesKey(request))
		switch {
		case errors.Is(err, errBusy):
			request.Reject(srt.REJX_CONFLICT)
		case err != nil:
			request.Reject(srt.REJ_BADSECRET)
		default:
			if conn, err := request.Accept(); err != nil {
				admitted.leave()
			} else {
				go admitted.takeSRT(onAir, conn)
			}
		}
	}
}

// takeFirstHandshake admits a caller once the library has answered its key material, which it does only to the right passphrase.
func (g *Gate) takeFirstHandshake(ctx context.Context, from net.Addr, request srt.ConnRequest) {
	_ = request.SetPassphrase(g.key) // there is nothing to try it on yet
	conn, err := request.Accept()
	if err != nil {
		return
	}
	var stats srt.Statistics
	for began := time.Now(); stats.Accumulated.PktSentKM == 0 && conn.CloseReason() == nil && time.Since(began) < keyWithin; conn.Stats(&stats) {
		time.Sleep(20 * time.Millisecond)
	}
	if stats.Accumulated.PktRecvKM == 0 {
		g.refuse(from, cmp.Or(conn.CloseReason(), errors.New("SRT's first handshake has no stream id, so give the key as the passphrase")))
	} else if onAir, admitted, err := g.admit(ctx, from, stats.Accumulated.PktSentKM > 0); err == nil {
		go admitted.takeSRT(onAir, conn)
		return
	}
	_ = conn.Close()
}

// provesKey looks for the key as the passphrase, or with no encryption in a stream id such as KEY, live/KEY or #!::r=KEY,m=publish.
func (g *Gate) provesKey(request srt.ConnRequest) bool {
	if request.IsEncrypted() {
		return request.SetPassphrase(g.key) == nil
	}
	return slices.ContainsFunc(strings.FieldsFunc(request.StreamId(), func(r rune) bool { return strings.ContainsRune("/:=,", r) }), g.opens)
}

func (e *encoder) takeSRT(ctx context.Context, conn srt.Conn) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	buffered := readAheadOf(ctx, conn)
	e.carry(ctx, func(to *splitter) error { return to.writeTS(ctx, buffered) })
}

// backlog is what a caller has sent while ffmpeg was busy. The library holds only 1,024 packets, and drops the rest in silence.
type backlog struct {
	packets chan []byte
	err     error // why packets was closed
	rest    []byte
}

func readAheadOf(ctx context.Context, conn io.Reader) *backlog {
	const packets = 1 << 15 // half a minute at 10 Mbps
	b := &backlog{packets: make(chan []byte, packets)}
	go func() {
		defer close(b.packets)
		for b.err == nil {
			packet := make([]byte, srt.MAX_MSS_SIZE)
			n, err := conn.Read(packet)
			select {
			case b.packets <- packet[:n]:
				b.err = err
			case <-ctx.Done():
				b.err = ctx.Err()
			}
		}
	}()
	return b
}

func (b *backlog) Read(into []byte) (int, error) {
	if len(b.rest) == 0 {
		packet, more := <-b.packets
		if !more {
			return 0, b.err
		}
		b.rest = packet
	}
	n := copy(into, b.rest)
	b.rest = b.rest[n:]
	return n, nil
}
