package ingest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/protocol"
)

// A repeat's timestamp goes on by at least one tick.
const stillEvery, stillStep = 1500 * time.Millisecond, 12 * time.Microsecond

// still repeats a feed's last picture as a keyframe, since ffmpeg makes no frame while its input rests.
type still struct {
	// ordered says that no picture follows a later sound. A live feed's may, so its repeats keep their old date.
	ordered bool
	// remake gives each layer's keyframe of the last of some frames, or nil.
	remake func([]packet) []packet

	last     [protocol.LayerCount]packet
	chain    []packet                  // the high layer's frames, from its last keyframe on
	making   <-chan []packet           // nil unless remake has been given those
	replaced [protocol.LayerCount]bool // viewers have a remade keyframe, which the feed's next frames do not follow
	at       time.Duration             // the latest date that is before the next picture's
}

// take returns a frame of the feed, unless viewers could not decode it.
func (s *still) take(frame packet) []packet {
	s.last[frame.track], s.making, s.at = frame, nil, frame.at
	if frame.track == int(protocol.High) {
		if frame.key {
			s.chain = nil
		}
		s.chain = append(s.chain, frame)
	}
	if s.replaced[frame.track] && !frame.key {
		return nil
	}
	s.replaced[frame.track] = false
	return []packet{frame}
}

func (s *still) noteSound(at time.Duration) {
	if s.ordered {
		s.at = at
	}
}

// repeat returns the keyframes. If there are none, it has them made.
func (s *still) repeat() []packet {
	if !slices.ContainsFunc(s.last[:], func(frame packet) bool { return !frame.key }) {
		s.at += stillStep
		for layer := range s.last {
			s.last[layer].at = s.at
		}
		return s.last[:]
	}
	if s.making == nil && len(s.chain) > 0 {
		made, chain := make(chan []packet, 1), s.chain
		s.making = made
		go func() { made <- s.remake(chain) }()
	}
	return nil
}

// replace takes what was made, and is then as repeat.
func (s *still) replace(made []packet) []packet {
	for _, frame := range made {
		s.last[frame.track], s.replaced[frame.track] = frame, true
	}
	return s.repeat()
}

// keyframesOf has another ffmpeg decode a layer's frames, and encode the last.
func (p *Publisher) keyframesOf(ctx context.Context, frames []packet) (made []packet) {
	stream := matroska.Head(matroska.Track{Number: 1, Codec: encoders[p.Top.Codec].id})
	for _, frame := range frames {
		stream = append(stream, matroska.Cluster(matroska.Block{Track: 1, At: frame.at - frames[0].at, Key: frame.key, Data: frame.data})...)
	}
	options := append([]string{"-f", "matroska", "-i", "pipe:0"}, p.Top.options(fmt.Sprintf("trim=start_frame=%d,", len(frames)-1))...)
	err := p.transcode(ctx, options, io.NopCloser(bytes.NewReader(stream)), func(next packet) { made = append(made, next) })
	if err == nil {
		return made
	}
	if ctx.Err() == nil {
		p.Log.Warn("those who come while the picture rests will not see it", "error", err)
	}
	return nil
}
