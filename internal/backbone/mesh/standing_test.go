package mesh

import (
	"testing"
	"time"
)

func TestARelayThatIsRegainingRegionsKeepsItsClientsAWhile(t *testing.T) {
	m := stopped(0, 0, 0, false)
	cut := m.awake.Add(time.Minute)
	m.minority, m.grewAt = cut, cut.Add(strandedAfter)
	if m.Stranded(m.grewAt.Add(strandedAfter / 2)) {
		t.Error("it is stranded just after it has regained a region")
	}
	if !m.Stranded(m.grewAt.Add(strandedAfter)) {
		t.Error("it is not stranded once no more come")
	}
	m.grewAt = cut.Add(strandedBy)
	if !m.Stranded(m.grewAt) {
		t.Error("regions that come and go put it off for ever")
	}
}
