package crowd

import "testing"

func TestTheHeapMayAlwaysFillItsReserve(t *testing.T) {
	const reserve = 200 << 20
	for live, want := range map[int]int{0: 4900, 20 << 20: 900, 50 << 20: gcPercent, 2 * reserve: gcPercent} {
		if got := percentToReach(reserve, live); got != want {
			t.Errorf("with %d bytes live: got %d%%, want %d%%", live, got, want)
		}
	}
}
