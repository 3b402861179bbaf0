package ledger

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

func TestAnOlderRelayGetsNoRulingsWhileOneNeedsAnUpgrade(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.wait(5 * time.Second)
	w.mustWrite(w.relays[0], Write{Question: removal("troll"), Yes: true})
	n := w.relays[0].node
	for _, test := range []struct {
		topics, needs Topic
		answered      bool
	}{{0, 0, true}, {0, Missed, false}, {Missed, Missed, true}, {Missed, ActsOnCuts, false}, {ActsOnCuts, ActsOnCuts, true}} {
		answered := false
		n.config.NeedsUpgrade, n.config.Send = func(_ Ruling, release Topic) bool { return release < test.needs }, func(cluster.RelayID, []byte) { answered = true }
		pull := message{kind: kindPull, before: pastTheEnd, roster: n.config.Layout.Roster, topics: test.topics}
		if err := n.Receive(w.now, n.others[0], pull.encode()); err != nil || answered != test.answered {
			t.Errorf("%+v: answered is %t, %v", test, answered, err)
		}
	}
}
