// Package ingest sends a studio's feed into a meeting. It takes RTMP, SRT or a file, has ffmpeg encode three layers of
// H.264 or VP8 with Opus, and publishes those as an ordinary client.
//
// Each feed has its own ffmpeg and its own session, so an encoder may come back with other settings. One feed is on air
// at a time. A second encoder is refused, unless the first has gone silent.
package ingest

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/client"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/opuslevel"
	"trunkline/protocol"
)

const (
	// maxHold is how long a packet may wait for its time. It evens out the bursts of TCP and of the encoder.
	maxHold = 300 * time.Millisecond
	// queueLength is far more packets than maxHold has.
	queueLength = 1024
	// requestTimeout bounds a request to the relays.
	requestTimeout = 5 * time.Second
)

// Feed is one programme: a file, or the bytes of a container.
type Feed struct {
	options []string // ffmpeg's, up to and including the input
	stream  io.ReadCloser
}

// File is a file that ffmpeg can read, played at its own pace.
func File(path string, loop bool) Feed {
	options := []string{"-re", "-protocol_whitelist", "file", "-i", "file:" + path}
	if loop {
		options = append([]string{"-stream_loop", "-1"}, options...)
	}
	return Feed{options: options}
}

// Publisher sends feeds into one meeting.
type Publisher struct {
	FFmpeg ffmpeg.Program
	Top    Quality
	// Join is client.Join, with the relays and the token filled in.
	Join func(context.Context, client.Config) (*client.Client, error)
	Log  *slog.Logger
}

func (p *Publisher) join(ctx context.Context) (*client.Client, error) {
	return p.Join(ctx, client.Config{
		SendOnly: true,
		Tracks:   []client.Track{{Kind: protocol.Camera, Codec: p.Top.Codec, Layers: protocol.LayerCount}, {Kind: protocol.Microphone}},
		OnConnection: func(relay protocol.Relay, lost error) {
			if lost != nil {
				p.Log.Warn("lost the relay, and looking for another", "relay", relay.Name, "error", lost)
			}
		},
	})
}

func leave(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	_ = c.Leave(ctx) // or else the session expires
}

// Check joins and leaves, so that a wrong address or token shows before the programme begins.
func (p *Publisher) Check(ctx context.Context) error {
	c, err := p.join(ctx)
	if err == nil {
		leave(ctx, c)
	}
	return err
}

// Publish sends a feed until it ends.
func (p *Publisher) Publish(ctx context.Context, feed Feed) error {
	c, err := p.join(ctx)
	if err != nil {
		return err
	}
	defer leave(ctx, c)
	packets := make(chan packet, queueLength)
	group, running := errgroup.WithContext(ctx)
	go takeFreeFloor(running, c)
	group.Go(func() error {
		defer close(packets)
		return encode(running, p.FFmpeg, feed, p.Top, packets)
	})
	group.Go(func() error { return send(c, packets) })
	return group.Wait()
}

// Serve publishes each feed that a gate admits, until the meeting shuts the publisher out.
func (p *Publisher) Serve(ctx context.Context, gate *Gate) error {
	final := []protocol.Reason{protocol.BadToken, protocol.Removed, protocol.MeetingEnded}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case feed := <-gate.feeds:
			err := p.Publish(ctx, feed)
			_ = feed.stream.Close() // which tells the encoder
			if refused, is := errors.AsType[*client.RefusedError](err); ctx.Err() != nil || is && slices.Contains(final, refused.Reason) {
				return err
			}
			if err != nil {
				p.Log.Error("the feed failed", "error", err)
			}
			p.Log.Info("off air, and waiting for an encoder")
		}
	}
}

// send writes packets in the order and at the pace of their timestamps, which keeps the sound with the picture.
func send(c *client.Client, packets <-chan packet) error {
	var clock playout
	meter := opuslevel.New(media.Silence)
	for p := range packets {
		time.Sleep(time.Until(clock.due(p.at, p.arrived)))
		var err error
		if p.track < protocol.LayerCount {
			err = c.WriteFrame(protocol.Camera, protocol.Layer(p.track), p.at, p.data)
		} else {
			err = c.WriteSound(p.at, uint8(meter.Level(mono.Time(p.at), p.data)), p.data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// playout maps timestamps to the clock. It shifts only when a packet is late, or would wait longer than maxHold.
type playout struct{ zero time.Time }

func (p *playout) due(at time.Duration, arrived time.Time) time.Time {
	due := arrived.Add(min(max(p.zero.Add(at).Sub(arrived), 0), maxHold))
	p.zero = due.Add(-at)
	return due
}

// takeFreeFloor puts a silent feed on the stage while nobody else is. One with sound claims the floor as any speaker does.
func takeFreeFloor(ctx context.Context, c *client.Client) {
	for tick := time.Tick(time.Second / 4); ctx.Err() == nil; <-tick {
		listed := func(id protocol.SourceID) bool {
			return slices.ContainsFunc(c.Sources(), func(s protocol.Source) bool { return s.ID == id })
		}
		if listed(c.Source(protocol.Camera)) && !listed(c.Floor()) {
			asking, cancel := context.WithTimeout(ctx, requestTimeout)
			_ = c.TakeFloor(asking) // or at the next tick
			cancel()
		}
	}
}
