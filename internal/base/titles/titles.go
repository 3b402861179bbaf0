// Package titles places the shots of a scene in a frame of 16 by 9, and draws their names.
package titles

import (
	"image"
	"image/color"
	"image/draw"

	"trunkline/protocol"
)

// Place is a box's pixels in a frame of a height.
func Place(box protocol.Box, height int) image.Rectangle {
	width := height * 16 / 9
	return image.Rect(box.X*width/100, box.Y*height/100, (box.X+box.Size)*width/100, (box.Y+box.Size)*height/100)
}

// Label draws a name in the corner of a box, or as a card that fills it. Its bounds are its place in a frame of that height.
func (t *Typesetter) Label(name string, box image.Rectangle, height int, card bool) *image.NRGBA {
	size, shade, margin := height/40, color.NRGBA{A: 170}, height/120
	area := image.Rect(0, 0, min(t.width(name, size)*10/9+size/2, box.Dx()-2*margin), size*3/2)
	area = area.Add(image.Pt(box.Min.X+margin, box.Max.Y-margin-area.Dy()))
	if card {
		size, shade, area = max(size, box.Dy()/10), color.NRGBA{28, 32, 42, 255}, box
	}
	picture := image.NewNRGBA(area)
	draw.Draw(picture, area, image.NewUniform(shade), image.Point{}, draw.Src)
	draw.DrawMask(picture, area, image.White, image.Point{}, t.Paint(name, size, area.Size()), image.Point{}, draw.Over)
	return picture
}
