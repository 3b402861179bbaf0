package ingest

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
)

// pictureWithin is how long a live feed may have only sound.
const pictureWithin = 15 * time.Second

// live is an encoder's programme. Each of its tracks comes as parts, one after the other, until the channel is closed.
type live struct {
	parts  [kinds]chan part
	hangUp func()
}

// part is a stretch of one track in a container of its own, for one run of ffmpeg.
type part struct {
	options []string // ffmpeg's, up to and including the input
	stream  io.ReadCloser
}

func (l *live) play(ctx context.Context, p *Publisher, due chan<- packet) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, l.hangUp)
	pictures := produce(group, 0, func(to chan<- packet) (err error) {
		for overdue := time.After(pictureWithin); err == nil; overdue = nil {
			select {
			case <-overdue:
				return errNoTrack[picture]
			case next, more := <-l.parts[picture]:
				if !more {
					return nil
				}
				err = p.encode(ctx, picture, next.options, "", next.stream, to)
			}
		}
		return err
	})
	sounds := produce(group, 0, func(to chan<- packet) error {
		for next := range l.parts[sound] {
			if err := p.encode(ctx, sound, next.options, "", next.stream, to); err != nil && ctx.Err() == nil {
				p.Log.Error("the feed's sound cannot be played", "error", err)
			}
		}
		return nil
	})
	pace(ctx, [kinds]<-chan packet{picture: pictures, sound: sounds}, due)
	return group.Wait()
}
