package runner

import (
	"trunkline/internal/lab/report"
	"trunkline/internal/sys/mono"
)

// trunkLoad is each way's rate in the second up to an instant.
type trunkLoad struct {
	at   mono.Time
	mbps []float64
}

func (w *linkWatch) load() trunkLoad {
	progress := w.progress.Load()
	load := trunkLoad{at: progress.until}
	for _, way := range progress.ways {
		load.mbps = append(load.mbps, way.Mbps)
	}
	return load
}

func (r *run) trunkSeries(start mono.Time) (series []report.Load) {
	for _, load := range r.loads {
		if start != 0 && load.at >= start {
			series = append(series, report.Load{Seconds: secondsBetween(start, load.at), Mbps: load.mbps})
		}
	}
	return series
}
