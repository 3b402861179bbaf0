package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"slices"
	"strings"
	"sync"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/titles"
	"trunkline/internal/recording"
	"trunkline/internal/sys/ffmpeg"
)

// A card's size and its text's, in pixels.
const cardWidth, cardHeight, cardText = 1280, 720, 72

// cards writes the names of speakers who have no camera on their black pictures. Any goroutine may call it.
type cards struct {
	mu    sync.Mutex
	names titles.Typesetter
	made  map[string][]byte
}

// draw gives some samples with that done. With no ffmpeg they stay black, and only the chapters have the names.
func (c *cards) draw(ctx context.Context, samples []recording.Sample) (drawn []recording.Sample, err error) {
	drawn = slices.Clone(samples)
	for i, s := range samples {
		if s.Name() == "" {
			continue
		}
		drawn[i].Data, err = c.keyframe(ctx, s.Name())
		if errors.Is(err, ffmpeg.ErrMissing) {
			return samples, nil
		} else if err != nil {
			return nil, fmt.Errorf("the picture of a speaker's name: %w", err)
		}
	}
	return drawn, nil
}

func (c *cards) keyframe(ctx context.Context, name string) (frame []byte, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	program, err := ffmpeg.Find()
	if err != nil || c.made[name] != nil {
		return c.made[name], err
	}
	if c.made == nil {
		c.made = map[string][]byte{}
	}
	card := c.names.Paint(name, cardText, image.Pt(cardWidth, cardHeight))
	options := fmt.Sprintf("-f rawvideo -pix_fmt gray -s %dx%d -i pipe:0 -vf scale=out_range=tv -pix_fmt yuv420p -c:v libvpx -crf 10 -b:v 2M -f matroska pipe:1", cardWidth, cardHeight)
	err = program.Gently().Run(ctx, strings.Fields(options), io.NopCloser(bytes.NewReader(card.Pix)), func(output io.Reader) error {
		return matroska.Read(output, func(b matroska.Block) { frame = b.Data })
	})
	c.made[name] = frame
	return frame, err
}
