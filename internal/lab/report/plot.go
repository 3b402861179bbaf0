package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The area of a plot that holds its data, in the units of its SVG.
const (
	plotWidth  = 900
	plotHeight = 180
)

// plot is a chart over the run's time. The template draws what finish has laid out.
type plot struct {
	Title, Note    string
	Series         []*series
	XTicks, YTicks []tick
	Marks          []tick // the faults, by their numbers
}

type series struct {
	Name   string
	Dots   bool
	points [][2]float64

	Colour, Path string
}

type tick struct {
	At    float64
	Label string
}

func (p *plot) add(name string, dots bool) *series {
	added := &series{Name: name, Dots: dots}
	p.Series = append(p.Series, added)
	return added
}

func (s *series) point(seconds, value float64) {
	s.points = append(s.points, [2]float64{seconds, value})
}

// roundStep is 1, 2 or 5 times a power of ten, and cuts a span into at most so many parts.
func roundStep(span float64, parts int) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/float64(parts))))
	for _, factor := range []float64{1, 2, 5} {
		if span/(factor*power) <= float64(parts) {
			return factor * power
		}
	}
	return 10 * power
}

func ticks(span, step float64, place func(float64) float64) (all []tick) {
	for i := 0.0; i*step <= span; i++ {
		all = append(all, tick{place(i * step), strconv.FormatFloat(i*step, 'g', 6, 64)})
	}
	return all
}

func (p *plot) finish(seconds float64, events []Event) *plot {
	const goldenAngle = 137.5 // keeps any number of hues apart
	highest := 1.0
	for _, s := range p.Series {
		for _, point := range s.points {
			highest, seconds = max(highest, point[1]), max(seconds, point[0])
		}
	}
	step := roundStep(highest, 4)
	highest, seconds = math.Ceil(highest/step)*step, max(seconds, 1)
	x := func(at float64) float64 { return math.Round(10*plotWidth*at/seconds) / 10 }
	y := func(value float64) float64 { return math.Round(10*plotHeight*(1-value/highest)) / 10 }
	p.XTicks, p.YTicks = ticks(seconds, roundStep(seconds, 12), x), ticks(highest, step, y)
	for i, event := range events {
		p.Marks = append(p.Marks, tick{x(event.Seconds), strconv.Itoa(i + 1)})
	}
	for i, s := range p.Series {
		var path strings.Builder
		for j, point := range s.points {
			format := "L%g %g"
			if s.Dots {
				format = "M%g %gh0"
			} else if j == 0 {
				format = "M%g %g"
			}
			fmt.Fprintf(&path, format, x(point[0]), y(point[1]))
		}
		s.Path, s.Colour = path.String(), fmt.Sprintf("hsl(%.0f 65%% 50%%)", math.Mod(215+goldenAngle*float64(i), 360))
	}
	return p
}
