package stream

import (
	"image"
	"math"
)

// A picture changes its size with the scene, and need have no keyframe then. So its decoder cannot do the scaling.

// plane is a part of one of a picture's three.
type plane struct {
	pixels []byte
	stride int
	size   image.Point
}

func planesOf(p *image.YCbCr, area image.Rectangle) [3]plane {
	luma, chroma, half := p.YOffset(area.Min.X, area.Min.Y), p.COffset(area.Min.X, area.Min.Y), area.Size().Div(2)
	return [3]plane{{p.Y[luma:], p.YStride, area.Size()}, {p.Cb[chroma:], p.CStride, half}, {p.Cr[chroma:], p.CStride, half}}
}

func (p plane) row(y int) []byte { return p.pixels[y*p.stride:][:p.size.X] }

// weightBits leaves room in 32 bits for a sample that is weighted twice.
const weightBits = 11

// tap is a sample, and its weight.
type tap struct{ from, weight uint32 }

// tapsOf gives each of some samples the same number of taps. They are a triangle, which widens as a picture shrinks.
func tapsOf(to, from int) (taps []tap, each int) {
	ratio := float64(from) / float64(to)
	reach := max(1, ratio)
	each = int(math.Ceil(2 * reach))
	for i := range to {
		centre := (float64(i)+0.5)*ratio - 0.5
		first := int(math.Floor(centre-reach)) + 1
		height := func(n int) float64 { return max(0, reach-math.Abs(float64(first+n)-centre)) }
		var total, sum float64
		for n := range each {
			total += height(n)
		}
		var given uint32
		for n := range each {
			sum += height(n)
			upTo := uint32(math.Round(sum / total * (1 << weightBits))) // so that the weights add up exactly
			taps, given = append(taps, tap{uint32(min(max(first+n, 0), from-1)), upTo - given}), upTo
		}
	}
	return taps, each
}

func scale(to, from plane) {
	if to.size == from.size {
		for y := range to.size.Y {
			copy(to.row(y), from.row(y))
		}
		return
	}
	across, wide := tapsOf(to.size.X, from.size.X)
	down, tall := tapsOf(to.size.Y, from.size.Y)
	line := make([]uint32, from.size.X)
	for y := range to.size.Y {
		clear(line)
		for _, t := range down[y*tall:][:tall] {
			for x, sample := range from.row(int(t.from))[:len(line)] {
				line[x] += uint32(sample) * t.weight
			}
		}
		row := to.row(y)
		for x := range row {
			sum := uint32(1) << (2*weightBits - 1)
			for _, t := range across[x*wide:][:wide] {
				sum += line[t.from] * t.weight
			}
			row[x] = byte(sum >> (2 * weightBits))
		}
	}
}
