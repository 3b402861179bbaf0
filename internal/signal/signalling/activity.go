package signalling

import (
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Activity connects a Node to its relay's questions, polls, chat, captions and reactions.
type Activity struct {
	// Do runs a task on the activity's node, after those before it. That delivers in this Node's turns.
	Do func(task func(mono.Time, *activity.Node))
	// Generation is a moderation.Store's.
	Generation func(meeting string) uint64
}

func (s *clientSession) who() activity.Who {
	meeting := activity.Meeting{Name: s.claims.Meeting, Generation: max(s.node.config.Activity.Generation(s.claims.Meeting), s.claimed)}
	who := activity.Who{
		Meeting: meeting, Participant: s.claims.Subject, Name: s.claims.Name, Role: s.standing.Role,
		Captioner: s.claims.Role == protocol.Captioner || s.claims.Captions, Backstage: s.standing.Rehearses(), Held: s.standing.Held(),
	}
	if s.claims.Generation != meeting.Generation {
		who.Entered = uint64(moderation.EntryOf(s.claims).Issued)
	}
	return who
}

// credibleGeneration is the one that a token claims, if that can be the date of an ending which a cut has kept from this relay.
func (n *Node) credibleGeneration(claims token.Claims) uint64 {
	claimed := max(claims.Generation, claims.LeastGeneration)
	if claimed <= n.config.Activity.Generation(claims.Meeting) {
		return 0
	}
	age, members := n.date().Sub(time.UnixMilli(int64(claimed))), cluster.CountMembers(n.config.Cluster().Layout.Relays())
	if age < -2*token.ClockSkew || age > ledger.Retention || n.config.Reach().Company.Relays >= members {
		return 0
	}
	return claimed
}

// follow has the client told of its meeting's activity, if its join asks for that.
func (s *clientSession) follow(wanted bool) {
	if !wanted || s.node.config.Activity.Do == nil {
		return
	}
	s.claimed = max(s.claimed, s.node.credibleGeneration(s.claims))
	former, member := s.member, &activity.Member{Who: s.who()}
	member.Send = func(message *protocol.Message, text []byte) {
		if s.member == member {
			s.conn.socket.Send(message, text)
		}
	}
	s.member = member
	s.node.config.Activity.Do(func(now mono.Time, a *activity.Node) {
		a.Enter(now, member)
		if former != nil {
			a.Leave(now, former)
		}
	})
}

// refollow starts the client again if it may now see more, or less.
func (s *clientSession) refollow() {
	if s.member != nil && !s.member.SeesAs(s.who()) {
		s.follow(true)
	}
}

func (s *clientSession) unfollow() {
	if member := s.member; member != nil {
		s.member = nil
		s.node.config.Activity.Do(func(now mono.Time, a *activity.Node) { a.Leave(now, member) })
	}
}

// takePart passes on a request about the meeting's activity, and refuses one of any other type.
func (s *clientSession) takePart(r request) *refusal {
	switch {
	case !activity.Serves(r.Type):
		return badRequest("unknown request type %q", r.Type)
	case s.member == nil:
		return badRequest("join with follows before a %s", r.Type)
	}
	who := s.who()
	if who.Meeting.Generation != max(s.standing.Generation(), s.claimed) { // the store has an ending whose news is still queued
		if why := barred(s.node.config.Rulings.Standing(s.claims)); why != nil {
			return why
		}
	}
	s.node.config.Activity.Do(func(now mono.Time, a *activity.Node) { a.Ask(now, who, r.Message, r.due, s.conn.send) })
	return nil
}
