package activity

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestAnAuthorsTwoDevicesKeepTheirOrderAcrossACut(t *testing.T) {
	known.Bug(t, "bug-an-authors-lines-out-of-order", `came as ["second" "first"]`, func(t *testing.T) {
		w := newWorld(t, 1, 2, 2)
		reader := w.hosts[1].open("cy", protocol.Audience)
		w.run(settle)
		w.partUnseen(betweenRegions)
		w.hosts[3].open("bo", protocol.Audience).expect("", chat("first"))
		w.hosts[0].open("bo", protocol.Audience).expect("", chat("second"))
		w.run(settle)
		w.apart = never
		reader.expectOrder("first", "second")
	})
}
