package activity

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

func lastRegionApart(a, b *host) bool {
	last := len(a.w.layout.Regions) - 1
	return (a.Region == last) != (b.Region == last)
}

func TestAClosedPollTakesNoVoteBeyondACut(t *testing.T) {
	for wait := time.Duration(0); wait < time.Second; wait += 110 * time.Millisecond {
		w := newWorld(t, 1, 3, 3, 3)
		chair, far := w.hosts[1].open("ann", protocol.Host), w.hosts[7].open("bo", protocol.Audience)
		id, asked := chair.expect("", poll("yes", "no")).ID, chair.expect("", question("why?")).ID
		w.run(2*time.Second + wait)
		w.apart = lastRegionApart
		chair.expect("", setState(id, protocol.ItemClosed))
		far.expectPutOff(vote(id, 1, 0))
		far.expectPutOff(vote(asked, 1, 0))
		chair.expect("", vote(asked, 1, 0))
		w.apart = never
		w.run(settle)
		if votes := chair.items[id].Votes; votes[0] != 0 || chair.items[asked].Votes[0] != 1 {
			t.Errorf("the totals are %v", votes)
		}
	}
}

func TestAnEarlierChoiceThatIsMadeAgainChangesNoClosedPoll(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	chair, near, far := w.hosts[1].open("ann", protocol.Host), w.hosts[0].open("bo", protocol.Audience), w.hosts[7].open("bo", protocol.Audience)
	id := chair.expect("", poll("yes", "no")).ID
	w.run(settle)
	first := vote(id, 1, far.version+1)
	far.expect("", first)
	w.run(settle)
	w.apart = lastRegionApart
	w.run(settle)
	near.expect("", vote(id, 2, first.Version+1))
	chair.expect("", setState(id, protocol.ItemClosed))
	far.expect(protocol.NoQuorum, vote(id, 1, first.Version+2))
	far.expect(protocol.NoQuorum, vote(id, 1, 0))
	far.expect("", first)
	w.apart = never
	w.run(2 * settle)
	if votes := chair.items[id].Votes; votes[0] != 0 || votes[1] != 1 {
		t.Errorf("the totals are %v", votes)
	}
}

func TestOnlyTheSideInTouchAcknowledgesAClosing(t *testing.T) {
	for _, regions := range [][]int{{3, 3}, {3, 3, 3}} {
		w := newWorld(t, 1, regions...)
		last := w.hosts[len(w.hosts)-1]
		chair, bo := last.open("ann", protocol.Host), last.open("bo", protocol.Audience)
		id := chair.expect("", poll("yes", "no")).ID
		w.run(2 * time.Second)
		w.partUnseen(lastRegionApart)
		if reply := chair.ask(setState(id, protocol.ItemClosed)); reply.Reason != protocol.NoQuorum || !reply.Applied {
			t.Errorf("the closing gets %+v", reply)
		}
		bo.expect(protocol.Forbidden, vote(id, 1, 0))
		w.run(time.Second)
		chair.expectPutOff(poll("tea", "coffee"))
		chair.expectPutOff(setState(id, protocol.ItemOpen))
		near := w.hosts[0].open("cy", protocol.Host)
		own := near.expect("", poll("tea", "coffee")).ID
		near.expect("", vote(own, 1, 0))
		near.expect("", setState(own, protocol.ItemClosed))
	}
}

func TestAVoterThatHasLostItsDiskIsNoWitnessOfEndings(t *testing.T) {
	for _, idle := range []time.Duration{settle, 2 * holdOverTrunks} {
		for asked := range 2 {
			w := newWorld(t, 1, 1, 1, 1)
			wiped, knowing := w.hosts[1], w.hosts[2]
			w.part(betweenRegions)
			tell(2, knowing)
			wiped.node.config.Forgot = func() bool { return true }
			w.apart = lastRegionApart
			w.run(idle)
			ann := w.hosts[asked].open("ann", protocol.Host)
			ann.expectPutOff(chat("for the ended meeting"))
			w.run(2 * holdOverTrunks)
			ann.expectPutOff(chat("still"))
			tell(1, knowing)
			w.apart = never
			w.run(settle)
			ann.expect("", chat("all are in reach"))
		}
	}
}

func TestTheHalfWithMostVotersGoesOnVoting(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	chair := w.hosts[4].open("ann", protocol.Host)
	id := chair.expect("", poll("yes", "no")).ID
	w.run(settle)
	w.part(lastRegionApart)
	chair.expectPutOff(vote(id, 1, 0))
	w.hosts[1].open("bo", protocol.Audience).expect("", vote(id, 1, 0))
}

func TestTheSmallerSideHidesItsListsFromWhoMayBeOfTheNextMeeting(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	far := w.hosts[7]
	far.open("ann", protocol.Host).expect("", chat("secret"))
	before := far.node.date()
	w.run(settle)
	w.apart = lastRegionApart
	w.run(settle)
	far.open("cy", protocol.Audience).expectPutOff(chat("refused"))
	captioner := far.open("di", protocol.Captioner)
	captioner.expect("", caption("secret too"))
	w.run(settle)
	next, former, near := far.openAt(far.node.date(), "bo"), far.openAt(before, "bo"), w.hosts[1].openAt(far.node.date(), "bo")
	w.run(time.Second)
	captioner.expect("", caption("since"))
	w.run(settle)
	if !slices.Equal(next.order, []string{"since"}) || next.complete || len(former.items) != 3 || len(near.items) != 1 {
		t.Errorf("they have %v, %v and %v", next.order, former.order, near.order)
	}
	if lines := next.ask(protocol.Message{Type: protocol.GetHistory}).Activity.Items; len(lines) > 0 {
		t.Errorf("the history has %v", lines)
	}
	w.apart = never
	w.run(settle)
	if len(next.items) != 3 || !next.complete {
		t.Errorf("a latecomer has %v after the heal", next.order)
	}
}

func TestNoListIsCompleteWhileAllWhoHoldItAreDown(t *testing.T) {
	w := newWorld(t, 1, 5, 5)
	w.voters = []cluster.RelayID{4, 5, 9} // so that the rest are in touch
	w.hosts[0].open("ann", protocol.Host).expect("", question("why?"))
	w.run(settle)
	holders := []*host{w.hosts[0], w.hosts[1], w.hosts[2], w.hosts[5], w.hosts[6], w.hosts[7]}
	for _, h := range holders {
		h.node = nil
	}
	var tabs []*tab
	for range 2 { // and after a restart
		w.run(settle)
		for _, i := range []int{3, 4, 8, 9} {
			w.hosts[i].start()
		}
		tabs = []*tab{w.hosts[3].open("bo", protocol.Host), w.hosts[9].open("cy", protocol.Host)}
		w.run(settle)
		tabs[0].expect("", question("how?"))
		if tabs[0].complete || tabs[1].complete {
			t.Fatal("a list that lacks a question is complete")
		}
	}
	holders[1].start()
	w.run(settle)
	for _, tab := range tabs {
		if !tab.complete || len(tab.items) != 2 {
			t.Errorf("with a holder back, %s has %v, and complete is %t", tab.Participant, tab.order, tab.complete)
		}
	}
}

func TestAClosedPollTakesNoVoteAsACutHeals(t *testing.T) {
	for _, closerDies := range []bool{false, true} {
		w := newWorld(t, 1, 3, 3, 3)
		chair := w.hosts[1].open("ann", protocol.Host)
		closed, open := chair.expect("", poll("yes", "no")).ID, chair.expect("", poll("tea", "coffee")).ID
		w.run(settle)
		w.apart = lastRegionApart
		chair.expect("", setState(closed, protocol.ItemClosed))
		if closerDies {
			w.hosts[1].node = nil
		}
		for i := range 100 {
			if i == 50 {
				w.apart = never
			}
			voter := w.hosts[6+i%3].open(strconv.Itoa(i), protocol.Audience)
			for _, id := range []protocol.ItemID{closed, open} {
				voter.send(vote(id, 1, 0), func(reply *protocol.Message) {
					if taken := reply.Type == protocol.Ack || reply.Applied; taken != (id == open) && (taken || i >= 50) {
						t.Errorf("vote %d gets %q", i, reply.Reason)
					}
				})
			}
			w.run(30 * time.Millisecond)
		}
		w.run(settle)
	}
}

func TestAListThatIsNotCompleteNamesWhatIsDeleted(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	chair := w.hosts[7].open("ann", protocol.Host)
	chair.expect("", chat("early"))
	rude := chair.expect("", chat("rude")).ID
	chair.expect("", setState(rude, protocol.ItemDeleted))
	w.part(lastRegionApart)
	chair.expectPutOff(chat("ruder"))
	moved := w.hosts[8].open("bo", protocol.Audience)
	moved.Entered = w.hosts[8].node.date()
	if w.run(settle); moved.complete || !strings.Contains(string(moved.wire), `"gone":["`+rude.String()) {
		t.Errorf("it gets %s", moved.wire)
	}
}

func TestARelayThatRestartsOnTheSmallerSideStillHidesItsLists(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	far := w.hosts[7]
	far.open("ann", protocol.Host).expect("", chat("secret"))
	w.run(settle)
	w.apart = lastRegionApart
	w.run(settle)
	issued := far.node.date()
	w.run(settle)
	far.start()
	far.after(0, func() {
		far.node.Enter(w.now, &Member{Who: Who{Meeting: allHands, Participant: "bo", Entered: issued}, Send: func(m *protocol.Message, _ []byte) {
			for _, item := range m.Activity.Items {
				t.Errorf("a later token is shown [%s]", item.Text)
			}
		}})
	})
	w.run(settle)
}

func TestHistoryWaitsWhileARoomCatchesUpAfterACut(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	far := w.hosts[7]
	far.open("ann", protocol.Host).expect("", chat("early"))
	for _, apart := range []func(a, b *host) bool{lastRegionApart, never} {
		w.apart = apart
		w.run(settle)
	}
	late := far.open("bo", protocol.Audience)
	late.Entered = far.node.date()
	if reply := late.ask(protocol.Message{Type: protocol.GetHistory}); reply.Activity == nil || len(reply.Activity.Items) != 1 {
		t.Errorf("it gets %q and %+v", reply.Reason, reply.Activity)
	}
}

func TestRelaysThatRestartOnTheSmallerSideTakeNoVotes(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	id := w.hosts[0].open("ann", protocol.Host).expect("", poll("yes", "no")).ID
	w.run(settle)
	w.apart = lastRegionApart
	for _, h := range w.hosts[6:] {
		h.start()
		w.run(settle)
		h.open("bo", protocol.Audience).expectPutOff(vote(id, 1, 0))
	}
}

func TestAPollTakesNoVoteBeyondAPartitionThatMoves(t *testing.T) {
	w := newWorld(t, 1, 7)
	w.voters = []cluster.RelayID{1, 2, 3, 5, 7}
	splitAbove := func(last cluster.RelayID) {
		w.apart = func(a, b *host) bool { return a.ID > last != (b.ID > last) }
		w.run(2 * settle)
	}
	splitAbove(4)
	chair, far := w.hosts[4].open("ann", protocol.Host), w.hosts[6].open("bo", protocol.Host)
	chair.expectPutOff(poll("yes", "no"))
	splitAbove(5)
	id := chair.expect("", poll("yes", "no")).ID
	splitAbove(7)
	far.expect("", vote(id, 1, 0))
	splitAbove(5)
	chair.expect("", setState(id, protocol.ItemClosed))
	far.expectPutOff(vote(id, 2, 0))
	far.expectPutOff(setState(id, protocol.ItemClosed))
}

func TestAPollGoesOnAfterARestartOnlyOnTheSideInTouch(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	w.part(lastRegionApart)
	chair, far := w.hosts[0].open("ann", protocol.Host), w.hosts[6].open("bo", protocol.Host)
	id := chair.expect("", poll("yes", "no")).ID
	w.hosts[2].node, w.hosts[8].node = nil, nil
	w.run(settle)
	w.hosts[2].start()
	w.hosts[8].start()
	w.run(settle)
	far.expectPutOff(poll("tea", "coffee"))
	far.expectPutOff(vote(id, 1, 0))
	chair.expect("", vote(id, 1, 0))
	chair.expect("", setState(id, protocol.ItemClosed))
}

// Its paths are stale for a while, and say that it is in touch.
func TestRelaysThatWakeBeyondAPartitionTakeNoVoteAndShowNoEarlierList(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	chair, voter := w.hosts[0].open("ann", protocol.Host), w.hosts[3].open("bo", protocol.Audience)
	id := chair.expect("", poll("yes", "no")).ID
	w.run(2 * holdOverTrunks)
	paused := []*Node{w.hosts[3].node, w.hosts[4].node}
	w.hosts[3].node, w.hosts[4].node = nil, nil
	chair.expect("", setState(id, protocol.ItemClosed))
	w.run(10 * time.Second)
	issued := chair.host.node.date()
	w.run(10 * time.Second)
	w.hosts[3].node, w.hosts[4].node = paused[0], paused[1]
	w.partUnseen(betweenRegions)
	w.hosts[4].after(0, func() {})
	next := w.hosts[3].openAt(issued, "cy")
	voter.expectPutOff(vote(id, 1, 0))
	later := w.hosts[3].openAt(issued, "di")
	if w.run(settle); len(next.order)+len(later.order) > 0 {
		t.Errorf("later tokens are shown %q and %q", next.order, later.order)
	}
}

func TestPostsThatAHealBringsToAnEmptyListWaitForWordOfAnEnding(t *testing.T) {
	for ends, want := range map[bool][]string{true: nil, false: {"earlier"}} {
		w := newWorld(t, 1, 3, 2)
		w.run(2 * holdOverTrunks)
		w.part(betweenRegions)
		w.hosts[0].open("ann", protocol.Host).expect("", chat("earlier"))
		w.run(settle)
		ending := w.hosts[0].node.date()
		if ends {
			tell(ending, w.hosts[:3]...)
		}
		next := w.hosts[3].openAt(ending+1, "cy")
		w.run(settle)
		w.apart = never
		if w.run(settle); ends { // the post is there first
			tell(ending, w.hosts...)
		}
		if w.run(2 * holdOverTrunks); !slices.Equal(next.order, want) || !ends && !next.complete {
			t.Errorf("with an ending %t, a later token is shown %q, complete %t", ends, next.order, next.complete)
		}
	}
}

// openAt is for somebody whose token has a date.
func (h *host) openAt(issued uint64, participant string) *tab {
	t := h.open(participant, protocol.Audience)
	t.Entered = issued
	return t
}
