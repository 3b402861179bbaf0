package ingest

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	srt "github.com/datarhei/gosrt"
)

// ListenSRT binds a UDP address for ServeSRT.
func ListenSRT(address string) (srt.Listener, error) {
	config := srt.DefaultConfig()
	config.PeerIdleTimeout = idleTimeout
	return srt.Listen("srt", address, config)
}

// ServeSRT takes callers that send MPEG-TS. It closes the listener when the context ends.
func (g *Gate) ServeSRT(ctx context.Context, listener srt.Listener) error {
	context.AfterFunc(ctx, listener.Close)
	for {
		request, err := listener.Accept2()
		if err != nil {
			return err
		}
		onAir, admitted, err := g.admit(ctx, request.RemoteAddr(), g.provesKey(request))
		switch {
		case errors.Is(err, errBusy):
			request.Reject(srt.REJX_CONFLICT)
		case err != nil:
			request.Reject(srt.REJ_BADSECRET)
		default:
			go admitted.takeSRT(onAir, request)
		}
	}
}

// provesKey looks for the key as the passphrase, or with no encryption in a stream id such as KEY, live/KEY or #!::r=KEY,m=publish.
func (g *Gate) provesKey(request srt.ConnRequest) bool {
	if request.IsEncrypted() {
		return request.SetPassphrase(g.key) == nil
	}
	return slices.ContainsFunc(strings.FieldsFunc(request.StreamId(), func(r rune) bool { return strings.ContainsRune("/:=,", r) }), g.opens)
}

func (e *encoder) takeSRT(ctx context.Context, request srt.ConnRequest) {
	conn, err := request.Accept()
	if err != nil {
		e.leave()
		return
	}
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
