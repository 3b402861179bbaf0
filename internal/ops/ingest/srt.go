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
	// A caller may begin long before a keyframe. ffmpeg looks no further than the first.
	options := strings.Fields("-f mpegts -scan_all_pmts 0 -analyzeduration 15000000 -probesize 100000000 -fpsprobesize 5")
	e.carry(ctx, options, func(to io.Writer) error {
		_, err := io.Copy(to, conn)
		return err
	})
}
