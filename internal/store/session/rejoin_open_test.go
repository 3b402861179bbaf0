package session

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// rejoinBetweenPowerCuts has one of a cell of three leave and come back. Another loses its disk meanwhile.
func rejoinBetweenPowerCuts(t *testing.T, empty bool) {
	r := startVirtual(t, 3, 4)
	token := r.away()
	r.leave(r.relays[0])
	r.relays[1].disk = nil
	r.start(r.staying()...)
	r.run(3 * time.Second)
	r.comeBack(empty, r.relays[0])
	r.run(3 * time.Second)
	r.start(r.staying()...)
	r.run(3 * time.Second)
	r.wantFirstView(token)
}

func TestASessionOutlastsALostDiskAndALeaverThatIsBack(t *testing.T) {
	rejoinBetweenPowerCuts(t, false)
}

func TestASessionOutlastsALostDiskAndALeaverThatIsBackEmpty(t *testing.T) {
	known.Bug(t, "bug-an-empty-rejoin-counts-as-a-lost-disk", "out of reach", func(t *testing.T) { rejoinBetweenPowerCuts(t, true) })
}
