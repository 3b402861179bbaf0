package main

import (
	"fmt"
	"slices"

	"trunkline/internal/lab/audit"
)

const tableHead = `| Server | Attendees a core | Peak MB | Stage p50 / p99, ms | Tiles p50 / p99, ms | Switch p50 / p99, ms | Packets due | Missing | Wrong | Repeated | NACKs | Feedback |
|---|---|---|---|---|---|---|---|---|---|---|---|
`

// result is one run's figures.
type result struct {
	perCore float64
	peakRSS int64
	due     int // packets that were sent in the window, times the viewers who asked for them
	receipts
}

// receipts is what viewers got of the window's packets.
type receipts struct {
	intact   int // as asked for, and counted once
	wrong    int // damaged, or of another layer
	repeated int
	// stage and tiles are from a frame's capture to the reading of each packet, keyframes apart.
	stage, tiles audit.Distribution
	// switches are from a change of speaker to the end of the first keyframe at high.
	switches audit.Distribution
	nacks    int // packets that the viewers asked for again
	feedback int // transport-wide reports that the viewers sent
}

func (r *receipts) merge(other *receipts) {
	r.intact += other.intact
	r.wrong += other.wrong
	r.repeated += other.repeated
	r.nacks += other.nacks
	r.feedback += other.feedback
	r.stage.Merge(&other.stage)
	r.tiles.Merge(&other.tiles)
	r.switches.Merge(&other.switches)
}

func (r *run) tally(cores float64, peakRSS int64) result {
	total := result{perCore: float64(r.attendees) / cores, peakRSS: peakRSS}
	for _, c := range r.cameras {
		total.due += r.attendees * int(c.layers[layerFor(c.number, 0)].sent.Load())
	}
	for _, v := range r.viewers {
		v.mu.Lock()
		total.merge(&v.receipts)
		for range r.switches - v.switched {
			total.switches.Miss()
		}
		v.mu.Unlock()
	}
	return total
}

// complete reports whether every packet came, with congestion feedback on.
func (r *result) complete() bool {
	return r.due > 0 && r.intact == r.due && r.wrong == 0 && r.feedback > 0
}

func (r *result) row(name string) string {
	return fmt.Sprintf("| %s | %.0f | %d | %s | %s | %s | %d | %d | %d | %d | %d | %d |", name, r.perCore, r.peakRSS/1e6,
		spread(&r.stage), spread(&r.tiles), spread(&r.switches), r.due, r.due-r.intact, r.wrong, r.repeated, r.nacks, r.feedback)
}

func spread(d *audit.Distribution) string {
	quantile := func(share float64) string {
		if value := d.Quantile(share); value != nil {
			return fmt.Sprintf("%.1f", *value)
		}
		return "none"
	}
	return quantile(0.5) + " / " + quantile(0.99)
}

func medianPerCore(results []result) float64 {
	var values []float64
	for _, r := range results {
		values = append(values, r.perCore)
	}
	slices.Sort(values)
	return (values[len(values)/2] + values[(len(values)-1)/2]) / 2
}
