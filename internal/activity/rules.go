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
	if why := r.gateRunning(); why != nil {
		return why
	}
	standing, change := r.board.Rules(), board.Amendment{Rules: *q.Rules, Was: q.Was}
	stamp, why := r.stamp(q, standing.Replaced(change))
	if why := cmp.Or(why, r.hasRoom(useHosting)); why != nil {
		return why
	}
	ruling := standing.Amended(change, stamp)
	r.write(q, &board.Record{At: ruling.At, Rulings: []board.Ruling{ruling}})
	r.node.spread(q)
	return nil
}
