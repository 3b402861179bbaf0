package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"log"
	"slices"
	"strings"
	"sync"

	"github.com/go-text/typesetting/font"
	"github.com/go-text/typesetting/font/opentype"
	"github.com/go-text/typesetting/fontscan"
	"github.com/go-text/typesetting/shaping"
	"golang.org/x/image/font/gofont/goregular"
	"golang.org/x/image/math/fixed"
	"golang.org/x/image/vector"

	"trunkline/internal/base/matroska"
	"trunkline/internal/recording"
	"trunkline/internal/sys/ffmpeg"
)

// A card's size and its text's, in pixels.
const cardWidth, cardHeight, cardText = 1280, 720, 72

// cards writes the names of speakers who have no camera on their black pictures. Any goroutine may call it.
type cards struct {
	mu    sync.Mutex
	fonts *fontscan.FontMap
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
	if c.fonts == nil {
		c.fonts, c.made = fontscan.NewFontMap(log.New(io.Discard, "", 0)), map[string][]byte{}
		_ = c.fonts.UseSystemFonts("")                                  // for the scripts that the next lacks, if there are any
		_ = c.fonts.AddFont(bytes.NewReader(goregular.TTF), "go", "go") // it is well formed
		c.fonts.SetQuery(fontscan.Query{Families: []string{"go", fontscan.SansSerif}})
	}
	options := fmt.Sprintf("-f rawvideo -pix_fmt gray -s %dx%d -i pipe:0 -vf scale=out_range=tv -pix_fmt yuv420p -c:v libvpx -crf 10 -b:v 2M -f matroska pipe:1", cardWidth, cardHeight)
	err = program.Gently().Run(ctx, strings.Fields(options), io.NopCloser(bytes.NewReader(paint(c.shape(name)))), func(output io.Reader) error {
		return matroska.Read(output, func(b matroska.Block) { frame = b.Data })
	})
	c.made[name] = frame
	return frame, err
}

// shape gives a text's runs from left to right.
func (c *cards) shape(name string) (line shaping.Line) {
	text, shaper := []rune(name), new(shaping.HarfbuzzShaper)
	for _, run := range new(shaping.Segmenter).Split(shaping.Input{Text: text, RunEnd: len(text), Size: fixed.I(cardText)}, c.fonts) {
		line = append(line, shaper.Shape(run))
	}
	const unbounded = 1 << 20
	lines, _ := new(shaping.LineWrapper).WrapParagraph(shaping.WrapConfig{Direction: line[0].Direction}, unbounded, text, shaping.NewSliceIterator(line))
	return slices.SortedFunc(slices.Values(lines[0]), func(a, b shaping.Output) int { return int(a.VisualIndex - b.VisualIndex) })
}

// paint centres a line, and shrinks it to fit.
func paint(line shaping.Line) (grey []byte) {
	pixels := func(length fixed.Int26_6) float32 { return float32(length) / 64 }
	var width float32
	for _, run := range line {
		width += pixels(run.Advance)
	}
	pen, shrink, x := vector.NewRasterizer(cardWidth, cardHeight), min(1, 0.9*cardWidth/width), -width/2
	for _, run := range line {
		scale := cardText / float32(run.Face.Upem())
		for _, glyph := range run.Glyphs {
			outline, _ := run.Face.GlyphDataOutline(glyph.GlyphID) // or it is left out
			trace(pen, outline, func(p opentype.SegmentPoint) (float32, float32) {
				return cardWidth/2 + shrink*(x+pixels(glyph.XOffset)+scale*p.X), cardHeight/2 + shrink*(cardText/3-pixels(glyph.YOffset)-scale*p.Y)
			})
			x += pixels(glyph.Advance)
		}
	}
	card := image.NewAlpha(pen.Bounds())
	pen.Draw(card, card.Bounds(), image.Opaque, image.Point{})
	return card.Pix
}

func trace(pen *vector.Rasterizer, outline font.GlyphOutline, place func(opentype.SegmentPoint) (x, y float32)) {
	for _, segment := range outline.Segments {
		ax, ay := place(segment.Args[0])
		bx, by := place(segment.Args[1])
		cx, cy := place(segment.Args[2])
		switch segment.Op {
		case opentype.SegmentOpMoveTo:
			pen.ClosePath()
			pen.MoveTo(ax, ay)
		case opentype.SegmentOpLineTo:
			pen.LineTo(ax, ay)
		case opentype.SegmentOpQuadTo:
			pen.QuadTo(ax, ay, bx, by)
		case opentype.SegmentOpCubeTo:
			pen.CubeTo(ax, ay, bx, by, cx, cy)
		}
	}
	pen.ClosePath()
}
