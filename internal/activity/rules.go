package activity

import (
	"cmp"

	"trunkline/internal/activity/board"
	"trunkline/protocol"
)

func (r *room) setRules(q *request) *refusal {
	switch {
	case q.who.Role != protocol.Host:
		return refuse(protocol.Forbidden, "only a host may do that")
	case q.Rules == nil || q.Rules.SlowSeconds < 0 || q.Rules.SlowSeconds > maxSlowSeconds:
		return refuse(protocol.BadRequest, "state the rules, with slow_seconds from 0 to %d", maxSlowSeconds)
	}
	stamp, why := r.stamp(q, r.board.Rules().Stamp)
	if why := cmp.Or(why, r.hasRoom(useHosting)); why != nil {
		return why
	}
	rules := *q.Rules
	if q.Was != nil {
		rules = amend(r.board.Rules().Rules, *q.Was, rules)
	}
	r.write(q, &board.Record{At: stamp.At, Rulings: []board.Ruling{{Stamp: stamp, Rules: rules, Entered: r.entered(q)}}})
	q.round = r.node.newRound()
	return nil
}

// amend makes a host's change to rules that another may have changed since.
func amend(rules, was, wished protocol.Rules) protocol.Rules {
	change(&rules.StageChat, was.StageChat, wished.StageChat)
	change(&rules.SlowSeconds, was.SlowSeconds, wished.SlowSeconds)
	change(&rules.Approval, was.Approval, wished.Approval)
	change(&rules.NamedOnly, was.NamedOnly, wished.NamedOnly)
	return rules
}

func change[T comparable](rule *T, was, wished T) {
	if wished != was {
		*rule = wished
	}
}
