package reporter

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"trunkline/internal/lab/receiver"
	"trunkline/protocol"
)

var randomRuns = flag.Int("runs", 6, "how many runs of random long faults")

// Cuts here outlast unreachedFor, so a source may be ended and begun again. But none may be missed, and all must end.
func TestEverySourceIsReportedThroughRandomLongFaults(t *testing.T) {
	t.Parallel()
	for run := range *randomRuns {
		inWorldOf(t, 2, 3, func(t *testing.T, w *world) {
			relays, held := w.layout.Relays(), map[receiver.Subject]bool{}
			some := func() string { return relays[w.random.IntN(len(relays))].Name }
			for _, h := range relays {
				w.hosts[h.ID].skew = time.Duration(run%3*w.random.IntN(20_000)) * time.Millisecond
			}
			for step := range protocol.SourceID(150) {
				room := fmt.Sprint("room", w.random.IntN(4))
				w.after(time.Duration(100+w.random.IntN(4000))*time.Millisecond, func() {
					switch draw := w.random.IntN(40); {
					case draw < 2:
						w.apart = []string{some(), some(), some()}[:w.random.IntN(4)]
					case draw < 4:
						w.powerCut(w.host(some()).Relay)
					case draw < 5:
						w.refusing = !w.refusing
					case draw < 10 && w.homes[room] != "":
						w.homes[room] = some()
					case draw < 25:
						delete(w.homes, room)
					default:
						w.meet(room, some(), 1+step)()
						held[receiver.Subject{Meeting: room, Source: 1 + step}] = true
					}
				})
			}
			w.after(time.Second, func() { clear(w.homes); w.apart, w.refusing = nil, false })
			w.run(2 * time.Minute)
			for subject := range held {
				if w.receiver.Runs[subject] == nil || w.receiver.Running(subject) != nil || w.receiver.Running(receiver.Subject{Meeting: subject.Meeting}) != nil {
					t.Errorf("run %d: %v has the runs %v", run, subject, w.receiver.Runs[subject])
				}
			}
			for _, h := range w.hosts {
				if !h.node.outbox.empty() || h.node.Streams.Size() > 0 {
					t.Errorf("run %d: %s still has %d bytes of facts, and the meetings %v", run, h.Name, h.node.Streams.Size(), h.node.outbox.Table.Spans)
				}
			}
			for i, breach := range w.receiver.Breaches {
				w.receiver.Breaches[i] = fmt.Sprint("run ", run, ": ", breach)
			}
		})
	}
}
