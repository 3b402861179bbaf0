package session

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

func TestAConnectionThatWasLeftBeyondACutRetiresNoLaterView(t *testing.T) {
	known.Bug(t, "bug-a-former-connection-retires-a-session", "the latest token gives", func(t *testing.T) {
		r := startVirtual(t, 3, 3)
		far, _, err := r.resume(r.relays[3], r.away(), Events{})
		must(t, err)
		far.InUse()
		for _, relay := range r.relays[3:] {
			relay.cut = true
		}
		home, _, err := r.resume(r.relays[1], far.Token(), Events{})
		must(t, err)
		home.InUse()
		must(t, r.write(home, 2))
		r.run(10 * time.Second)
		token := r.drop(home)
		for _, relay := range r.relays {
			relay.cut = false
		}
		r.run(10 * time.Second)
		if _, version, err := r.resume(r.relays[2], token, Events{}); err != nil || version != 2 {
			t.Errorf("the latest token gives view %d: %v", version, err)
		}
	})
}
