package witness

import (
	"testing"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

func TestAChangeHasTenSecondsFromItsAskingOrAFault(t *testing.T) {
	for name, test := range map[string]struct {
		crash, acked time.Duration // it is asked for at 2 s; zero is never
		refused      int64
	}{
		"in time": {0, 11 * time.Second, 0}, "late": {0, 13 * time.Second, 1}, "never": {0, 0, 1},
		"in time after a crash": {5 * time.Second, 14 * time.Second, 0}, "late after a crash": {5 * time.Second, 16 * time.Second, 1},
		"overdue before a crash": {13 * time.Second, 14 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, events(scenario.Event{Kind: scenario.Crash, At: test.crash, Victim: "west-1"}))
			s := joined(r)
			s.Changed(at(2*time.Second), 5)
			if test.crash != 0 {
				r.strike(0)
			}
			if test.acked != 0 {
				exchange(s, test.acked, &Call{Relay: west2}, protocol.Message{Type: protocol.SetView, View: view(6)}, ack)
			}
			s.Changed(at(19*time.Second), 7) // not yet due
			s.Close(at(20 * time.Second))
			if got := r.finish(20 * time.Second).ChangesRefused; got != test.refused {
				t.Errorf("%d changes refused, want %d", got, test.refused)
			}
		})
	}
}

func TestDialsAreOfTheWorstTenSeconds(t *testing.T) {
	r := newRig(t, nil)
	r.collector.records.Counts.Attendees = 2
	busy, calm := NewAttendeeSession(r.collector, &r.cast.Attendees[0]), NewAttendeeSession(r.collector, &r.cast.Attendees[1])
	for _, second := range []int{0, 8, 11, 12, 17} {
		busy.Dialled(at(time.Duration(second) * time.Second))
	}
	calm.Dialled(at(9 * time.Second))
	if f := r.finish(20 * time.Second); f.DialsPerAttendee != 2.5 || f.DialsOfOne != 4 {
		t.Errorf("got %+v", f.OutageFigures)
	}
}

func TestMediaToAnotherRegionIsCounted(t *testing.T) {
	r := newRig(t, nil)
	home, away := r.watch(stage), r.watch(stage)
	away.Home(at(0), east1)
	for relay, v := range map[int]*Viewer{west1: home, east1: away} {
		m := NewLastMile(v, relay)
		for seq := range uint16(150) { // 100 in the first second
			sent := offer(time.Duration(seq)*10*ms, stage, seq, uint32(seq))
			sent.Bytes = 1250
			m.Offered(sent)
		}
	}
	f := r.finish(2 * time.Second)
	r.near("abroad_mbps_max", &f.AbroadMbps, 1)
	r.near("abroad_end_share", f.AbroadEndShare, 0.5)
}
