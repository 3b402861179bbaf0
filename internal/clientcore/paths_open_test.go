package clientcore

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestAViewerOnAFullLineLeavesACutWebSocketInTime(t *testing.T) {
	known.Bug(t, "bug-a-cut-path-can-take-over-3-s", "want east-2", func(t *testing.T) {
		simulate(t, "east-1 east-2", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.stream()
			w.tellHome(protocol.Message{Type: protocol.Status, Reason: protocol.LastMileCongested})
			w.relay("east-1").noTCP = true
			w.wantHome(promised, "east-2")
		})
	})
}
