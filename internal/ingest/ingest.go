// Package ingest sends a studio's feed into a meeting. It takes RTMP, SRT or a file, has ffmpeg encode three layers of
// H.264 or VP8 with Opus, and publishes those as an ordinary client.
//
// Each feed has its own session, so an encoder may come back with other settings. One feed is on air
// at a time. A second encoder is refused, unless the first has gone silent.
//
// The picture and the sound each have their own ffmpeg, since one for both waits for a track that is empty, late or slow.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/client"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/opuslevel"
	"trunkline/protocol"
)

// requestTimeout bounds a request to the relays.
const requestTimeout = 5 * time.Second

// floorFreeAfter lets the floor's holder follow the feed into another room, as on going live.
const floorFreeAfter = 700 * time.Millisecond

// Feed is one programme: a file, or what an encoder sends.
type Feed interface {
	// play gives each packet when it is due, until the feed ends.
	play(ctx context.Context, p *Publisher, due chan<- packet) error
}

// Publisher sends feeds into one meeting.
type Publisher struct {
	FFmpeg ffmpeg.Program
	Top    Quality
	// Backup is client.Config's.
	Backup bool
	// Join is client.Join, with the token filled in, and the operator's relays put first.
	Join func(context.Context, client.Config) (*client.Client, error)
	Log  *slog.Logger

	relays []string // that the last session knew of
}

func (p *Publisher) join(ctx context.Context, again bool) (*client.Client, error) {
	c, err := p.Join(ctx, client.Config{
		Relays: p.relays, Again: again, SendOnly: true, Program: true, Studio: true, Backup: p.Backup,
		Tracks: []client.Track{{Kind: protocol.Camera, Codec: p.Top.Codec, Layers: protocol.LayerCount}, {Kind: protocol.Microphone}},
		OnConnection: func(relay protocol.Relay, lost error) {
			if lost != nil {
				p.Log.Warn("lost the relay, and looking for another", "relay", relay.Name, "error", lost)
			}
		},
	})
	if err == nil {
		p.learn(c)
	}
	return c, err
}

func (p *Publisher) learn(c *client.Client) {
	if known := c.Relays(); known != nil {
		p.relays = known
	}
}

func (p *Publisher) leave(ctx context.Context, c *client.Client) {
	p.learn(c)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	_ = c.Leave(ctx) // or else the session expires
}

// Check joins and leaves, so that a wrong address or token shows before the programme begins.
func (p *Publisher) Check(ctx context.Context) error {
	c, err := p.join(ctx, false)
	if err == nil {
		p.leave(ctx, c)
	}
	return err
}

// Publish sends a feed until it ends.
func (p *Publisher) Publish(ctx context.Context, feed Feed) error {
	c, err := p.join(ctx, false)
	if err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	due := produce(group, 0, func(to chan<- packet) error { return feed.play(running, p, to) })
	_, isFile := feed.(file)
	shown := &still{ordered: isFile, remake: func(frames []packet) []packet { return p.keyframesOf(running, frames) }}
	group.Go(func() (err error) {
		for err == nil {
			err = p.send(running, c, due, shown)
			p.leave(ctx, c)
			if refused, is := errors.AsType[*client.RefusedError](err); !is || refused.Reason != protocol.Ended {
				break
			}
			p.Log.Warn("the session has expired, so the feed begins another")
			c, err = p.join(running, true)
		}
		return err
	})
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
			feed.hangUp()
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

// send writes packets until they or the session end.
func (p *Publisher) send(ctx context.Context, c *client.Client, due <-chan packet, shown *still) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go takeFreeFloor(ctx, c)
	go p.warnOfEarlier(ctx, c)
	meter, announce := opuslevel.New(media.Silence), sync.OnceFunc(func() { p.Log.Info("on air") })
	for rest := time.NewTicker(stillEvery); err == nil; {
		var frames []packet
		select {
		case <-c.Done():
			return c.Err()
		case <-rest.C:
			frames = shown.repeat()
		case made := <-shown.making:
			frames = shown.replace(made)
		case next, more := <-due:
			switch {
			case !more:
				return nil
			case next.track == soundTrack:
				shown.noteSound(next.at)
				err = c.WriteSound(next.at, uint8(meter.Level(mono.Time(next.at), next.data)), next.data)
			default:
				announce()
				rest.Reset(stillEvery)
				frames = shown.take(next)
			}
		}
		for _, frame := range frames {
			err = cmp.Or(err, c.WriteFrame(protocol.Camera, protocol.Layer(frame.track), frame.at, frame.data))
		}
	}
	return err
}

// warnOfEarlier tells an operator who has not said which of two feeds is the backup.
func (p *Publisher) warnOfEarlier(ctx context.Context, c *client.Client) {
	for tick := time.Tick(time.Second); ctx.Err() == nil && !p.Backup; <-tick {
		sources := c.Sources()
		own := slices.IndexFunc(sources, func(s protocol.Source) bool { return s.ID == c.Source(protocol.Camera) })
		if own >= 0 && c.Floor() != sources[own].ID && slices.ContainsFunc(sources, func(s protocol.Source) bool {
			return s.Kind == protocol.Camera && s.Participant == sources[own].Participant && s.Since < sources[own].Since
		}) {
			p.Log.Warn("this subject has an earlier feed, and only one is on air: this one stands by while that works, unless that has --backup. Give another programme another subject")
			return
		}
	}
}

// takeFreeFloor puts a silent feed on the stage while nobody else is. One with sound claims the floor as any speaker does.
func takeFreeFloor(ctx context.Context, c *client.Client) {
	var last protocol.SourceID
	var heldAt time.Time
	for tick := time.Tick(time.Second / 4); ctx.Err() == nil; <-tick {
		listed := func(id protocol.SourceID) bool {
			return slices.ContainsFunc(c.Sources(), func(s protocol.Source) bool { return s.ID == id })
		}
		if floor := c.Floor(); floor != last || listed(floor) { // a new holder may be listed later
			last, heldAt = floor, time.Now()
		} else if listed(c.Source(protocol.Camera)) && time.Since(heldAt) >= floorFreeAfter {
			asking, cancel := context.WithTimeout(ctx, requestTimeout)
			_ = c.TakeFloor(asking) // or at the next tick
			cancel()
		}
	}
}
