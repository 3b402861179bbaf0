package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"slices"
	"strconv"

	"trunkline/internal/lab/audit"
)

// waysPlotted is how many ways of trunks get a line. More cannot be told apart.
const waysPlotted = 10

//go:embed page.html
var pageText string

// WriteHTML saves the report as one page that needs no other file, and runs no script.
func (r *Report) WriteHTML(path string) error {
	page, err := template.New("").Funcs(template.FuncMap{
		"verdict": verdictOn, "number": func(index int) string { return strconv.Itoa(index + 1) },
	}).Parse(pageText)
	if err != nil {
		return err
	}
	var plots []*plot
	for _, p := range []*plot{r.plotSwitches(), r.plotTrunks(), r.plotFreezes()} {
		if len(p.Series) > 0 {
			plots = append(plots, p.finish(r.Seconds, r.Timeline))
		}
	}
	var text bytes.Buffer
	if err := page.Execute(&text, map[string]any{
		"Report": r, "Names": audit.PromiseNames, "Plots": plots, "Width": plotWidth, "Height": plotHeight,
	}); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o666)
}

func (r *Report) plotSwitches() *plot {
	p, byRegion := &plot{Title: "Switch wait beyond the floor, ms"}, map[string]*series{}
	var slowest series
	var misses int64
	for _, change := range r.Clients.Switches {
		var worst *float64
		for _, region := range change.Regions {
			misses += region.Misses
			if region.Excess.P50 == nil || region.Excess.Max == nil {
				continue
			}
			if byRegion[region.Region] == nil {
				byRegion[region.Region] = p.add(region.Region, true)
			}
			byRegion[region.Region].point(change.At, max(0, *region.Excess.P50))
			if worst == nil || *region.Excess.Max > *worst {
				worst = region.Excess.Max
			}
		}
		if worst != nil {
			slowest.point(change.At, max(0, *worst))
		}
	}
	if slowest.points != nil {
		p.add("slowest attendee", true).points = slowest.points
	}
	p.Note = fmt.Sprintf("Each region's median at each switch, calm or not, of attendees with a roomy last mile. "+
		"%d samples never played the layer that they asked for, and have no dot.", misses)
	return p
}

func (r *Report) plotTrunks() *plot {
	p := &plot{Title: "Trunk load, Mbps", Note: "All that was offered to each way in one second."}
	order := make([]int, len(r.Ways))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(r.Ways[b].Bytes, r.Ways[a].Bytes) })
	if len(order) > waysPlotted {
		p.Note += fmt.Sprintf(" These are the busiest %d of %d.", waysPlotted, len(order))
	}
	for _, way := range order[:min(len(order), waysPlotted)] {
		line := p.add(r.Ways[way].From+" → "+r.Ways[way].To, false)
		for _, load := range r.TrunkLoad {
			line.point(load.Seconds, load.Mbps[way])
		}
	}
	return p
}

func (r *Report) plotFreezes() *plot {
	p := &plot{Title: "Frozen streams", Note: "The mean number in each second, over all attendees."}
	line := p.add("frozen", false)
	for second := 0; float64(second) < r.Seconds; second++ {
		var frozen float64
		if second < len(r.FrozenStreams) {
			frozen = r.FrozenStreams[second]
		}
		line.point(float64(second), frozen)
		line.point(min(float64(second+1), r.Seconds), frozen)
	}
	return p
}
