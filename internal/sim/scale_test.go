package sim_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/scenario"
)

// BenchmarkScale reports, in virtual time, how a cluster of each size starts, what its control
// traffic is, and how long pictures freeze when its busiest gateway crashes.
func BenchmarkScale(b *testing.B) {
	for _, relays := range []int{48, 100, 200, 400} {
		b.Run(fmt.Sprint(relays), func(b *testing.B) {
			s := invented(b, 1, invent.Size{Relays: relays})
			s.Duration = 10 * time.Second
			s.Events = []scenario.Event{{Kind: scenario.Crash, Victim: scenario.BusiestTransit, At: 3 * time.Second, Lasts: 4 * time.Second, Disk: scenario.KeptDisk}}
			for b.Loop() {
				result := run(s)
				if failure := result.Failure(); failure != "" {
					b.Error(failure)
				}
				kbps := func(bytes int64, among int) float64 {
					return float64(bytes) * 8 / 1000 / s.Duration.Seconds() / float64(among)
				}
				b.ReportMetric(float64(len(s.Regions)), "regions")
				b.ReportMetric(audit.Millis(result.ColdStart), "start-ms")
				b.ReportMetric(float64(result.ColdControl.Local+result.ColdControl.Trunks)/1000/float64(relays), "start-kB/relay")
				b.ReportMetric(kbps(result.Control.Local, relays), "local-kbps/relay")
				b.ReportMetric(kbps(result.Control.Trunks, len(s.Trunks)), "kbps/trunk")
				b.ReportMetric(result.Links.ControlKbpsMax, "worst-kbps/trunk")
				if frozen := result.Clients.ResumeSurviving; frozen.Max != nil {
					b.ReportMetric(*frozen.P50, "resume-p50-ms")
					b.ReportMetric(*frozen.Max, "resume-max-ms")
				}
			}
		})
	}
}
