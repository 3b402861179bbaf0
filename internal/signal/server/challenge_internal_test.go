package server

import (
	"testing"
	"time"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestAClaimIsNotDatedBeforeTheOneAheadOfIt(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	read := mono.Now()
	var held []heldInput
	for range 2 {
		held = append(held, heldInput{signalling.Input{Message: &protocol.Message{Type: protocol.TakeFloor}}, read})
	}
	first, second := dateFirst(read.Add(roundTrip), held), dateFirst(read.Add(2*roundTrip), held[1:])
	if ago := time.Duration(second.Message.AgoMs) * time.Millisecond; first.Message.AgoMs != 0 || ago >= roundTrip {
		t.Errorf("they are %d and %d ms old, %v apart", first.Message.AgoMs, second.Message.AgoMs, roundTrip)
	}
}
