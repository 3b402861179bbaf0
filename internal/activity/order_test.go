package activity

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

func TestARefusalNamesThePostThatAnotherRelayHasTaken(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	host, near, far := w.hosts[1].open("ada", protocol.Host), w.hosts[0].open("bo", protocol.Audience), w.hosts[3].open("bo", protocol.Audience)
	w.run(settle)
	w.partUnseen(betweenRegions)
	taken := far.expect("", chat("first"))
	host.expect("", setRules(protocol.Rules{StageChat: true}))
	far.expectPutOff(chat("second"))
	if refused := near.expect(protocol.Forbidden, chat("first")); refused.ID != taken.ID {
		t.Errorf("the refusal names %v, and not %v", refused.ID, taken.ID)
	}
}

func chatAfter(text string, after protocol.Place) protocol.Message {
	m := chat(text)
	m.After = &after
	return m
}

func (t *tab) expectOrder(texts ...string) {
	t.host.w.Helper()
	if t.host.w.run(settle); !slices.Equal(t.order, texts) {
		t.host.w.Errorf("the lines came as %q, not %q", t.order, texts)
	}
}

func TestAnAuthorsLinesKeepTheirOrderThroughALongCut(t *testing.T) {
	for _, lasts := range []time.Duration{6 * time.Minute, time.Hour} {
		w := newWorld(t, 1, 2, 2)
		reader := w.hosts[1].open("cy", protocol.Audience)
		w.run(settle)
		w.partUnseen(betweenRegions)
		first := w.hosts[3].open("bo", protocol.Audience).expect("", chat("first"))
		w.hosts[0].open("bo", protocol.Audience).expect("", chatAfter("second", first))
		w.run(lasts)
		w.hosts[3].open("bo", protocol.Audience).expectPutOff(chat("third"))
		w.apart = never
		reader.expectOrder("first", "second")
	}
}

// The author's page is reloaded, and knows of no post, or not of the last.
func TestARelayNamesTheLastPostForAnAuthorWhoDoesNot(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	bo := w.hosts[0].open("bo", protocol.Audience)
	first := w.hosts[3].open("bo", protocol.Audience).expect("", chat("first"))
	last := first
	for _, m := range []protocol.Message{chat("second"), chatAfter("third", first)} {
		w.run(settle)
		p, _, _ := bo.host.node.rooms.Get(allHands.topic()).board.Find(bo.expect("", m).ID)
		if p.After != last {
			t.Errorf("the %s follows %v, not %v", p.Text, p.After, last)
		}
		last = p.Place
	}
}

func TestOneDeadRelaySilencesNoAuthorForGood(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	w.hosts[3].node = nil
	bo := w.hosts[0].open("bo", protocol.Audience)
	w.run(settle)
	bo.expect("", chatAfter("second", protocol.Place{ID: 1, At: bo.version}))
	w.run(5 * time.Minute)
	bo.expectOrder("second")
}

func chatAfterUnacked(text string, after, acked protocol.Place) protocol.Message {
	m := chatAfter(text, after)
	m.Acked = &acked
	return m
}

func TestTwoDeadRelaysSilenceNoAuthorForGood(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	w.hosts[2].node, w.hosts[3].node = nil, nil
	bo, reader := w.hosts[0].open("bo", protocol.Audience), w.hosts[1].open("cy", protocol.Audience)
	w.run(settle)
	second := bo.expect("", chatAfterUnacked("second", protocol.Place{ID: 1, At: bo.version}, protocol.Place{}))
	bo.expect("", chatAfterUnacked("fourth", protocol.Place{ID: 3, At: second.At + 1}, second))
	reader.expectOrder("second", "fourth")
	if exported := w.hosts[1].call((*Node).Export).Activity.Items; len(exported) != 2 {
		t.Errorf("the export has %+v", exported)
	}
}

func TestALineThatOvertakesALostOneWaitsForTheAcknowledgedOneBefore(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	reader := w.hosts[1].open("cy", protocol.Audience)
	w.run(settle)
	w.partUnseen(betweenRegions)
	first := w.hosts[3].open("bo", protocol.Audience).expect("", chat("first"))
	w.hosts[0].open("bo", protocol.Audience).expect("", chatAfterUnacked("third", protocol.Place{ID: 2, At: first.At + 1}, first))
	w.run(time.Hour)
	w.apart = never
	if reader.expectOrder("first", "third"); len(reader.history) > 0 {
		t.Errorf("%q came as history", reader.history)
	}
}

func TestAnOvertakenLineThatComesAfterAllIsHistory(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	reader, lone := w.hosts[1].open("cy", protocol.Audience), w.hosts[3]
	beyond := lone.open("bo", protocol.Audience)
	w.run(settle)
	w.partUnseen(func(a, b *host) bool { return (a == lone) != (b == lone) })
	first := beyond.expect(protocol.NoQuorum, chat("first"))
	w.hosts[0].open("bo", protocol.Audience).expect("", chatAfterUnacked("second", first, protocol.Place{}))
	reader.expectOrder("second")
	w.apart = never
	beyond.expectOrder("first", "second")
	exported := w.hosts[1].call((*Node).Export).Activity.Items
	if !slices.Equal(reader.history, []string{"first"}) || len(exported) != 2 || exported[0].Text != "first" {
		t.Errorf("%q came as history, and the export has %+v", reader.history, exported)
	}
}

func TestALineFollowsAnUnacknowledgedOneThatItsRelayHas(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	bo := w.hosts[0].open("bo", protocol.Audience)
	first := bo.expect("", chat("first"))
	second := bo.expect("", chatAfterUnacked("second", first, protocol.Place{}))
	if p, _, _ := bo.host.node.rooms.Get(allHands.topic()).board.Find(second.ID); p.After != first || p.Overtakes {
		t.Errorf("it is written as %+v, and should follow %v", p, first)
	}
}

func TestRelaysThatHaveLeftSilenceNoAuthor(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	for i, h := range w.hosts[2:] {
		h.node, w.layout.Regions[1].Relays[i].Stage = nil, cluster.Left
	}
	bo := w.hosts[0].open("bo", protocol.Audience)
	w.run(settle)
	bo.expect("", chatAfter("second", protocol.Place{ID: 1, At: bo.version}))
	w.run(holdOverTrunks)
	bo.expectOrder("second")
}

func TestALineDoesNotWaitForOneThatABrowserKeptFromAnotherMeeting(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	bo := w.hosts[0].open("bo", protocol.Audience)
	w.run(2 * time.Minute)
	old := bo.expect("", chatAfter("on a new cluster", protocol.Place{ID: 1, At: bo.version - uint64(time.Hour.Milliseconds())}))
	bo.expectOrder("on a new cluster")

	again := &tab{Who: bo.Who, host: bo.host}
	again.Meeting.Generation = old.At + 1000
	bo.host.after(0, func() { bo.host.node.Enter(w.now, &Member{Who: again.Who, Send: again.take}) })
	again.expect("", chatAfter("after an ending", old))
	again.expectOrder("after an ending")
}

func TestAnAuthorsTwoDevicesKeepTheirOrderOnceAPartitionIsSeen(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	reader, far := w.hosts[1].open("cy", protocol.Audience), w.hosts[3].open("bo", protocol.Audience)
	w.part(betweenRegions)
	far.expectPutOff(chat("second"))
	w.hosts[0].open("bo", protocol.Audience).expect("", chat("first"))
	w.apart = never
	far.expect("", chat("second"))
	reader.expectOrder("first", "second")
	far.expectOrder("first", "second")
}
