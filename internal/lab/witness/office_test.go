package witness

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// inOffice puts both attendees behind one line. Each asks for 1,650 kbps, of which 300 are base layers.
func inOffice(capacity units.Rate, events ...scenario.Event) func(*scenario.Scenario) {
	return func(s *scenario.Scenario) {
		s.Offices = []scenario.Office{{Name: "branch", Family: "branch", Region: 1, Line: netem.Shape{Capacity: capacity}}}
		s.Meetings[0].Attendees, s.Meetings[0].InOffices, s.Events = []int{0, 0}, []int{2}, events
	}
}

func squeeze(at time.Duration, to units.Rate) scenario.Event {
	return scenario.Event{Kind: scenario.SetLine, At: at, Set: scenario.ShapeChange{Capacity: &to}}
}

func TestAnOfficeIsAmongTheOthersUnlessItsLineHasRoomForAll(t *testing.T) {
	for _, test := range []struct {
		edit  func(*scenario.Scenario)
		roomy bool
	}{{inOffice(4125 * units.Kbps), true}, {inOffice(4100 * units.Kbps), false}, {inOffice(0, squeeze(0, 4*units.Mbps)), false}} {
		c := newRig(t, test.edit).cast
		if group := c.Groups[c.Attendees[0].Group]; group.Roomy != test.roomy {
			t.Errorf("behind %+v: %+v", c.Offices[0].Line, group)
		}
	}
}

// Neither attendee breaks the promise alone: one has the higher layers, and the other the overflows.
func TestBaseLastAddsUpAnOffice(t *testing.T) {
	for changed, words := range map[time.Duration][]string{0: {"the line of branch", "overflowed"}, 2 * time.Second: nil} {
		r := newRig(t, inOffice(units.Mbps, squeeze(changed, 2*units.Mbps)))
		r.strike(0)
		high, low := NewLastMile(r.watch(stage), west1), NewLastMile(r.watch(tile), west1)
		for seq := range uint16(500) {
			now := time.Duration(seq) * 10 * ms
			high.Offered(offer(now, stage, seq, uint32(seq)))
			base := offer(now, tile, seq, uint32(seq))
			if seq/5 == 250/5 {
				base.Outcome, base.OnLine = netem.Overflowed, true
			}
			low.Offered(base)
		}
		r.finish(3 * time.Second)
		r.expect(audit.BaseLast, words...)
	}
}

func TestANeighboursHigherLayerWithholdsABaseLayer(t *testing.T) {
	for _, layer := range []protocol.Layer{protocol.High, protocol.Low} {
		r := newRig(t, inOffice(units.Mbps))
		theirs, own := Want{tile.Sender, layer}, Want{stage.Sender, protocol.Low}
		served, starved := r.watch(theirs), r.watch(own, tile)
		r.play(served, 0, 4*time.Second, tile) // so the relay can decode it
		first, second := NewLastMile(served, west1), NewLastMile(starved, west1)
		for seq := range uint16(400) {
			now := time.Duration(seq) * 10 * ms
			first.Offered(offer(now, theirs, seq, uint32(seq)))
			second.Offered(offer(now, own, seq, uint32(seq)))
		}
		r.finish(4 * time.Second)
		if got := r.collector.records.Promises[audit.BaseLast].Violations; got > 0 != (layer == protocol.High) {
			t.Errorf("%d violations while the neighbour is sent %s", got, layer)
		}
	}
}

func TestASharedLineExcusesOnlyWhatDoesNotFit(t *testing.T) {
	for capacity, words := range map[units.Rate][]string{700 * units.Kbps: nil, 750 * units.Kbps: {"never played"}} {
		r := newRig(t, inOffice(capacity))
		low := Want{stage.Sender, protocol.Low}
		whole, short := r.watch(low, tile), r.watch(low, tile)
		short.Notice(at(0), tile.Sender, protocol.LastMileCongested)
		r.play(whole, 0, 10*time.Second, low, tile)
		r.play(short, 0, 10*time.Second, low)
		r.finish(10 * time.Second)
		r.expect(audit.Resume3s, words...)
	}
}
