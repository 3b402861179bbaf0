package activity

import (
	"testing"

	"trunkline/internal/lab/known"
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
	known.Bug(t, "bug-a-co-hosts-setting-undoes-approval", "the rules are", func(t *testing.T) {
		w := newWorld(t, 1, 3, 3)
		ann, bo := w.hosts[0].open("ann", protocol.Host), w.hosts[4].open("bo", protocol.Host)
		w.run(settle)
		w.apart = betweenRegions
		approve, limit := setRules(protocol.Rules{Approval: true}), setRules(protocol.Rules{StageChat: true})
		approve.Was, limit.Was = new(protocol.Rules), new(protocol.Rules)
		ann.expect("", approve)
		bo.expect("", limit)
		w.apart = never
		w.run(2 * settle)
		if rules := w.hosts[1].call((*Node).Export).Activity.Rules; !rules.Approval || !rules.StageChat {
			t.Errorf("the rules are %+v", rules)
		}
	})
}
