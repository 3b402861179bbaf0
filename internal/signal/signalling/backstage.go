package signalling

import (
	"slices"
	"strings"

	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// room is where the session's media and seat are.
func (s *clientSession) room() string { return s.standing.Phase().Room(s.claims.Meeting) }

// changePhase follows a standing of another phase than before. A sender is never on air while it has been told that it is backstage.
func (s *clientSession) changePhase() {
	if s.superseded { // its sources have gone on elsewhere
		s.conn.close(storeRefusal(session.ErrSuperseded))
		return
	}
	s.unseat()
	s.withheld.note(s.standing)
	if !s.standing.Rehearses() {
		s.tellStanding()
	}
	s.media.SetPhase(s.standing.Phase(), s.forwardable(s.state.Publications))
	if s.standing.Rehearses() {
		s.goingOffAir++
		s.media.Barrier(func() { s.node.post(s.tellOffAir) })
	}
	if s.seating.wanted {
		s.watchSeats()
		s.sit()
	}
}

func (s *clientSession) tellOffAir() {
	s.goingOffAir--
	if !s.conn.closed {
		s.tellStanding()
	}
}

// describeStanding is all that a client is told of a standing.
func describeStanding(kind protocol.Type, standing moderation.Standing) *protocol.Message {
	return &protocol.Message{
		Type: kind, Role: standing.Role, Muted: standing.Withheld(), Backstage: standing.Backstage, Event: standing.Event, Recording: standing.Recording,
		Over: standing.Over, KeepsLinks: standing.KeepsLinks, OffAir: standing.OffAir,
	}
}

func toldAlike(a, b moderation.Standing) bool {
	return a.Role == b.Role && slices.Equal(a.Withheld(), b.Withheld()) && a.Backstage == b.Backstage && a.Event == b.Event && a.Recording == b.Recording &&
		a.Over == b.Over && a.KeepsLinks == b.KeepsLinks && a.OffAir == b.OffAir && a.Scene.Equal(b.Scene)
}

// find looks for people on every relay, for a host.
func (s *clientSession) find(m *protocol.Message) *refusal {
	switch {
	case s.standing.Role != protocol.Host || s.node.config.Find == nil:
		return &refusal{protocol.Forbidden, "only a host may look for people"}
	case strings.TrimSpace(m.Name) == "" || len(m.Name) > ledger.MaxText:
		return badRequest("give a part of a name or an id")
	case s.finding:
		return &refusal{protocol.RateLimited, "the last find has no reply yet"}
	}
	s.finding = true
	s.node.config.Find(s.claims.Meeting, m.Name, later(s.node, func(found *protocol.Message) {
		s.finding, found.Type, found.ID = false, protocol.Ack, m.ID
		s.conn.send(found)
	}))
	return nil
}

// phase holds a player whatever its token's role, since it may feed a hall or a broadcast.
func (g *Guest) phase() media.Phase {
	if len(g.publications) == 0 && g.standing.Backstage != 0 {
		return media.Held
	}
	return g.standing.Phase()
}
