package linkaudit

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

func TestOnlyALossThatACrashLeftBeyondRepairIsNotDecodable(t *testing.T) {
	ms := func(n int) mono.Time { return mono.Time(time.Duration(n) * time.Millisecond) }
	row := func(first uint16, count uint8) Crossing {
		return Crossing{Class: Parity, LinkSeq: first, Combined: count}
	}
	lostRow, alsoLost := row(8, 4), Crossing{Class: Media, Outcome: Overflowed, LinkSeq: 11}
	lostRow.Outcome = Lost
	crash := audit.Event{Kind: scenario.Crash, Relay: "near", Start: ms(2100)}
	for name, c := range map[string]struct {
		event   audit.Event
		then    []Crossing
		excused bool
	}{
		"no parity":             {crash, nil, true},
		"its row is lost":       {crash, []Crossing{lostRow}, true},
		"a row of others":       {crash, []Crossing{row(6, 4), row(11, 4)}, true},
		"one row for two":       {crash, []Crossing{alsoLost, row(8, 4)}, true},
		"its row":               {crash, []Crossing{row(8, 4)}, false},
		"two rows for two":      {crash, []Crossing{alsoLost, row(8, 4), row(11, 4)}, false},
		"another relay's crash": {audit.Event{Kind: scenario.Crash, Relay: "other", Start: ms(2100)}, nil, false},
		"a drain":               {audit.Event{Kind: scenario.Drain, Relay: "near", Start: ms(2100)}, nil, false},
		"time for a repair":     {audit.Event{Kind: scenario.Crash, Relay: "near", Start: ms(3000)}, nil, false},
	} {
		a := Auditor{relays: []scenario.Relay{{Name: "near"}}, timeline: audit.Timeline{Events: []audit.Event{c.event}}}
		want := []Decodable{{Span: audit.Span{From: ms(1000), To: ms(5000)}}}
		a.evidence = Evidence{Decodable: slices.Clone(want), Keyframes: []Keyframe{
			{Sent: ms(2000), At: ms(2031)}, {Sent: ms(3970), At: ms(4000)}, {Sent: ms(2970), At: ms(3000)}, // the lost packet is of the first
		}}
		var r repairs
		for _, crossing := range append([]Crossing{{Class: Media, Outcome: Lost, LinkSeq: 10}}, c.then...) {
			crossing.At, crossing.Arrives = ms(2000), ms(2030)
			r.see(&crossing)
		}
		for a.now = ms(2000); a.now < ms(5000); a.now = a.now.Add(sliceLength) {
			a.settleRepairs(&r)
		}
		if c.excused {
			want = []Decodable{{Span: audit.Span{From: ms(1000), To: ms(2030)}}, {Span: audit.Span{From: ms(3000), To: ms(5000)}}}
		}
		if got := a.Evidence().Decodable; !slices.Equal(got, want) {
			t.Errorf("%s: decodable in %v", name, got)
		}
	}
}
