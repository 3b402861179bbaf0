package activity

import (
	"testing"

	"trunkline/protocol"
)

func TestAChangeOfOneRuleKeepsAnotherThatItsHostHadNotSeen(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	ann, bo := w.hosts[0].open("ann", protocol.Host), w.hosts[4].open("bo", protocol.Host)
	ann.expect("", setRules(protocol.Rules{Approval: true, SlowSeconds: 5}))
	stale := setRules(protocol.Rules{StageChat: true})
	stale.Was = &protocol.Rules{SlowSeconds: 5}
	bo.expect("", stale)
	if rules := w.hosts[1].call((*Node).Export).Activity.Rules; *rules != (protocol.Rules{Approval: true, StageChat: true}) {
		t.Errorf("the rules are %+v", rules)
	}
}

func TestChangesOfTwoRulesOnBothSidesOfACutBothStand(t *testing.T) {
	for _, erasers := range [][]int{nil, {0}, {4}, {0, 4}} {
		w := newWorld(t, 1, 3, 3)
		ann, bo := w.hosts[0].open("ann", protocol.Host), w.hosts[4].open("bo", protocol.Host)
		w.run(settle)
		w.partUnseen(betweenRegions)
		approve, limit := setRules(protocol.Rules{Approval: true}), setRules(protocol.Rules{StageChat: true})
		approve.Was, limit.Was = new(protocol.Rules), new(protocol.Rules)
		bo.send(limit, func(reply *protocol.Message) {
			if reply.Type == protocol.Ack || !reply.Applied {
				t.Errorf("the side that is losing touch answers %+v", reply)
			}
		})
		ann.expect("", approve)
		bo.expectPutOff(setRules(protocol.Rules{}))
		for _, i := range erasers {
			w.hosts[i].call((*Node).Erase)
		}
		w.apart = never
		w.run(3 * expireEvery)
		for range 2 {
			for _, h := range w.hosts {
				if rules := h.call((*Node).Export).Activity.Rules; !rules.Approval || !rules.StageChat {
					t.Fatalf("with erasures on %v, the rules are %+v", erasers, rules)
				}
			}
			w.restartAll()
		}
	}
}

func TestADelayedChangeIsSupersededOnlyByOneOfItsOwnRule(t *testing.T) {
	w := newWorld(t, 1, 3)
	ann := w.hosts[0].open("ann", protocol.Host)
	w.run(settle)
	first := ann.version
	change := func(rules protocol.Rules, version uint64) protocol.Message {
		m := setRules(rules)
		m.Was, m.Version = new(protocol.Rules), first+version
		return m
	}
	ann.expect("", change(protocol.Rules{SlowSeconds: 5}, 3))
	ann.expect(protocol.Superseded, change(protocol.Rules{SlowSeconds: 30}, 2))
	ann.expect("", change(protocol.Rules{Approval: true}, 1))
	if rules := w.hosts[1].call((*Node).Export).Activity.Rules; *rules != (protocol.Rules{Approval: true, SlowSeconds: 5}) {
		t.Errorf("the rules are %+v", rules)
	}
}
