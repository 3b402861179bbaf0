package runner

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/report"
	"trunkline/internal/sys/mono"
)

// mostWarnings is how many a record keeps of each relay.
const mostWarnings = 100

// withheld follows the CPU that a hypervisor keeps from this host.
type withheld struct {
	total      time.Duration
	worstCores float64
	worstAt    mono.Time
}

func (w *withheld) add(earlier, now *sample) {
	w.total += now.stolen - earlier.stolen
	if cores := (now.stolen - earlier.stolen).Seconds() / max(now.at.Sub(earlier.at), statusEvery).Seconds(); cores > w.worstCores {
		w.worstCores, w.worstAt = cores, now.at
	}
}

// explain adds what may say why a run went as it did.
func (r *run) explain(record *Record) {
	if w := r.withheld; w.total > 0 {
		record.Withheld = report.Withheld{CoreSeconds: w.total.Seconds(), WorstCores: w.worstCores, WorstAt: record.Timeline.Stamp(w.worstAt)}
	}
	for i := range record.Relays {
		described := &record.Relays[i]
		relay := r.fleet.Relays[slices.IndexFunc(r.fleet.Relays, func(relay *fleet.Relay) bool { return relay.Name == described.Name })]
		for _, warning := range relay.Warnings() {
			at := audit.Now().Add(time.Until(warning.At))
			if at >= record.Timeline.Launch && at <= record.Clients.End && len(described.Warnings) < mostWarnings {
				seconds := secondsBetween(max(record.Timeline.Start, record.Timeline.Launch), at)
				described.Warnings = append(described.Warnings, report.Warning{Seconds: seconds, Text: warning.Text})
			}
		}
	}
}
