package stream

import (
	"image"
	"slices"

	"trunkline/internal/base/titles"
	"trunkline/protocol"
)

// Black, in the limited range of television.
const blackLuma, noChroma = 16, 128

// canvas draws scenes. It scales a picture only when that has changed, so a slide costs nothing.
type canvas struct {
	frame  *image.YCbCr
	pixels []byte // of the frame's planes
	names  titles.Typesetter
	drawn  []drawing
}

// drawing is a view as it was last drawn.
type drawing struct {
	view
	label *image.NRGBA
}

func newCanvas(height int) *canvas {
	c := new(canvas)
	c.frame, c.pixels = newPicture(image.Pt(height*16/9, height))
	c.clear(c.frame.Rect)
	return c
}

// newPicture has even sides, and its planes in a row.
func newPicture(size image.Point) (*image.YCbCr, []byte) {
	area := size.X * size.Y
	pixels := make([]byte, area*3/2)
	return &image.YCbCr{
		Y: pixels[:area], Cb: pixels[area : area*5/4], Cr: pixels[area*5/4:],
		YStride: size.X, CStride: size.X / 2, SubsampleRatio: image.YCbCrSubsampleRatio420, Rect: image.Rectangle{Max: size},
	}, pixels
}

// fit centres the largest picture of a shape in a box. Its corners are even.
func fit(shape image.Point, box image.Rectangle) image.Rectangle {
	size := image.Pt(min(box.Dx(), box.Dy()*shape.X/shape.Y), min(box.Dy(), box.Dx()*shape.Y/shape.X))
	size = image.Pt(max(2, size.X&^1), max(2, size.Y&^1))
	corner := box.Min.Add(box.Size().Sub(size).Div(2))
	return image.Rectangle{Max: size}.Add(image.Pt(corner.X&^1, corner.Y&^1))
}

// draw returns the frame, which is good until the next call.
func (c *canvas) draw(views []view) []byte {
	if !slices.EqualFunc(views, c.drawn, func(v view, d drawing) bool { return v.Shot == d.Shot }) {
		c.clear(c.frame.Rect)
		c.drawn = make([]drawing, len(views))
	}
	for i, v := range views {
		d, box := &c.drawn[i], titles.Place(v.Box, c.frame.Rect.Dy())
		if d.view == v {
			continue
		}
		if v.Name != "" && (d.Shot == protocol.Shot{} || (d.picture == nil) != (v.picture == nil)) {
			d.label = c.names.Label(v.Name, box, c.frame.Rect.Dy(), v.picture == nil)
		}
		d.view = v
		c.clear(box)
		if v.picture != nil {
			place := fit(v.picture.Rect.Size(), box)
			from := planesOf(v.picture, v.picture.Rect)
			for i, to := range planesOf(c.frame, place) {
				scale(to, from[i])
			}
		}
		if d.label != nil {
			c.blend(d.label)
		}
	}
	return c.pixels
}

func (c *canvas) clear(area image.Rectangle) {
	for i, p := range planesOf(c.frame, area) {
		first := p.row(0)
		for x := range first {
			first[x] = [...]byte{blackLuma, noChroma, noChroma}[i]
		}
		for y := 1; y < p.size.Y; y++ {
			copy(p.row(y), first)
		}
	}
}

// blend lays a label over the frame, with the coefficients of BT.709.
func (c *canvas) blend(label *image.NRGBA) {
	for y := label.Rect.Min.Y; y < label.Rect.Max.Y; y++ {
		for x := label.Rect.Min.X; x < label.Rect.Max.X; x++ {
			colour := label.NRGBAAt(x, y)
			r, g, b := int(colour.R), int(colour.G), int(colour.B)
			mix := func(under *byte, over int) { *under += byte((over - int(*under)) * int(colour.A) / 255) }
			mix(&c.frame.Y[c.frame.YOffset(x, y)], blackLuma+(47*r+157*g+16*b)>>8)
			if x%2 == 0 && y%2 == 0 {
				mix(&c.frame.Cb[c.frame.COffset(x, y)], noChroma+(-26*r-86*g+112*b)>>8)
				mix(&c.frame.Cr[c.frame.COffset(x, y)], noChroma+(112*r-102*g-10*b)>>8)
			}
		}
	}
}
