package session

import (
	"errors"
	"testing"
	"time"
)

func TestATokenAloneFindsNoViewFromBeforeItsRenewal(t *testing.T) {
	r := startVirtual(t, 3)
	c, snapshots := r.connect(r.relays[0]), map[*virtualRelay][][]byte{}
	for _, relay := range r.relays {
		snapshots[relay] = relay.disk
	}
	must(t, r.write(c.session, 2))
	c.session.Reached(2)
	for relay, disk := range snapshots {
		relay.disk = disk
	}
	r.start(r.relays...)
	r.run(time.Second)
	if _, version, err := r.resume(r.relays[1], c.session.Token(), Events{}); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("view 2 was acknowledged, and the token gives view %d: %v", version, err)
	}
}
