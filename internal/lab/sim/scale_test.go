package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
)

// BenchmarkScale reports, in virtual time, how a cluster starts, what its relays send each other, and
// how long pictures freeze when its busiest gateway crashes. It varies one thing at a time: the
// number of regions, their size, and the audience.
func BenchmarkScale(b *testing.B) {
	for _, size := range []struct{ file, perRegion, attendeesEach int }{
		{48, 24, 2}, {100, 25, 2}, {200, 25, 2}, {400, 25, 2},
		{400, 3, 2}, {400, 6, 2}, {400, 12, 2},
		{48, 24, 8}, {48, 24, 32},
	} {
		s, err := scenario.Load(fmt.Sprintf("../../../scenarios/scale/%d.yaml", size.file))
		if err != nil {
			b.Fatal(err)
		}
		for region := range s.Regions {
			s.Regions[region].Relays, s.Meetings[0].Attendees[region] = size.perRegion, size.perRegion*size.attendeesEach
		}
		b.Run(fmt.Sprintf("%dx%dx%d", len(s.Regions), size.perRegion, size.attendeesEach), func(b *testing.B) {
			for b.Loop() {
				measureScale(b, s)
			}
		})
	}
}

func measureScale(b *testing.B, s *scenario.Scenario) {
	result := run(s)
	if failure := result.Failure(); failure != "" {
		b.Error(failure)
	}
	relays, traffic := len(s.Relays()), result.Traffic
	kbps := func(bytes int64, among int) float64 {
		return float64(bytes) * 8 / 1000 / s.Duration.Seconds() / float64(among)
	}
	var fanOut int64
	for _, second := range traffic.FanOut {
		fanOut = max(fanOut, slices.Max(second))
	}
	b.ReportMetric(audit.Millis(result.ColdStart), "start-ms")
	b.ReportMetric(float64(traffic.Cold)/1000/float64(relays), "start-kB/relay")
	b.ReportMetric(kbps(traffic.Local, relays), "local-kbps/relay")
	b.ReportMetric(kbps(traffic.Sessions, relays), "session-kbps/relay")
	b.ReportMetric(kbps(traffic.Trunks, len(s.Trunks)), "kbps/trunk")
	b.ReportMetric(result.Links.ControlKbpsMax, "worst-kbps/trunk")
	b.ReportMetric(float64(fanOut)*8/1e6, "fan-out-Mbps")
	if frozen := result.Clients.ResumeSurviving; frozen.Max != nil {
		b.ReportMetric(*frozen.P50, "resume-p50-ms")
		b.ReportMetric(*frozen.Max, "resume-max-ms")
	}
}
