package ledger

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first long run")
	seedCount = flag.Uint64("seeds", 18, "how many long runs")
)

// seasons is a cluster through long outages, reloads and wrong clocks, with calm between them.
type seasons struct {
	*world
	acknowledged []Question
}

// rightClock leaves room for a clock to be behind.
const rightClock = 1000 * oneDay

func (s *seasons) inFile() []*relay {
	return slices.DeleteFunc(slices.Clone(s.relays), func(r *relay) bool {
		_, found := s.layout.Find(r.ID)
		return !found
	})
}

func (s *seasons) any(relays []*relay) *relay { return relays[s.random.IntN(len(relays))] }

// admits reports whether a relay would let the removed person in, once it has had a while to find out.
func (s *seasons) admits(r *relay, q Question) (admits, knows bool) {
	knows = s.until(quorumWait, func() bool { return r.node.Current() && r.node.Knows(s.now, q.Meeting) }) >= 0
	return knows && !r.node.Lookup(q).Yes, knows
}

const quorumWait = 3 * time.Second

func (s *seasons) remove(by *relay) {
	q := Question{fmt.Sprint("meeting-", s.random.Uint32()), "ada", Removed}
	if _, knows := s.admits(by, q); knows && s.rule(by, q, true) == nil {
		s.acknowledged = append(s.acknowledged, q)
	}
}

// outage stops some relays for up to days, while the rest make a ruling. One may lose its disk. None may admit anybody wrongly afterwards.
func (s *seasons) outage() {
	var down, up []*relay
	region := s.random.IntN(2 * len(s.layout.Regions))
	for _, r := range s.inFile() {
		if r.Region == region || region >= len(s.layout.Regions) && s.random.IntN(3) == 0 {
			down, r.node = append(down, r), nil
		} else {
			up = append(up, r)
		}
	}
	if len(up) > 0 {
		s.remove(s.any(up))
	}
	s.now = s.now.Add([]time.Duration{2 * time.Minute, 3 * time.Hour, 96 * time.Hour}[s.random.IntN(3)])
	s.wait(time.Second)
	if len(down) == 0 {
		return
	}
	s.any(down).disk = nil
	for _, r := range down {
		s.start(r)
	}
	s.check(s.any(down), s.acknowledged[len(s.acknowledged)-1])
}

// wrongClocks sets some or all clocks far off for a while, over a restart.
func (s *seasons) wrongClocks() {
	relays, off := s.inFile(), []Date{0, rightClock - 2*oneDay, rightClock + 365*oneDay}[s.random.IntN(3)]
	all := s.random.IntN(2) == 0
	wrong := []*relay{s.any(relays)}
	if all {
		wrong = relays
	}
	for _, r := range wrong {
		r.clockAhead = off
		s.start(r)
	}
	s.wait(10 * time.Second)
	if !all {
		s.remove(wrong[0])
		s.check(wrong[0], s.acknowledged[0])
	}
	for _, r := range wrong {
		if r.clockAhead = rightClock; s.random.IntN(2) == 0 {
			s.start(r)
		}
	}
	s.wait(10 * time.Second)
}

// change takes a relay out of the file, or puts it back with an empty disk.
func (s *seasons) change() {
	r, layout := s.any(s.relays), *s.layout
	layout.Regions = slices.Clone(layout.Regions)
	region := &layout.Regions[r.Region]
	_, leaves := layout.Find(r.ID)
	switch {
	case !leaves:
		region.Relays = append(slices.Clip(region.Relays), r.Relay)
	case len(region.Relays) == 1 || len(s.inFile()) <= 3:
		return
	default:
		region.Relays = slices.DeleteFunc(slices.Clone(region.Relays), func(other cluster.Relay) bool { return other.ID == r.ID })
	}
	s.layout, r.node, r.disk = &layout, nil, nil
	for _, other := range s.relays {
		if other.node != nil {
			other.node.Reload(s.layout)
		}
	}
	if !leaves {
		s.start(r)
	}
	s.check(s.any(s.inFile()), s.acknowledged[0])
}

func (s *seasons) check(r *relay, q Question) {
	s.t.Helper()
	if admits, knows := s.admits(r, q); admits || !knows {
		s.t.Fatalf("%s knows the meeting: %v, and admits the removed: %v", r.Name, knows, admits)
	}
}

func TestRulingsThroughLongOutagesReloadsAndWrongClocks(t *testing.T) {
	shapes := [][2]int{{1, 3}, {1, 7}, {2, 3}, {3, 1}, {3, 2}, {2, 7}}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := shapes[seed%uint64(len(shapes))]
			s := &seasons{world: newWorld(t, seed, shape[0], shape[1])}
			for _, r := range s.relays {
				r.clockAhead = rightClock
			}
			s.wait(5 * time.Second)
			if s.remove(s.relays[0]); len(s.acknowledged) == 0 {
				t.Fatal("a calm cluster acknowledges nothing")
			}
			for range 8 {
				[]func(){s.outage, s.wrongClocks, s.change}[s.random.IntN(3)]()
				s.wait(5 * time.Second)
				for _, q := range s.acknowledged {
					s.check(s.any(s.inFile()), q)
				}
			}
		})
	}
}
