package session

import "testing"

// Earlier releases make the ids of sources from the session's.
func TestASessionsSeedIsItsIDUntilItIsRedrawn(t *testing.T) {
	r := startVirtual(t, 3)
	s := r.connect(r.relays[0]).session
	id := s.ID()
	for draws := range 3 {
		next, _, err := r.resume(r.relays[1], r.drop(s), Events{})
		must(t, err)
		if next.Seed() != s.Seed() || (next.Seed() == string(id[:])) != (draws == 0) {
			t.Errorf("after %d draws session %x has the seed %x, and resumes with %x", draws, id, s.Seed(), next.Seed())
		}
		s = next
		s.Redraw()
	}
}
