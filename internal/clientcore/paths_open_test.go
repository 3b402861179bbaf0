package clientcore

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

const promised = 3 * time.Second

func TestAFirstJoinGoesOnInTimeFromARelayWhoseMediaIsCut(t *testing.T) {
	known.Bug(t, "bug-a-cut-path-can-take-over-3-s", "want east-2", func(t *testing.T) {
		simulate(t, "east-1 east-2", Config{}, func(w *world) {
			w.relay("east-1").noUDP = true
			w.wantHome(promised, "east-2")
		})
	})
}

func TestARegionWhoseMediaIsCutIsLeftInTime(t *testing.T) {
	known.Bug(t, "bug-a-cut-path-can-take-over-3-s", "want west-1", func(t *testing.T) {
		simulate(t, "east-1 east-2 east-3 west-1", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			for _, relay := range w.relays[:3] {
				relay.noUDP = true
			}
			w.wantHome(promised, "west-1")
		})
	})
}

func TestAViewerLeavesACutWebSocketInTimeForItsNotices(t *testing.T) {
	known.Bug(t, "bug-a-cut-path-can-take-over-3-s", "want east-2", func(t *testing.T) {
		simulate(t, "east-1 east-2", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.stream()
			w.relay("east-1").noTCP = true
			w.wantHome(promised, "east-2")
		})
	})
}
