package webhook

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/inspect"
	"trunkline/protocol"
)

// BenchmarkBook is the reporter's work on its book in a second in which one of 5,000 meetings has changed.
func BenchmarkBook(b *testing.B) {
	var meetings []*admin.Meeting
	for i := range 5000 {
		m := &admin.Meeting{Name: fmt.Sprintf("%08x-0000-4000-8000-000000000000", i)}
		for camera := range 3 {
			m.Sources = append(m.Sources, inspect.Source{ID: protocol.SourceID(3*i + camera), Kind: protocol.Camera, Participant: fmt.Sprint("user-", 3*i+camera)})
		}
		meetings = append(meetings, m)
	}
	kept := &book{Meetings: map[string]*meeting{}}
	kept.observe(time.Now(), meetings, nil)
	kept.Queue = nil
	for b.Loop() {
		kept.observe(time.Now(), meetings, nil)
		for range deputies {
			text, _ := json.Marshal(kept)
			b.ReportMetric(float64(len(text))/1e6, "MB/copy")
		}
	}
}
