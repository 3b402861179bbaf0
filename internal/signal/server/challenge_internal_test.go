package server

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestAClaimIsNotDatedBeforeTheOneAheadOfIt(t *testing.T) { claimTwice(t, 300*time.Millisecond) }

func TestAClaimIsDatedAfterTheOneAheadOfItThoughItsPongIsSlow(t *testing.T) {
	known.Bug(t, "bug-second-claim-loses-to-the-first", "apart", func(t *testing.T) { claimTwice(t, 550*time.Millisecond) })
}

// claimTwice reads two claims together. The first one's pong takes 300 ms, and the second's so much more.
func claimTwice(t *testing.T, roundTrip time.Duration) {
	read := mono.Now()
	var held []heldInput
	for range 2 {
		held = append(held, heldInput{signalling.Input{Message: &protocol.Message{Type: protocol.TakeFloor}}, read})
	}
	pong := read.Add(300 * time.Millisecond)
	first, second := dateFirst(pong, held), dateFirst(pong.Add(roundTrip), held[1:])
	if ago := time.Duration(second.Message.AgoMs) * time.Millisecond; first.Message.AgoMs != 0 || ago >= roundTrip {
		t.Errorf("they are %d and %d ms old, %v apart", first.Message.AgoMs, second.Message.AgoMs, roundTrip)
	}
}
