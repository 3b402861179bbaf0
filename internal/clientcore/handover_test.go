package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestADrainingRelayIsKeptUntilTheNextHasTakenOver(t *testing.T) {
	playing := []protocol.Mark{{Source: 1, Origin: 5, Playing: true}}
	for name, test := range map[string]struct {
		reason          protocol.Reason
		then            func(w *world)
		asks, takes     int
		marks, afterOne int // passed on; connections a second later
	}{
		"it plays on":          {protocol.Draining, func(w *world) { w.relay("a-1").marks = playing }, 1, 1, 1, 2},
		"it has nothing left":  {protocol.Draining, func(*world) {}, 1, 1, 0, 1},
		"it dies first":        {protocol.Draining, func(w *world) { w.crash("a-1") }, 0, 1, 0, 1},
		"it does not answer":   {protocol.Draining, func(w *world) { w.relay("a-1").paused = true }, 1, 1, 0, 1},
		"it is only stranded":  {protocol.Stranded, func(*world) {}, 0, 0, 0, 1},
		"it knows no handover": {protocol.Draining, func(w *world) { w.relay("a-1").refuse = refuseHandOver }, 1, 1, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "a-1 a-2", Config{}, func(w *world) {
				w.wantHome(200*time.Millisecond, "a-1")
				w.tellHome(protocol.Message{Type: protocol.Move, Reason: test.reason})
				for w.home != "" {
					w.run(time.Millisecond)
				}
				test.then(w)
				w.wantHome(time.Second, "a-2")
				joins, asks, takes := w.take(protocol.Join), w.take(protocol.HandOver), w.take(protocol.TakeOver)
				if len(asks) != test.asks || len(takes) != test.takes || joins[1].Overlap != (test.takes > 0) || len(w.conns) != test.afterOne {
					t.Fatalf("%d hand_over, %d take_over, overlap %t, %d connections", len(asks), len(takes), joins[1].Overlap, len(w.conns))
				}
				if len(takes) > 0 && len(takes[0].Marks) != test.marks {
					t.Errorf("passed on %v", takes[0].Marks)
				}
				if w.wantHome(overlapSpan, "a-2"); len(w.conns) != 1 {
					t.Error("the draining relay is never hung up on")
				}
			})
		})
	}
}

var refuseHandOver = map[protocol.Type]protocol.Reason{protocol.HandOver: protocol.BadRequest}

func TestASickRelaysMarksAreAwaitedOnlyBriefly(t *testing.T) {
	simulate(t, "a-1 a-2", Config{TokenAlone: true}, func(w *world) {
		w.wantHome(200*time.Millisecond, "a-1")
		w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Stranded, Company: protocol.Company{Regions: 1}})
		for w.home != "" {
			w.run(time.Millisecond)
		}
		w.relay("a-1").paused = true
		for w.home == "" {
			w.run(time.Millisecond)
		}
		w.run(200 * time.Millisecond)
		if asks, takes := w.take(protocol.HandOver), w.take(protocol.TakeOver); len(asks) != 1 || len(takes) != 1 {
			t.Errorf("%d hand_over and %d take_over, want one of each", len(asks), len(takes))
		}
	})
}
