package mesh

import (
	"testing"
	"time"
)

func TestARelayThatWakesFromASecondLongStopSaysSoInThatTurn(t *testing.T) {
	m := stopped(1, time.Second, 0, false)
	if m.turnAfter(15 * time.Millisecond); m.Stranded(m.lastSettle) {
		t.Error("one stop strands it")
	}
	if m.turnAfter(time.Second); !m.Stranded(m.lastSettle) {
		t.Error("it waits for a turn that may be a second away")
	}
}
