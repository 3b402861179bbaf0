package stream

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	launchedAt = mono.Time(time.Hour)
	oceanTrip  = 100 * time.Millisecond
)

// fullWindow has sent requests 1 to firstWindow.
func fullWindow() window {
	w := newWindow()
	for id := range uint64(firstWindow) {
		w.launch(launchedAt, id+1)
	}
	return w
}

func TestALostFlightCostsOneTimeout(t *testing.T) {
	w := fullWindow()
	now := w.deadline()
	w.lose(now)
	if w.opensAt() > now {
		t.Fatal("no request follows the timeout")
	}
	if w.launch(now, firstWindow+1); w.opensAt() != mono.Never {
		t.Fatal("a second one follows it")
	}
	now = now.Add(oceanTrip)
	for w.land(now, firstWindow+1); w.oldestIsLost(now); {
		w.lose(now)
	}
	if len(w.flight) > 0 {
		t.Errorf("it still waits for %d replies", len(w.flight))
	}
}

func TestAReplyIsAwaitedThroughAStopThatLinksSurvive(t *testing.T) {
	w := fullWindow()
	if w.land(launchedAt.Add(oceanTrip), 1); w.oldestIsLost(launchedAt.Add(oceanTrip + 399*time.Millisecond)) {
		t.Error("it is given up after", w.deadline().Sub(launchedAt))
	}
}

func TestThePeerWithRoomIsAsked(t *testing.T) {
	full, free := &peer{id: 1, window: fullWindow()}, &peer{id: 2, window: newWindow()}
	for _, offers := range [][]offer{{{full, 9}, {free, 9}}, {{free, 9}, {full, 9}}} {
		if _, asked := (&localCopy{offers: offers}).lacks(); asked != free {
			t.Error("it waits for the peer whose window is full")
		}
	}
}
