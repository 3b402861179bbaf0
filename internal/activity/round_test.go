package activity

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func closeAndVoteFarAway(t *testing.T, apart func(a, b *host) bool) {
	w := newWorld(t, 1, 3, 3, 3, 3)
	chair, far := w.hosts[1].open("ann", protocol.Host), w.hosts[7].open("bo", protocol.Audience)
	id := chair.expect("", poll("yes", "no")).ID
	w.run(2 * time.Second)
	w.apart = apart
	chair.expect("", setState(id, protocol.ItemClosed))
	far.expect(protocol.Forbidden, vote(id, 1, 0))
	chair.expect("", setRules(protocol.Rules{StageChat: true}))
	far.expect(protocol.Forbidden, chat("hello"))
}

func TestAClosingAndRulesHoldInEveryRegionOnceAcknowledged(t *testing.T) {
	closeAndVoteFarAway(t, never)
}

func TestAClosedPollTakesNoVoteBeyondACut(t *testing.T) {
	known.Bug(t, "bug-a-cut-off-relay-misses-a-hosts-decision", `vote gets ""`, func(t *testing.T) { closeAndVoteFarAway(t, betweenRegions) })
}
