package tunnel

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"trunkline/internal/sys/mono"
)

// spanOf has a message of ten packets, of 1,000 bytes each, take a time. It returns how far apart feedback puts the first and the last.
func spanOf(t *testing.T, a *arrivals, sent mono.Time, takes time.Duration) (span time.Duration) {
	t.Helper()
	for i := range uint16(10) {
		a.packets = append(a.packets, numbered{uint16(sent/mono.Time(10*time.Millisecond)) + i, 1000 * (i + 1)})
	}
	a.unreported = append(a.unreported, message{at: sent, bytes: 10000, packets: 10})
	a.arrive(sent.Add(time.Hour + takes))
	var report rtcp.TransportLayerCC
	if err := report.Unmarshal(a.Append(nil, 0, 0)); err != nil || len(report.RecvDeltas) != 10 {
		t.Fatalf("the feedback has %d packets: %v", len(report.RecvDeltas), err)
	}
	for _, delta := range report.RecvDeltas[1:] {
		span += time.Duration(delta.Delta) * time.Microsecond
	}
	return span
}

func TestPacketsAreSpacedByASlowLineAndNotByOneLateReading(t *testing.T) {
	for name, line := range map[string]struct{ usual, last, span time.Duration }{
		"slow":      {100 * time.Millisecond, 100 * time.Millisecond, 90 * time.Millisecond},
		"read late": {time.Millisecond, 100 * time.Millisecond, time.Millisecond},
	} {
		a, at := &arrivals{unreported: []message{{bytes: 3}}}, mono.Time(time.Second)
		a.arrive(mono.Time(time.Hour))
		spanOf(t, a, at, line.usual)
		if span := spanOf(t, a, at.Add(200*time.Millisecond), line.last); (span - line.span).Abs() > time.Millisecond {
			t.Errorf("%s: the packets are spread over %v, want %v", name, span, line.span)
		}
	}
}
