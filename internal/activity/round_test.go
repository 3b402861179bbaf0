package activity

import (
	"strconv"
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

func TestAnExportHasWhatAnyRelayInReachHasAcknowledged(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3, 3)
	far := w.hosts[7].open("bo", protocol.Audience)
	w.hosts[1].exported()
	for i, apart := range []func(a, b *host) bool{never, betweenRegions} {
		w.apart = apart
		w.run(5 * time.Second)
		far.expect("", chat(strconv.Itoa(i)))
		w.apart = never
		if got := w.hosts[1].exported(); got != i+1 {
			t.Errorf("it has %d lines of %d", got, i+1)
		}
	}
}
