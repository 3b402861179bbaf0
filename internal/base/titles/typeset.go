package titles

import (
	"bytes"
	"image"
	"io"
	"log"
	"slices"
	"sync"

	"github.com/go-text/typesetting/font"
	"github.com/go-text/typesetting/font/opentype"
	"github.com/go-text/typesetting/fontscan"
	"github.com/go-text/typesetting/shaping"
	"golang.org/x/image/font/gofont/goregular"
	"golang.org/x/image/math/fixed"
	"golang.org/x/image/vector"
)

// Typesetter draws names, in any script for which there is a font. Any goroutine may call it.
type Typesetter struct {
	mu    sync.Mutex
	fonts *fontscan.FontMap
}

// shape gives a text's runs from left to right.
func (t *Typesetter) shape(name string, size int) (line shaping.Line) {
	if t.fonts == nil {
		t.fonts = fontscan.NewFontMap(log.New(io.Discard, "", 0))
		_ = t.fonts.UseSystemFonts("")                                  // for the scripts that the next lacks, if there are any
		_ = t.fonts.AddFont(bytes.NewReader(goregular.TTF), "go", "go") // it is well formed
		t.fonts.SetQuery(fontscan.Query{Families: []string{"go", fontscan.SansSerif}})
	}
	text, shaper := []rune(name), new(shaping.HarfbuzzShaper)
	for _, run := range new(shaping.Segmenter).Split(shaping.Input{Text: text, RunEnd: len(text), Size: fixed.I(size)}, t.fonts) {
		line = append(line, shaper.Shape(run))
	}
	const unbounded = 1 << 20
	lines, _ := new(shaping.LineWrapper).WrapParagraph(shaping.WrapConfig{Direction: line[0].Direction}, unbounded, text, shaping.NewSliceIterator(line))
	return slices.SortedFunc(slices.Values(lines[0]), func(a, b shaping.Output) int { return int(a.VisualIndex - b.VisualIndex) })
}

func pixels(length fixed.Int26_6) float32 { return float32(length) / 64 }

func widthOf(line shaping.Line) (width float32) {
	for _, run := range line {
		width += pixels(run.Advance)
	}
	return width
}

// width is that of a name whose letters have a size.
func (t *Typesetter) width(name string, size int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int(widthOf(t.shape(name, size)))
}

// Paint centres a name in an area, and shrinks it to fit.
func (t *Typesetter) Paint(name string, size int, area image.Point) *image.Alpha {
	t.mu.Lock()
	defer t.mu.Unlock()
	line := t.shape(name, size)
	width, em := widthOf(line), float32(size)
	pen, shrink, x := vector.NewRasterizer(area.X, area.Y), min(1, 0.9*float32(area.X)/width), -width/2
	for _, run := range line {
		scale := em / float32(run.Face.Upem())
		for _, glyph := range run.Glyphs {
			outline, _ := run.Face.GlyphDataOutline(glyph.GlyphID) // or it is left out
			trace(pen, outline, func(p opentype.SegmentPoint) (float32, float32) {
				return float32(area.X)/2 + shrink*(x+pixels(glyph.XOffset)+scale*p.X), float32(area.Y)/2 + shrink*(em/3-pixels(glyph.YOffset)-scale*p.Y)
			})
			x += pixels(glyph.Advance)
		}
	}
	card := image.NewAlpha(pen.Bounds())
	pen.Draw(card, card.Bounds(), image.Opaque, image.Point{})
	return card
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
