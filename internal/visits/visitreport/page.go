package visitreport

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"trunkline/internal/base/inspect"
	"trunkline/internal/visits/trouble"
	"trunkline/protocol"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("").Funcs(template.FuncMap{
	"count": count, "span": span, "why": why,
	"share": func(part, whole float64) string { return fmt.Sprintf("%.1f%%", 100*part/max(whole, 1)) },
	"date":  func(at time.Time) string { return at.Format("2 January 2006, 15:04") },
}).Parse(pageText))

// look is how a reason is shown.
type look struct{ Text, Colour string }

var looks = map[protocol.Reason]look{
	protocol.LastMileCongested: {"Their own line had no room", "#e69f00"},
	inspect.LastMileLoss:       {"Their own line lost too much", "#d55e00"},
	protocol.TrunkCongested:    {"A trunk had no room", "#0072b2"},
	protocol.Overloaded:        {"Their relay was short of CPU", "#c22f2f"},
	protocol.LayerNotSent:      {"The sender did not send that layer", "#56b4e9"},
	protocol.SourceStalled:     {"No media came from the sender", "#009e73"},
	protocol.SourceUnreachable: {"There was no path to the sender", "#8a55cc"},
	inspect.MediaBlocked:       {"Their media did not connect", "#8c564b"},
	inspect.Connecting:         {"Their media was slow to connect", "#b5a642"},
	inspect.LastMileSilent:     {"Their own line was down", "#6b4c00"},
	inspect.Reconnecting:       {"They were reconnecting", "#cc79a7"},
}

func lookOf(reason protocol.Reason) look {
	return cmp.Or(looks[reason], look{string(reason), "#7f8a99"})
}

func count(number int) string { return message.NewPrinter(language.English).Sprint(number) }

func span(seconds float64) string {
	switch {
	case seconds <= 0:
		return "–"
	case seconds < 100:
		return fmt.Sprintf("%.1f s", max(0.1, seconds))
	case seconds < 2*3600:
		return fmt.Sprintf("%.0f min", seconds/60)
	}
	return fmt.Sprintf("%.1f h", seconds/3600)
}

func why(sum trouble.Sum) string {
	var reasons []string
	if len(sum.Causes) > 0 {
		reasons = append(reasons, lookOf(sum.Causes[0].Reason).Text)
	}
	if sum.RelaysLost > 0 {
		reasons = append(reasons, "A relay failed")
	}
	return strings.Join(reasons, ". ")
}

// plot is drawn in a square of 100, which the page stretches.
type plot struct {
	Title  string
	Top    int
	Bars   []bar
	Legend []look
	Times  []string
	Marks  []bar // the outages
}

type bar struct {
	look
	X, Y, Width, Height float64
}

// plot stacks what bars gives for each step, with heights in people.
func (r *Report) plot(title string, bars func(Step) []bar) plot {
	p, length, layout := plot{Title: title, Top: 1}, max(r.seconds(), 0.001), time.TimeOnly
	if r.To.Sub(r.From) > 24*time.Hour {
		layout = "2 Jan 15:04"
	}
	x := func(at time.Time) float64 { return trouble.Round(100 * at.Sub(r.From).Seconds() / length) }
	for _, step := range r.Timeline {
		height := 0.0
		for _, b := range bars(step) {
			if !slices.Contains(p.Legend, b.look) {
				p.Legend = append(p.Legend, b.look)
			}
			height += b.Height
			b.X, b.Width, b.Y = x(step.From), trouble.Round(x(step.To)-x(step.From)), height
			b.Text = fmt.Sprintf("%s, %s: %g", step.From.Format(layout), b.Text, math.Round(10*b.Height)/10)
			p.Bars, p.Top = append(p.Bars, b), max(p.Top, int(math.Round(height)))
		}
	}
	for i := range p.Bars {
		b := &p.Bars[i]
		b.Y, b.Height = trouble.Round(100-100*b.Y/float64(p.Top)), trouble.Round(100*b.Height/float64(p.Top))
	}
	for _, o := range r.Outages {
		p.Marks = append(p.Marks, bar{look: look{Text: "The last record of " + o.Relay}, X: x(o.At)})
	}
	for i := range 4 {
		p.Times = append(p.Times, r.From.Add(r.To.Sub(r.From)/3*time.Duration(i)).Format(layout))
	}
	return p
}

func troubleBars(kind string) func(Step) []bar {
	return func(step Step) (bars []bar) {
		for _, c := range step.Causes {
			if c.Kind == kind {
				bars = append(bars, bar{look: lookOf(c.Reason), Height: c.Seconds / max(1, step.seconds())})
			}
		}
		slices.SortFunc(bars, func(a, b bar) int { return cmp.Compare(a.Text, b.Text) })
		return bars
	}
}

// WritePage writes HTML that needs no other file, and has no script.
func (r *Report) WritePage(w io.Writer) error {
	return page.Execute(w, struct {
		*Report
		MeanStay float64
		Plots    []plot
	}{r, r.All.Seconds / float64(max(1, r.All.People)), []plot{
		r.plot("Attendance", func(s Step) []bar { return []bar{{look: look{"People", "#6b93d6"}, Height: float64(s.People)}} }),
		r.plot("People with a frozen picture", troubleBars(trouble.Freeze)),
		r.plot("People with a lowered picture", troubleBars(trouble.Downgrade)),
	}})
}
