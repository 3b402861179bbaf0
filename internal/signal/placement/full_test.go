package placement

import (
	"testing"
	"time"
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
