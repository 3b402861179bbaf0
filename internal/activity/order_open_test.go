package activity

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestAnAuthorsTwoDevicesKeepTheirOrderAcrossACut(t *testing.T) {
	known.Bug(t, "bug-an-authors-lines-out-of-order", `came as ["second" "first"]`, func(t *testing.T) {
		w := newWorld(t, 1, 2, 2)
		reader := w.hosts[1].open("cy", protocol.Audience)
		w.run(settle)
		w.apart = betweenRegions
		w.hosts[3].open("bo", protocol.Audience).expect("", chat("first"))
		w.hosts[0].open("bo", protocol.Audience).expect("", chat("second"))
		w.run(settle)
		w.apart = never
		reader.expectOrder("first", "second")
	})
}

func TestTwoDeadRelaysSilenceNoAuthorForGood(t *testing.T) {
	known.Bug(t, "bug-a-post-waits-for-dead-relays", `came as []`, func(t *testing.T) {
		w := newWorld(t, 1, 2, 2)
		w.hosts[2].node, w.hosts[3].node = nil, nil
		bo := w.hosts[0].open("bo", protocol.Audience)
		w.run(settle)
		bo.expect("", chatAfter("second", protocol.Place{ID: 1, At: bo.version}))
		w.run(time.Hour)
		bo.expectOrder("second")
	})
}
