package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// region is some relays whose clients all do as they are asked.
type region struct {
	now    mono.Time
	boards []*Board
	states []State
	silent []bool
	moves  int
}

func newRegion(attendees ...int) *region {
	r := &region{now: mono.Time(time.Hour), silent: make([]bool, len(attendees))}
	var relays []cluster.Relay
	for i := range attendees {
		relays = append(relays, cluster.Relay{ID: cluster.RelayID(i), Name: strconv.Itoa(i)})
	}
	for i, count := range attendees {
		b := New(Config{Random: rand.New(rand.NewPCG(uint64(i), 0)), Send: func(to cluster.RelayID, payload []byte) {
			r.boards[to].Receive(r.now, cluster.RelayID(i), payload)
		}})
		others := slices.Delete(slices.Clone(relays), i, i+1)
		b.SetNeighbours(others, len(others))
		r.boards, r.states = append(r.boards, b), append(r.states, State{Attendees: count, Fit: true, Serving: true, Spare: 5000})
	}
	return r
}

func (r *region) place(from int) {
	if to, err := strconv.Atoi(r.boards[from].Place(r.now, r.states[from])); err == nil {
		r.states[from].Attendees--
		r.states[to].Attendees++
		r.moves++
	}
}

func (r *region) run(span time.Duration) {
	for end := r.now.Add(span); r.now < end; r.now = r.now.Add(Interval) {
		for i, b := range r.boards {
			if r.silent[i] {
				continue
			}
			for range b.Poll(r.now, r.states[i]) {
				r.place(i)
			}
		}
	}
}

func (r *region) counts() (counts []int) {
	for _, s := range r.states {
		counts = append(counts, s.Attendees)
	}
	return counts
}

func TestARushBetweenTwoReportsIsSpread(t *testing.T) {
	for _, doors := range []int{1, 3} {
		r := newRegion(0, 0, 0, 0, 0, 0)
		r.run(3 * time.Second)
		for n := range 1200 {
			r.states[n%doors].Attendees++
			r.place(n % doors)
		}
		if limit := map[int]int{1: 220, 3: 400}[doors]; slices.Max(r.counts()) > limit {
			t.Errorf("through %d doors: %v", doors, r.counts())
		}
		if r.run(15 * time.Second); slices.Max(r.counts()) > 220 {
			t.Errorf("through %d doors, later: %v", doors, r.counts())
		}
	}
}

func TestAnEmptyRelayFillsAndThenNobodyMoves(t *testing.T) {
	r := newRegion(0, 360, 360, 360, 360, 360)
	r.run(10 * time.Second)
	moves := r.moves
	if r.run(time.Minute); slices.Max(r.counts()) > 320 || r.moves != moves || moves != r.states[0].Attendees {
		t.Errorf("%v after %d moves, of which %d were late", r.counts(), r.moves, r.moves-moves)
	}
}

func TestNobodyMovesInVain(t *testing.T) {
	for name, prepare := range map[string]func(*region){
		"a small meeting":     func(r *region) { r.states[0].Attendees = fewClients },
		"a small difference":  func(r *region) { r.states[1].Attendees = 285 },
		"a busy neighbour":    func(r *region) { r.states[1].Busy = true },
		"an unfit neighbour":  func(r *region) { r.states[1].Fit = false },
		"both are overloaded": func(r *region) { r.states[0].Overloaded, r.states[1].Overloaded = true, true },
		"a neighbour that has died": func(r *region) {
			r.states[0].Attendees = 0
			r.run(5 * time.Second)
			r.silent[1] = true
			r.run(lifetime)
			r.states[0].Attendees = 300
		},
	} {
		r := newRegion(300, 0)
		prepare(r)
		if r.run(time.Minute); r.moves > 0 {
			t.Errorf("%s: %d moves", name, r.moves)
		}
	}
}

func TestARelayThatIsShortOfCPUHandsAttendeesOnAndIsNotRefilledAtOnce(t *testing.T) {
	r := newRegion(300, 300)
	r.run(5 * time.Second)
	r.states[0].Overloaded = true
	if r.run(lastingShortage - Interval); r.moves > 0 {
		t.Errorf("%d moves for a hiccup", r.moves)
	}
	r.run(5 * time.Second)
	r.states[0].Overloaded = false
	left := r.states[0].Attendees
	if r.run(10 * time.Second); left > 250 || r.states[0].Attendees != left {
		t.Errorf("it had %d when its CPU was enough, and then %d", left, r.states[0].Attendees)
	}
	if r.run(time.Minute); r.states[0].Attendees < 280 {
		t.Errorf("a minute later: %v", r.counts())
	}
}

func TestARegionThatIsShortOfCPUDoesNotRushItsLastRelay(t *testing.T) {
	for short, moves := range map[int]bool{1: true, 3: true, 4: false} {
		r := newRegion(10, 10, 10, 10, 10)
		r.run(5 * time.Second)
		for i := range short {
			r.states[i].Overloaded = true
		}
		if r.run(10 * time.Second); r.moves > 0 != moves {
			t.Errorf("%d of 5 relays are short, and %d attendees moved", short, r.moves)
		}
	}
}

func TestSharesLevelTheNeighboursAsFarAsTheyHaveRoom(t *testing.T) {
	const plenty, away = 5000, -9
	for _, c := range []struct {
		attendees, spare [3]int
		want             protocol.Shares
	}{
		{[3]int{200, 200, 200}, [3]int{plenty, plenty, away}, protocol.Shares{"1": 50, "2": 50}},
		{[3]int{20, 120, 400}, [3]int{plenty, plenty, plenty}, protocol.Shares{"1": 51, "2": 49, "3": 0}}, // the rush is bounded
		{[3]int{200, 200, 200}, [3]int{20, plenty, plenty}, protocol.Shares{"1": 10, "2": 45, "3": 45}},
		{[3]int{200, 200, 200}, [3]int{60, -30, away}, protocol.Shares{"1": 30, "2": 0}},
		{[3]int{200, 200, 200}, [3]int{away, away, away}, nil},
	} {
		r := newRegion(200, c.attendees[0], c.attendees[1], c.attendees[2])
		for i, spare := range c.spare {
			r.boards[i+1].Poll(r.now, State{Attendees: c.attendees[i], Serving: spare != away, Spare: spare})
		}
		if r.boards[0].ReviseShares(r.now, 200); !maps.Equal(r.boards[0].Shares(), c.want) {
			t.Errorf("%v with room for %v: %v, want %v", c.attendees, c.spare, r.boards[0].Shares(), c.want)
		}
	}
}

func TestSharesAreRestatedOnlyWhenTheyShift(t *testing.T) {
	r := newRegion(200, 200, 200)
	restated := func(change func()) (times int) {
		for range 40 {
			change()
			if r.run(Interval); r.boards[0].ReviseShares(r.now, 200) {
				times++
			}
		}
		return times
	}
	calm := restated(func() { r.states[1].Attendees ^= 7 })
	lost := restated(func() { r.silent[1] = true })
	if calm != 1 || lost != 1 || r.boards[0].Shares()["2"] != protocol.AllShares {
		t.Errorf("stated %d times in calm and %d after a loss, as %v", calm, lost, r.boards[0].Shares())
	}
}

// Each second in which somebody moves costs the whole meeting a keyframe.
func TestARestartedRelayFillsInOneShortRound(t *testing.T) {
	r := newRegion(0, 80, 80)
	r.run(4 * time.Second)
	moves := r.moves
	for range 3 {
		r.states[0].Attendees--
		r.run(10 * time.Second)
	}
	if slices.Max(r.counts()) > 58 || r.moves != moves {
		t.Errorf("%v after %d moves, of which %d were late", r.counts(), r.moves, r.moves-moves)
	}
}
