package linkaudit

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// BenchmarkGlobal has 30 sources' base layers reach each of 318 relays, whose regions are in a row.
func BenchmarkGlobal(b *testing.B) {
	s, err := scenario.Load("../../../scenarios/global-bad-day.yaml")
	if err != nil {
		b.Fatal(err)
	}
	s.Trunks = nil
	for region := range len(s.Regions) - 1 {
		s.Trunks = append(s.Trunks, scenario.Trunk{Between: [2]int{region, region + 1}})
	}
	a, relays := New(s, launch), s.Relays()
	timeline := audit.Timeline{Launch: launch}
	for i, event := range s.Events {
		timeline.Events = append(timeline.Events, audit.Event{Index: i, Kind: event.Kind, Relay: "af-south-2", Start: 1, End: 2})
	}
	a.SetTimeline(timeline)
	var route []Crossing
	for to := 1; to < len(relays); to++ {
		region := min(relays[to].Region, relays[to-1].Region)
		route = append(route, Crossing{From: uint16(slices.IndexFunc(relays, func(r scenario.Relay) bool { return r.Region == region })), To: uint16(to), Class: Media, Bytes: 1200})
	}
	const sources, together = 30, 4
	now, crossings := launch, 0
	for frame := uint32(0); b.Loop(); frame++ {
		var facts Facts
		for id := range protocol.SourceID(sources) {
			facts.Frames = append(facts.Frames, SentFrame{At: now, Source: media.SourceKey{ID: id}, Timestamp: frame, FirstSeq: uint16(frame), Packets: 1})
			for relay := 0; frame == 0 && relay < len(relays); relay++ {
				facts.Asks = append(facts.Asks, Ask{At: now, Source: media.SourceKey{ID: id}, Relay: relay, Change: 1})
			}
		}
		a.Learn(facts)
		for some := range slices.Chunk(route, together) {
			for _, sent := range facts.Frames {
				for _, c := range some {
					now, crossings = now.Add(2*time.Microsecond), crossings+1
					c.At, c.Arrives, c.Header = now, now, media.Header{Source: sent.Source, Seq: media.Seq(frame), Timestamp: frame, First: true, Last: true}
					a.Observe(&c)
				}
			}
		}
	}
	if figures := a.Finish(now); figures.UnmatchedPackets > 0 || *figures.UnneededShare > 0 {
		b.Errorf("%d packets matched no frame, and %v were unneeded", figures.UnmatchedPackets, *figures.UnneededShare)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(crossings), "ns/crossing")
}
