package activity

import (
	"math"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestAReplicaThatLacksAMeetingsRulingsFetchesThemToCarry(t *testing.T) {
	w := newWorld(t, 1, 3)
	next, known := Meeting{allHands.Name, w.hosts[0].node.date()}, allHands.Generation
	for _, h := range w.hosts {
		h.node.config.Generation = func(string) uint64 { return known }
		h.node.config.Began = h.node.config.Generation
		h.node.config.FetchGeneration = func(string) { known = next.Generation }
	}
	w.run(time.Second)
	for _, meeting := range []Meeting{allHands, next} {
		operator := &tab{Who: Who{Meeting: meeting, Role: protocol.Host, Entered: math.MaxUint64}, host: w.hosts[0]}
		operator.expect("", chat(meeting.topic()))
	}
	w.run(expireEvery + time.Second)
	all := w.hosts[1].call(func(n *Node, now mono.Time, _ Meeting, due mono.Time, done func(*protocol.Message)) {
		n.Export(now, next, due, done)
	})
	if len(all.Activity.Items) != 2 {
		t.Errorf("the next meeting has %+v", all.Activity.Items)
	}
}

func TestRulesHoldFromTheFirstRequestUnderARepeatedEndingsGeneration(t *testing.T) {
	w := newWorld(t, 1, 3)
	h := w.hosts[0]
	next := Meeting{allHands.Name, h.node.date()}
	h.open("ann", protocol.Host).expect("", setRules(protocol.Rules{StageChat: true}))
	h.node.config.Generation = func(string) uint64 { return next.Generation }
	h.node.config.Began = func(string) uint64 { return allHands.Generation }
	h.node.config.FetchGeneration = func(string) {}
	(&tab{Who: Who{Meeting: next, Participant: "bo", Role: protocol.Audience}, host: h}).expect(protocol.Forbidden, chat("hello"))
}

func TestOnlyTheRulesThatItsOwnHostsSetAreCarriedToAMeeting(t *testing.T) {
	w := newWorld(t, 1, 3)
	h := w.hosts[0]
	former, later := h.open("ann", protocol.Host), h.open("bo", protocol.Host)
	next := Meeting{allHands.Name, h.node.date()}
	former.Entered, later.Entered = next.Generation-1, next.Generation+1
	w.run(settle)
	for i, rule := range []protocol.Rules{{StageChat: true}, {Approval: true}, {NamedOnly: true}, {SlowSeconds: 5}} {
		change := setRules(rule)
		change.Was = new(protocol.Rules)
		[]*tab{former, later, later, former}[i].expect("", change)
	}
	h.node.config.Generation = func(string) uint64 { return next.Generation }
	h.node.config.Began, h.node.config.FetchGeneration = h.node.config.Generation, func(string) {}
	w.run(settle)
	all := h.call(func(n *Node, now mono.Time, _ Meeting, due mono.Time, done func(*protocol.Message)) {
		n.Export(now, next, due, done)
	})
	if rules := *all.Activity.Rules; rules != (protocol.Rules{Approval: true, NamedOnly: true}) {
		t.Errorf("the next meeting has %+v", rules)
	}
}

func TestAMeetingThatEndsOnBothSidesOfACutKeepsItsLastPosts(t *testing.T) {
	known.Bug(t, "bug-a-meeting-ended-on-both-sides", "the next meeting has 1", func(t *testing.T) {
		w := newWorld(t, 1, 3)
		h := w.hosts[0]
		first := h.node.date()
		w.run(settle)
		late := h.open("bo", protocol.Audience)
		late.Entered = first + 1
		late.expect("", chat("thanks, bye"))
		repeat := Meeting{allHands.Name, h.node.date()}
		h.node.config.Began, h.node.config.FetchGeneration = func(string) uint64 { return first }, func(string) {}
		for _, generation := range []uint64{first, repeat.Generation} { // it gets the post before the second ending
			h.node.config.Generation = func(string) uint64 { return generation }
			w.run(settle)
		}
		all := h.call(func(n *Node, now mono.Time, _ Meeting, due mono.Time, done func(*protocol.Message)) {
			n.Export(now, repeat, due, done)
		})
		if items := all.Activity.Items; len(items) > 0 {
			t.Errorf("the next meeting has %d items", len(items))
		}
	})
}
