package activity

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/protocol"
)

// A region that was cut off fetches over two trunks. They lose the replies of a moment, as when their links have just come back.
func TestTotalsAgreeSoonAfterAHealThoughABurstOfRepliesIsLost(t *testing.T) {
	const voters, burst, promised = 1500, 100 * time.Millisecond, 5 * time.Second
	var worst time.Duration
	for after := time.Duration(0); after < time.Second; after += burst / 2 {
		w := newWorld(t, 1, 2, 2, 2)
		id := w.hosts[0].open("ann", protocol.Host).expect("", poll("yes", "no")).ID
		far := w.hosts[5].open("bo", protocol.Audience)
		w.run(settle)
		w.part(lastRegionApart)
		for i := range voters {
			voter := &tab{Who: Who{Meeting: allHands, Participant: fmt.Sprint(i), Role: protocol.Audience}, host: w.hosts[i%4]}
			voter.send(vote(id, 1, 0), func(*protocol.Message) {})
			w.run(time.Millisecond)
		}
		w.run(settle)
		healed := w.now
		w.apart = never
		for _, h := range w.hosts[:4] {
			h.drops = func(to *host, datagram []byte) bool {
				since := w.now.Sub(healed) - after
				return to.Region == 2 && Fetches(datagram) && since >= 0 && since < burst
			}
		}
		for !slices.Equal(far.items[id].Votes, []int{voters, 0}) && w.now.Sub(healed) < time.Minute {
			w.run(burst)
		}
		took := w.now.Sub(healed)
		if took >= promised {
			t.Errorf("with a burst %v after the heal, the total is %v after %v", after, far.items[id].Votes, took)
		}
		worst = max(worst, took)
	}
	t.Log("at worst", worst)
}
