package signalling

import (
	"time"

	"trunkline/internal/base/ordered"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// evacuationSpan is how long the clients of a stranded relay get to find a better one. It covers a round of silent relays.
const evacuationSpan = 5 * time.Second

// evacuation is a stranded relay's test of whether the missing relays are alive. It cannot tell a cut from a silent death,
// but its clients can: they leave for the other side, or find none and stay.
type evacuation struct {
	asked         int // clients
	began, endsAt mono.Time
	// refuge says that a client has come for want of a better relay.
	refuge bool
	// retries has those of each guest.
	retries ordered.Map[holder, retries]
}

// SetStranded tells whether the relay is cut off, and again when its company changes. While it is,
// clients are sent elsewhere, until they have shown that there is no better place.
func (n *Node) SetStranded(now mono.Time, stranded bool) {
	n.now, n.evacuation = now, evacuation{endsAt: mono.Never}
	switch {
	case n.draining:
	case stranded:
		n.evacuation = evacuation{asked: n.signalled(), began: now, endsAt: now.Add(evacuationSpan)}
		n.closeReserved(refusedStranded)
		n.sweepBy(now)
		n.tellAll(n.move(refusedStranded))
	case n.stranded:
		n.tellAll(&protocol.Message{Type: protocol.Stay})
	}
	n.stranded = stranded
}

// noteLastResort begins another evacuation, with a client that has come for want of a better relay.
func (n *Node) noteLastResort() {
	if n.stranded && n.evacuation.endsAt == mono.Never {
		n.evacuation.endsAt, n.evacuation.refuge = n.now.Add(evacuationSpan), true
	}
}

// endEvacuation keeps the clients if most are still here. A relay that stalls goes on asking, since any other is better.
func (n *Node) endEvacuation() {
	n.evacuation.endsAt = mono.Never
	here := n.signalled()
	stayed := 2*here > n.evacuation.asked || n.evacuation.refuge && here > 0
	if stayed && n.config.Reach().Company.Relays > 0 && !n.draining {
		n.config.Log.Warn("much of the cluster is out of reach, and clients find no better relay: this one serves on")
		n.SetStranded(n.now, false)
	}
}

// Unfit says why a load balancer should pass this relay over, or is empty. Being stranded is no reason until the relay is
// alone or its clients have left: after a silent outage it may hold for every relay that runs.
func (n *Node) Unfit() protocol.Reason {
	switch {
	case n.draining:
		return protocol.Draining
	case n.stranded && (n.config.Reach().Company.Relays <= 1 || n.evacuated()):
		return protocol.Stranded
	}
	return ""
}

// evacuated reports whether most clients have found a better relay.
func (n *Node) evacuated() bool { return 2*n.signalled() < n.evacuation.asked }

// signalled counts the clients that can be asked to move, which WHIP and WHEP clients cannot.
func (n *Node) signalled() (count int) {
	for c := range n.all() {
		if conn, ok := c.(*Conn); ok && conn.session != nil {
			count++
		}
	}
	return count
}
