package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// readAhead is how many packets of a file are encoded before their time. They cover the start of a loop's next round.
const readAhead = 128

type file struct {
	path string
	loop bool
}

// File is a file that ffmpeg can read, played at its own pace.
func File(path string, loop bool) Feed { return file{path, loop} }

// play goes by the timestamps alone, and the pipes hold ffmpeg back. Its own pacing fails once a track has ended.
func (f file) play(ctx context.Context, p *Publisher, due chan<- packet) error {
	group, ctx := errgroup.WithContext(ctx)
	packets := produce(group, readAhead, func(to chan<- packet) error { return f.encode(ctx, p, to) })
	var zero time.Time
	for next := range packets {
		if time.Since(zero.Add(next.at)) > maxHold {
			zero = time.Now().Add(-next.at)
		}
		select {
		case <-time.After(time.Until(zero.Add(next.at))):
			give(ctx, due, next)
		case <-ctx.Done():
		}
	}
	return group.Wait()
}

// encode gives the packets of every round in the order of their timestamps. A round lasts as long as its longer track.
func (f file) encode(ctx context.Context, p *Publisher, to chan<- packet) error {
	filters := p.Top.steady() + f.frame(ctx, p)
	for start := time.Duration(0); ; {
		// A track's last packet is taken to last as long as its shortest.
		var last, shortest [soundTrack + 1]time.Duration
		var seen [soundTrack + 1]bool
		var opening []packet
		err := f.round(ctx, p, filters, start > 0, func(next packet) {
			if len(opening) <= protocol.LayerCount {
				opening = append(opening, next)
			}
			if step := next.at - last[next.track]; seen[next.track] && step > 0 {
				shortest[next.track] = min(step, cmp.Or(shortest[next.track], step))
			}
			last[next.track], seen[next.track], next.at = next.at, true, start+next.at
			give(ctx, to, next)
		})
		if err == nil && !seen[0] {
			err = errNoTrack[picture]
		}
		if err != nil || !f.loop {
			return err
		}
		if len(opening) == protocol.LayerCount {
			return repeat(ctx, opening, to)
		}
		start += max(last[0]+cmp.Or(shortest[0], soundPacket), last[soundTrack]+soundPacket)
	}
}

func (f file) input() []string {
	return []string{"-protocol_whitelist", "file", "-i", "file:" + f.path}
}

// frame is a filter that fits all its pictures into the size of the first. ffmpeg would squeeze them.
func (f file) frame(ctx context.Context, p *Publisher) (filter string) {
	_ = p.transcode(ctx, slices.Concat(f.input(), p.Top.options("trim=end_frame=1,")), nil, func(first packet) { // a fault shows in the first round
		if size, ok := codec.Describe(encoders[p.Top.Codec].format, first.data); ok && first.track == int(protocol.High) {
			filter = within(size)
		}
	})
	return filter
}

// repeat gives one picture each second.
func repeat(ctx context.Context, layers []packet, to chan<- packet) error {
	for ctx.Err() == nil {
		for i := range layers {
			layers[i].at += time.Second
			give(ctx, to, layers[i])
		}
	}
	return ctx.Err()
}

// round plays the file once. A later round of a file with no sound goes on for ever, since that may be too short to start ffmpeg for.
func (f file) round(ctx context.Context, p *Publisher, filters string, later bool, take func(packet)) error {
	group, ctx := errgroup.WithContext(ctx)
	input := f.input()
	// ffmpeg shifts and mends timestamps by the tracks that it reads, so each reads the other's too.
	beside := func(other string) []string {
		return slices.Concat(input, []string{"-map", other, "-c", "copy", "-f", "null", "-"})
	}
	sounds := produce(group, 1, func(to chan<- packet) error {
		if err := p.encode(ctx, sound, beside("0:V:0"), "", nil, to); !errors.Is(err, errNoTrack[sound]) {
			return err
		}
		return nil
	})
	next, sounding := <-sounds
	options := input
	if sounding {
		options = beside("0:a:0")
	} else if later {
		options = slices.Concat([]string{"-stream_loop", "-1"}, input)
	}
	for frame := range produce(group, 1, func(to chan<- packet) error { return p.encode(ctx, picture, options, filters, nil, to) }) {
		for ; sounding && next.at <= frame.at; next, sounding = <-sounds {
			take(next)
		}
		take(frame)
	}
	for ; sounding; next, sounding = <-sounds {
		take(next)
	}
	return group.Wait()
}
