package placement

import (
	"maps"
	"strconv"
	"testing"

	"trunkline/protocol"
)

func TestAnEmptyNeighbourIsNotDealtAllOfAFullRelaysClients(t *testing.T) {
	for _, contended := range []bool{false, true} {
		r := newRegion(530, 0, 540, 540, 540, 540)
		for i := range r.states {
			r.states[i] = State{Attendees: r.states[i].Attendees, Serving: true, Contended: contended, Spare: 1000}
		}
		r.run(restateEvery)
		r.boards[0].ReviseShares(r.now, 530)
		for i := 1; i < len(r.states); i++ {
			if shares := r.boards[0].Shares(); shares[strconv.Itoa(i)] != protocol.AllShares/5 {
				t.Fatalf("contended: %t, the shares are %v, and not even", contended, shares)
			}
		}
	}
}

func TestASmallRushStillLevelsTheNeighbours(t *testing.T) {
	r := newRegion(100, 10, 60, 200)
	for i := range r.states {
		r.states[i] = State{Attendees: r.states[i].Attendees, Serving: true, Spare: 1000}
	}
	r.run(restateEvery)
	r.boards[0].ReviseShares(r.now, 100)
	if got, want := r.boards[0].Shares(), (protocol.Shares{"1": 75, "2": 25, "3": 0}); !maps.Equal(got, want) {
		t.Errorf("%v, want %v", got, want)
	}
}
