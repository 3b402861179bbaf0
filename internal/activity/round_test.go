package activity

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAClosingAndRulesHoldInEveryRegionOnceAcknowledged(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3, 3)
	chair, far := w.hosts[1].open("ann", protocol.Host), w.hosts[7].open("bo", protocol.Audience)
	id := chair.expect("", poll("yes", "no")).ID
	w.run(2 * time.Second)
	chair.expect("", setState(id, protocol.ItemClosed))
	far.expect(protocol.Forbidden, vote(id, 1, 0))
	chair.expect("", setRules(protocol.Rules{StageChat: true}))
	far.expect(protocol.Forbidden, chat("hello"))
}

func TestNewRulesHoldBeyondACut(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	chair, far := w.hosts[1].open("ann", protocol.Host), w.hosts[7].open("bo", protocol.Audience)
	w.run(2 * time.Second)
	w.partUnseen(lastRegionApart)
	chair.expect("", setRules(protocol.Rules{StageChat: true}))
	far.expectPutOff(chat("hello"))
	w.hosts[4].open("cy", protocol.Audience).expect(protocol.Forbidden, chat("hello"))
}

func TestAnExportHasWhatAnyRelayInReachHasAcknowledged(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3, 3)
	far := w.hosts[7].open("bo", protocol.Captioner)
	w.hosts[1].exported()
	for i, apart := range []func(a, b *host) bool{never, betweenRegions} {
		w.apart = apart
		w.run(5 * time.Second)
		if i > 0 {
			far.expectPutOff(chat("refused"))
		}
		far.expect("", caption(strconv.Itoa(i)))
		w.apart = never
		if got := w.hosts[1].exported(); got != i+1 {
			t.Errorf("it has %d lines of %d", got, i+1)
		}
	}
}

func TestAnExportHasWhatOnlyRelaysThatHaveJustRestartedHold(t *testing.T) {
	for _, streams := range []int{1, 2*headsPerAnswer + 1} {
		w := newWorld(t, 1, 3, 2)
		w.hosts[1].exported()
		w.apart = betweenRegions
		for i := range streams {
			w.run(settle)
			far := w.hosts[3].open("bo", protocol.Captioner)
			far.expectPutOff(chat("refused"))
			far.expect("", caption(strconv.Itoa(i)))
			w.hosts[1].exported()
			w.hosts[3].start()
		}
		w.hosts[4].start()
		w.apart = never
		if got := w.hosts[1].exported(); got != streams {
			t.Errorf("it has %d lines of %d", got, streams)
		}
	}
}

func TestAnExportNamesTheRelaysThatHaveNotAnsweredIt(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 2)
	want := w.name(2)
	w.hosts[1].exported()
	w.deafen(time.Minute)
	if got := w.hosts[1].call((*Node).Export).Unreached; !slices.Equal(got, want) {
		t.Errorf("it names %v", got)
	}
}

func TestAnExportWaitsForAnswersThatASlowTrunkHoldsUp(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	w.hosts[1].exported()
	w.deafen(0)
	until := w.now.Add(time.Second)
	w.apart = func(a, b *host) bool { return w.now < until && betweenRegions(a, b) }
	if got := w.hosts[1].call((*Node).Export).Unreached; len(got) > 0 {
		t.Errorf("it names %d relays", len(got))
	}
}

func TestARegionNamesEachStreamToAnExportAtMostTwice(t *testing.T) {
	w := newWorld(t, 1, 3, 18)
	for i, h := range w.hosts {
		h.open(strconv.Itoa(i), protocol.Speaker).expect("", chat(strconv.Itoa(i)))
	}
	w.run(5 * time.Second)
	named := 0
	for _, h := range w.hosts[3:] {
		named += len(h.node.streams.HeadsFor(allHands.topic(), w.hosts[0].ID, nil))
	}
	if named > 2*len(w.hosts) || w.hosts[0].exported() != len(w.hosts) {
		t.Errorf("it names %d streams", named)
	}
}
