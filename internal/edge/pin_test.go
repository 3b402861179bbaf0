package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/protocol"
)

func (v *viewer) pin(id protocol.SourceID, outcomes *[]PinOutcome) {
	v.client.PinFloor(v.now, v.now, id, func(outcome PinOutcome) { *outcomes = append(*outcomes, outcome) })
}

func TestAMovedHostsPinWaitsForItsSourceAndKeepsItsOrder(t *testing.T) {
	w := newWorld(t)
	host := w.addResumed()
	var outcomes []PinOutcome
	host.pin(1, &outcomes)
	host.pin(0, &outcomes)
	w.run(300 * ms)
	w.addCameras(1)
	w.run(600 * ms)
	if !slices.Equal(outcomes, []PinOutcome{Pinned, Pinned}) || !slices.Equal(w.pins, []protocol.SourceID{1, 0}) {
		t.Errorf("the pins %v had the outcomes %v", w.pins, outcomes)
	}
}

func TestASourceIsSaidNotToExistOnlyOnceTheListIsWhole(t *testing.T) {
	w := newWorld(t)
	host := w.addResumed()
	var outcomes []PinOutcome
	host.pin(1, &outcomes)
	if w.run(2700 * ms); len(outcomes) == 0 {
		t.Fatal("the pin has no answer")
	}
	w.run(time.Second)
	host.pin(1, &outcomes)
	if !slices.Equal(outcomes, []PinOutcome{PinUnconfirmed, NoSuchSource}) {
		t.Errorf("the outcomes are %v", outcomes)
	}
}
