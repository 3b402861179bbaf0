package activity

import (
	"encoding/hex"
	"slices"
	"testing"

	"trunkline/internal/activity/board"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func (h *host) exportOf(meeting Meeting) *protocol.Activity {
	return h.call(func(n *Node, now mono.Time, _ Meeting, due mono.Time, done func(*protocol.Message)) {
		n.Export(now, meeting, due, done)
	}).Activity
}

func texts(a *protocol.Activity) (all []string) {
	for _, item := range a.Items {
		all = append(all, item.Text)
	}
	return all
}

// tell has some relays know that the meeting has gone on to a generation.
func tell(generation uint64, hosts ...*host) {
	for _, h := range hosts {
		h.node.config.Generation = func(string) uint64 { return generation }
	}
}

func (h *host) openIn(meeting Meeting, participant string, role protocol.Role) *tab {
	t := &tab{Who: Who{Meeting: meeting, Participant: participant, Role: role}, host: h}
	h.after(0, func() { h.node.Enter(h.w.now, &Member{Who: t.Who, Send: t.take}) })
	return t
}

// carry stores a post of the first meeting in the next too, with its votes.
func (h *host) carry(id protocol.ItemID, to Meeting, voters ...string) {
	b := h.node.rooms.Get(allHands.topic()).board
	p, _, _ := b.Find(id)
	p.Born = allHands.Generation
	record := board.Record{At: b.Latest(), Posts: []board.Post{p}}
	for _, voter := range voters {
		record.Votes = append(record.Votes, b.Votes(board.Voter(hash(allHands.topic(), voter)))...)
	}
	h.after(0, func() { _, _ = h.node.streams.Commit(to.topic(), record.Encode()) })
	h.w.run(settle)
}

func TestAStoredPostThatWasCarriedIsOnlyInTheNextMeeting(t *testing.T) {
	w := newWorld(t, 1, 3)
	h := w.hosts[0]
	h.node.config.Keys = nil // as when it was stored
	next, bo := Meeting{allHands.Name, h.node.date()}, h.open("bo", protocol.Audience)
	bo.expect("", question("stays"))
	id := bo.expect("", question("moves")).ID
	bo.expect("", vote(id, 1, 0))
	h.carry(id, next, "bo")
	again := w.hosts[1].openIn(next, "bo", protocol.Audience)
	if w.run(settle); again.mine[id] != 1 || again.expect("", question("moves")).ID != id {
		t.Errorf("its author has the votes %v, or a repeat makes another", again.mine)
	}
	again.expect("", vote(id, 1, 0))
	first, second := w.hosts[2].exportOf(allHands), w.hosts[2].exportOf(next)
	if !slices.Equal(texts(first), []string{"stays"}) || len(second.Items) != 1 || second.Items[0].Votes[0] != 1 {
		t.Errorf("the first meeting has %+v, and the next %+v", first.Items, second.Items)
	}
}

func TestAStoredRecordWithTheDatesOfCarryingOpensWhole(t *testing.T) {
	stored, _ := hex.DecodeString("0809222609050000000000000010091a087175657374696f6e2202626f3a03776879780780010188016332200809100928013807420408091009420408091009420408091009420408091009")
	r := board.Decode(stored)
	if p := r.Posts[0]; p.Text != "why" || p.Participant != "bo" || p.Born != 1 || r.Rulings[0].Rules != (protocol.Rules{Approval: true}) {
		t.Errorf("it reads as %+v", r)
	}
}

func TestAReplicaThatLacksAnEndingTakesNoPostForThatMeeting(t *testing.T) {
	w := newWorld(t, 1, 3)
	lone := w.hosts[2]
	next, operator := Meeting{allHands.Name, lone.node.date()}, &tab{Who: Who{Meeting: allHands, Role: protocol.Host}, host: lone}
	w.part(func(a, b *host) bool { return (a == lone) != (b == lone) })
	tell(next.Generation, w.hosts[:2]...)
	w.hosts[0].openIn(next, "ann", protocol.Host).expect("", chat("near"))
	operator.expectPutOff(chat("far"))
	w.apart = never
	operator.expectPutOff(chat("far"))
	tell(next.Generation, lone)
	operator.expectPutOff(chat("far"))
	operator.Meeting = next
	operator.expect("", chat("far"))
	if first, second := texts(w.hosts[1].exportOf(allHands)), texts(w.hosts[1].exportOf(next)); len(first) > 0 || len(second) != 2 {
		t.Errorf("the first meeting has %q, and the next %q", first, second)
	}
}

func TestRulesHoldFromTheFirstRequestAfterAPartition(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	w.part(betweenRegions)
	w.hosts[0].open("ann", protocol.Host).expect("", setRules(protocol.Rules{StageChat: true}))
	bo := w.hosts[4].open("bo", protocol.Audience)
	bo.expectPutOff(chat("hello"))
	w.apart = never
	w.run(lookEvery)
	bo.expect(protocol.Forbidden, chat("hello"))
}

func TestAMeetingHasOnlyTheRulesThatItsOwnHostsSet(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	next := Meeting{allHands.Name, w.hosts[0].node.date()}
	former, far := w.hosts[0].open("ann", protocol.Host), w.hosts[3].open("cy", protocol.Host)
	former.expect("", setRules(protocol.Rules{StageChat: true}))
	w.part(betweenRegions)
	tell(next.Generation, w.hosts[:3]...)
	far.expectPutOff(setRules(protocol.Rules{NamedOnly: true}))
	former.expectPutOff(setRules(protocol.Rules{SlowSeconds: 5}))
	w.hosts[1].openIn(next, "bo", protocol.Host).expect("", setRules(protocol.Rules{Approval: true}))
	w.part(never)
	if first, second := *w.hosts[4].exportOf(allHands).Rules, *w.hosts[4].exportOf(next).Rules; first != (protocol.Rules{StageChat: true}) || second != (protocol.Rules{Approval: true}) {
		t.Errorf("the first meeting has %+v, and the next %+v", first, second)
	}
}

func TestAMeetingThatEndsInAPartitionKeepsItsLastPosts(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	late, captioner := w.hosts[3].open("bo", protocol.Audience), w.hosts[4].open("cy", protocol.Captioner)
	w.run(settle)
	w.partUnseen(betweenRegions)
	next := Meeting{allHands.Name, w.hosts[0].node.date()}
	tell(next.Generation, w.hosts[:3]...)
	late.expect("", chat("thanks"))
	w.run(settle)
	late.Entered = next.Generation + 1
	late.expectPutOff(chat("bye"))
	captioner.expect("", caption("that is all"))
	w.apart = never
	tell(next.Generation, w.hosts...)
	w.run(expireEvery)
	if first, second := texts(w.hosts[0].exportOf(allHands)), texts(w.hosts[0].exportOf(next)); !slices.Equal(first, []string{"thanks", "that is all"}) || len(second) > 0 {
		t.Errorf("the first meeting has %q, and the next %q", first, second)
	}
}
