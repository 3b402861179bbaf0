// Package stream sends what a meeting has on air to an RTMP or SRT receiver, or writes it as HLS.
//
// It watches as one of the audience, so relays give it nothing that is backstage or off air. Each picture has an ffmpeg
// that decodes it. The scene is drawn and its voices are mixed here, on a clock of their own, for one ffmpeg that encodes
// from start to end. So no change of scene, sender or relay breaks the output. Each receiver has its own queue and connection.
package stream

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/client"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

// ErrCrew ends a stream that could be sent what the audience must not see.
var ErrCrew = errors.New("the token's holder is a speaker or a host, and so would be sent what is backstage or off air: give the stream a subject of its own, with the role audience")

// leaveTimeout bounds the request that ends a session.
const leaveTimeout = 5 * time.Second

// Quality is that of the output. Its Height is a multiple of 360.
type Quality struct{ Height, Kbps, FPS int }

// Streamer sends one meeting out.
type Streamer struct {
	FFmpeg ffmpeg.Program
	Quality
	To []Receiver
	// Join is client.Join, with the token and any choice of sound filled in, and the operator's relays put first.
	Join func(context.Context, client.Config) (*client.Client, error)
	Log  *slog.Logger

	relays []string // that the last session knew of as it began
}

// Run streams until the meeting ends, which is no error.
func (s *Streamer) Run(ctx context.Context) error {
	var decoders sync.WaitGroup
	defer decoders.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	air := newAir(s.Height, func(l *lane) { decoders.Go(func() { l.decode(ctx, s.FFmpeg, s.Log) }) })
	c, err := s.join(ctx, air, false)
	if err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	over := make(chan struct{})
	group.Go(func() error {
		err := s.watch(running, air, c)
		if refusedAs(err, protocol.MeetingEnded) {
			s.Log.Info("the meeting has ended")
			time.Sleep(delay) // for its last words
			close(over)
			return nil
		}
		return err
	})
	queues := make([]*queue, len(s.To))
	for i, to := range s.To {
		queues[i] = newQueue()
		group.Go(func() error { queues[i].deliver(running, to, s.Log); return nil })
	}
	group.Go(func() error {
		err := s.encode(running, air, over, func(u unit) {
			for _, q := range queues {
				q.add(u)
			}
		})
		for _, q := range queues {
			close(q.units)
		}
		return err
	})
	return group.Wait()
}

func (s *Streamer) join(ctx context.Context, air *air, again bool) (*client.Client, error) {
	config := client.Config{
		Relays: s.relays, Again: again, Slots: protocol.MaxShown + 1, LipSync: true,
		OnFrame: air.see, OnSound: air.hear, OnNotice: func(protocol.Message) { air.notify() },
		OnConnection: func(relay protocol.Relay, lost error) {
			if lost != nil {
				s.Log.Warn("lost the relay, and looking for another", "relay", relay.Name, "error", lost)
			}
		},
	}
	c, err := s.Join(ctx, config)
	if err != nil {
		return nil, err
	}
	if isCrew(c) {
		leave(ctx, c)
		return nil, ErrCrew
	}
	s.relays = c.Relays()
	return c, nil
}

func isCrew(c *client.Client) bool { return c.Role() == protocol.Speaker || c.Role() == protocol.Host }

func leave(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	_ = c.Leave(ctx) // or else the session expires
}

// watch follows the scene through one session after another, until the meeting shuts the stream out.
func (s *Streamer) watch(ctx context.Context, air *air, c *client.Client) error {
	for {
		err := s.follow(ctx, air, c)
		leave(ctx, c)
		if !refusedAs(err, protocol.Ended) {
			return err
		}
		s.Log.Warn("the session has expired, so the stream begins another")
		for err != nil {
			c, err = s.join(ctx, air, true)
			if errors.Is(err, ErrCrew) || refusedAs(err, protocol.BadToken, protocol.Removed, protocol.MeetingEnded) || err != nil && !pause(ctx, redialAfter) {
				return err
			}
		}
	}
}

// follow asks for the pictures of each scene, until the session ends.
func (s *Streamer) follow(ctx context.Context, air *air, c *client.Client) error {
	// A view stands though its call gives up, and the next change must not wait for it to be saved.
	impatient, cancel := context.WithCancel(ctx)
	cancel()
	for asked := (protocol.View{}); ; {
		sources, shots := c.Sources(), c.Shots()
		if isCrew(c) { // which a relay says before it lists what only the crew get
			return ErrCrew
		}
		if event, _ := c.Event(); len(shots) == 0 && event.Title != "" {
			shots = []protocol.Shot{{Name: event.Title, Box: protocol.Box{Size: 100}}}
		}
		air.set(sources, shots)
		if view := viewOf(shots, c.Floor(), s.Height); !slices.Equal(view.Tiles, asked.Tiles) || (view.Stage == nil) != (asked.Stage == nil) {
			asked = view
			_ = c.SetView(impatient, view)
		}
		select {
		case <-air.changed:
		case <-c.Done():
			return c.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// viewOf takes the least layer that fills each shot. A lone speaker is also the stage, since the next then flows unasked.
func viewOf(shots []protocol.Shot, floor protocol.SourceID, height int) (view protocol.View) {
	const low, medium = 180, 360
	for _, shot := range shots {
		layer := protocol.High
		if lines := shot.Size * height / 100; lines <= low && !shot.Main() {
			layer = protocol.Low
		} else if lines <= medium && !shot.Main() {
			layer = protocol.Medium
		}
		if shot.Source != 0 {
			view.Tiles = append(view.Tiles, protocol.Tile{Source: shot.Source, Layer: layer})
		}
	}
	if len(view.Tiles) > 0 && shots[0].Main() && shots[0].Source == floor {
		view.Stage = &protocol.Tile{Layer: protocol.High}
	}
	return view
}

func refusedAs(err error, reasons ...protocol.Reason) bool {
	refused, is := errors.AsType[*client.RefusedError](err)
	return is && slices.Contains(reasons, refused.Reason)
}

// pause reports whether the context has outlasted it.
func pause(ctx context.Context, span time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(span):
	}
	return ctx.Err() == nil
}
