package sharedlink

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
)

// queuing is a relay's usage while half of its viewers' bursts wait, on a line of 40 Mbps that is a third full.
func queuing(g Grant) Usage {
	u := Usage{Key: office, Viewers: 2, Delivered: 4 * units.Mbps, Demand: Ladder{2 * baseRate}, Cuts: g.Cuts, Signs: Signs{Heard: 2, Bursts: 20, Waited: 10}}
	if !g.State.Budgeted() {
		u.Queuing, u.Rising = u.Viewers, true
	}
	var pairs Pairs
	for range 2 * leastPairs {
		pairs.Note(1250, 250*time.Microsecond)
	}
	u.AddViewersPairs(pairs)
	return u
}

func TestOnlyQueuesThatTheViewersCauseRationALine(t *testing.T) {
	for name, c := range map[string]struct {
		end    bool // when the line is rationed
		change func(*Usage)
		want   State
	}{
		"one line":                           {true, func(*Usage) {}, Shared},
		"queues of others' traffic":          {false, func(*Usage) {}, Open},
		"more is delivered than it can take": {true, func(u *Usage) { u.Delivered = 60 * units.Mbps }, Open},
		"one viewer's line is far wider":     {true, func(u *Usage) { u.Widest = units.Gbps }, Open},
	} {
		r := newRegion(2, 0)
		for range 3 * time.Second / Tick {
			r.now = r.now.Add(Tick)
			for i, table := range r.tables {
				u := queuing(r.grants[i])
				if c.end && r.grants[i].State.Budgeted() {
					u.Signs.Waited = 0
				}
				if i == relays-1 {
					c.change(&u)
				}
				r.grants[i] = table.Exchange(r.now, 0, []Usage{u})[0]
			}
		}
		if got := r.tables[1].lines[0]; got.state != c.want || c.want == Shared && got.capacity != 40*units.Mbps {
			t.Errorf("%s: the state is %d, and the capacity %v", name, got.state, got.capacity)
		}
	}
}

func TestViewersBrieflyLeaveRoomForAnOfficeRelay(t *testing.T) {
	r := newRegion(30, 50*units.Mbps)
	r.run(5 * time.Second)
	share := func() float64 { return r.grants[1].stretch / r.grants[2].stretch }
	r.tables[1].Yield(r.now, office)
	if r.run(time.Second); share() != 0.5 {
		t.Errorf("they keep %.2f of their pace", share())
	}
	if r.run(time.Second); share() != 1 {
		t.Errorf("they get %.2f of it back", share())
	}
}
