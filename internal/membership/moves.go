package membership

import (
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
)

// A member may start again at other addresses. The log cannot take those before its voters have links, which may need
// those very addresses. So relays tell each other over HTTP where they are, and link by that until the log has it.

// move is a member as the log has it, and as it is.
type move struct{ from, to Member }

func (m Member) at(place Member) Member {
	m.Zone, m.Link, m.URL = place.Zone, place.Link, place.URL
	return m
}

// Placed is the Roster, with each member where it was last known to be. It is the same pointer until that changes.
func (n *Node) Placed() *Roster {
	roster := n.Roster()
	if n.placed != nil {
		return n.placed
	}
	maps.DeleteFunc(n.moves, func(name string, moved move) bool {
		m, _ := roster.Find(name)
		return m.Number != moved.from.Number || !m.samePlace(moved.from)
	})
	n.placed = &Roster{roster.Index, slices.Clone(roster.Members)}
	for i, m := range n.placed.Members {
		if moved, has := n.moves[m.Name]; has {
			n.placed.Members[i] = m.at(moved.to)
		} else if m.Name == n.config.Self.Name {
			n.placed.Members[i] = m.at(n.config.Self)
		}
	}
	return n.placed
}

// Moves are this relay, and the members that have moved and that it reaches. They are for another relay's TakeMoves.
func (n *Node) Moves() []Member {
	moves := []Member{n.config.Self}
	for _, m := range n.Placed().Members {
		if _, moved := n.moves[m.Name]; moved && n.reaches(m.ID()) {
			moves = append(moves, m)
		}
	}
	return moves
}

// TakeMoves notes where members are. A relay's word on itself does not count while another runs under its name.
func (n *Node) TakeMoves(moves []Member) {
	for i, to := range moves {
		from, found := n.Roster().Find(to.Name)
		known, _ := n.Placed().Find(to.Name)
		isMember := found && from.Stage < cluster.Left && !from.Listed && !to.Listed && from.Region == to.Region
		if isMember && to.ID() != n.id && !known.samePlace(to) && (i > 0 || n.refusal(to) == nil) {
			n.moves[to.Name], n.placed = move{from, to}, nil
		}
	}
}

// IsMember reports whether the roster has this relay, at whichever addresses.
func (n *Node) IsMember() bool {
	m, found := n.Roster().Find(n.config.Self.Name)
	return n.config.Self.Listed || found && m.Stage < cluster.Left && m.Region == n.config.Self.Region
}

func (n *Node) hasMoved() bool {
	m, found := n.Roster().Find(n.config.Self.Name)
	return found && !n.config.Self.Listed && !m.samePlace(n.config.Self)
}
