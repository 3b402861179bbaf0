package moderation

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAStopIsDatedByItsCommit(t *testing.T) {
	t.Parallel()
	for _, kind := range []protocol.Type{protocol.StopRecording, protocol.EndMeeting} {
		for _, delay := range []time.Duration{0, 10 * time.Second} {
			w := newWorld(t, 1, 1, 1, 1).begin()
			leader := w.leader()
			leader.must(on(protocol.StartRecording, ""))
			info, asked := leader.store.Recording("m").Info, leader.store.Date()
			due := w.now.Add(delay)
			w.lose = func(from, _ *relay, _ []byte) bool { return from != leader && w.now < due }
			leader.call(on(kind, ""))
			w.runUntil(time.Minute, func() bool { return leader.store.Recording("m").ID == "" })
			inForce := leader.store.Date()
			w.run(10 * time.Second)
			for _, r := range w.relays {
				stops := r.store.Stops(info)
				if len(stops) != 1 || !r.store.StopIsLogged("m") || inForce.Sub(asked) < delay || inForce.Sub(time.UnixMilli(int64(stops[0].Date))).Abs() > time.Second/2 {
					t.Errorf("%s was asked at %d and in force at %d, and %s has %+v", kind, asked.UnixMilli(), inForce.UnixMilli(), r.Name, stops)
				}
			}
		}
	}
}
