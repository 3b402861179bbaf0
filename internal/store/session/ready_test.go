package session

import (
	"testing"
	"time"
)

func TestRejoinedRelaysGetReadyThoughNobodyCanVouchForAnOldRecord(t *testing.T) {
	t.Parallel()
	for _, rejoined := range []int{2, 3} {
		r := startVirtual(t, 5, 3)
		token := r.away()
		r.leave(r.relays[:rejoined+1]...)
		r.comeBack(true, r.relays[:rejoined]...)
		r.run(3 * time.Second)
		for _, relay := range r.relays[:rejoined] {
			select {
			case <-relay.store.Ready():
			default:
				t.Errorf("relay %d of %d is not ready", relay.ID, rejoined)
			}
		}
		must(t, r.write(r.relays[0].store.Create(meeting, Events{}), 1))
		if _, version, err := r.resume(r.relays[0], token, Events{}); err != nil || version != 1 {
			t.Errorf("view %d: %v", version, err)
		}
	}
}
