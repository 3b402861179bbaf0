package placement

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestARegionIsFullOnlyWhenNoNeighbourHasRoom(t *testing.T) {
	r := newRegion(10, 10, 10)
	r.states[1] = State{Attendees: 10, Serving: true, Busy: true, Overloaded: true}
	r.states[2] = State{Attendees: 10, Serving: true, Fit: true, Busy: true, Spare: 3}
	if r.run(2 * time.Second); r.boards[0].Full(r.now) {
		t.Error("it is full, though a busy neighbour would take a newcomer")
	}
	r.states[2] = r.states[1]
	if r.run(2 * time.Second); !r.boards[0].Full(r.now) {
		t.Error("it is not full, though every neighbour is overloaded")
	}
}

func TestTheDisplacedStayInARegionThatIsShortOfCPUAsAWhole(t *testing.T) {
	r, short := newRegion(200, 200, 200), State{Attendees: 200, Serving: true, Busy: true, Overloaded: true}
	r.states[1], r.states[2] = short, short
	for _, want := range []int{0, protocol.AllShares / 2} {
		r.run(restateEvery)
		if r.boards[0].ReviseShares(r.now, 200); r.boards[0].Shares()["1"] != want {
			t.Errorf("overloaded: %t, its shares are %v", r.states[0].Overloaded, r.boards[0].Shares())
		}
		r.states[0] = short
	}
}

func TestAContendedRelayMovesNobodyForBalance(t *testing.T) {
	r := newRegion(200, 0)
	r.states[0].Contended = true
	if r.run(5 * time.Second); r.moves > 0 {
		t.Errorf("%d moves", r.moves)
	}
	r.states[0].Overloaded = true
	if r.run(5 * time.Second); r.moves == 0 || r.moves > 20 {
		t.Errorf("%d moves once it is overloaded too", r.moves)
	}
	r.states[0].Contended, r.states[0].Overloaded = false, false
	if r.run(10 * time.Second); r.moves < 80 {
		t.Errorf("%d moves once it has room", r.moves)
	}
}
