package cascade

import (
	"slices"
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// When the far gateway of a trunk dies, this end usually gets the next link too. It then goes on sending what
// the dead one had asked for, from the first packet that came back, a round trip before the new one could ask.

// unaskedSpan is how long after the death such a branch waits for a link, and for the new gateway to ask for it too.
const unaskedSpan = 800 * time.Millisecond

// orphan keeps a source's branch on a trunk link whose far end has died.
func (s *source) orphan(peer *mesh.Peer) {
	for _, b := range s.branches {
		if b.peer.Peer == peer && b.unaskedUntil == 0 {
			b.unaskedUntil, s.orphans = peer.Link.LastHeard().Add(unaskedSpan), append(s.orphans, b)
		}
	}
}

// adopt gives each trunk's new link the branch of its last one.
func (n *Node) adopt(now mono.Time, s *source) {
	var waiting []*branch
	for _, b := range s.orphans {
		i := slices.IndexFunc(n.neighbours, func(to *neighbour) bool { return to.Region == b.peer.Region })
		if i < 0 {
			waiting = append(waiting, b)
		} else if s.branch(n.neighbours[i]) == nil {
			b.peer, b.briefed, s.branches = n.neighbours[i], false, append(s.branches, b)
			n.resumeBranch(now, s, b)
		}
	}
	s.orphans = waiting
}

func (n *Node) resumeBranch(now mono.Time, s *source, b *branch) {
	for layer := range protocol.Layer(protocol.LayerCount) {
		if !s.isMicrophone() && b.marks[layer].from != 0 && (b.carried(s.hasFloor()) & b.allowed).Has(layer) {
			n.replay(now, s, layer, b)
		}
	}
}

func (n *Node) dropUnasked(now mono.Time, s *source) {
	overdue := func(b *branch) bool { return b.unaskedUntil != 0 && now >= b.unaskedUntil }
	if s.orphans = slices.DeleteFunc(s.orphans, overdue); slices.ContainsFunc(s.branches, overdue) {
		s.branches = slices.DeleteFunc(s.branches, overdue)
		n.touch(s)
	}
}
