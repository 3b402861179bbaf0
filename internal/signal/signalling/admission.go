package signalling

import (
	"container/list"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// maxLoad is the shards' load beyond which new sessions are refused. What is left is for
	// keyframes, and for clients that come from a failed relay.
	maxLoad = 0.8
	// fullLoad is reached when they have no CPU to spare, or give layers up for want of it.
	fullLoad = 1
	// joinBurst is how many seconds' worth of new sessions may come at once.
	joinBurst = 10
	// strangerGrace is how long a connection with no join keeps its place from a newcomer.
	strangerGrace = time.Second
)

// holder is one participant of one meeting.
type holder struct{ meeting, participant string }

// place is what a client has been counted as.
type place struct {
	opened           mono.Time
	listed, stranger *list.Element // listed is nil unless it is counted at all
	halfOpen         bool
	count            *int // watchers or senders, once it has joined
	holder
}

func (p *place) counted() *place { return p }

// enter counts a new connection, if there is room.
func (n *Node) enter(c client) *refusal {
	limit := n.config.Cluster().Limits.MaxHandshakes
	if n.halfOpen >= limit {
		n.evictStranger()
	}
	switch {
	case n.closed:
		return refusedDraining
	case n.halfOpen >= limit:
		return &refusal{protocol.Overloaded, "too many clients are connecting at once"}
	}
	*c.counted() = place{opened: n.now, listed: n.clients.PushBack(c), stranger: n.strangers.PushBack(c), halfOpen: true}
	n.halfOpen++
	return nil
}

// evictStranger makes room for a handshake, so that those without a token cannot shut the relay by sitting still.
func (n *Node) evictStranger() {
	oldest := n.strangers.Front()
	if oldest == nil {
		return
	}
	if c := oldest.Value.(client); n.now.Sub(c.counted().opened) >= strangerGrace {
		c.close(&refusal{protocol.TimedOut, "no join came, and others are waiting"})
	}
}

func (n *Node) obstacle(count *int, lastResort bool) *refusal {
	switch {
	case n.draining:
		return refusedDraining
	case n.config.Cluster().Layout.BreaksTies(cluster.IDOf(n.config.Name)):
		return refusedTiebreaker
	case n.stranded && !lastResort:
		return refusedStranded
	case *count >= n.config.Cluster().Limits.MaxAttendees:
		return refusedFull
	}
	return nil
}

// checkCPU comes before any work on a join. One that publishes may turn out only to send, so it is left to admit.
func (n *Node) checkCPU(join *protocol.Message) *refusal {
	if len(join.Publish) == 0 && n.lacksCPU(join) {
		return refusedOverloaded
	}
	return nil
}

// lacksCPU is never true of one who is in the meeting already. It would only dial others, which are often as short.
func (n *Node) lacksCPU(join *protocol.Message) bool {
	return join.Resume == "" && !join.Again && n.config.Shards.Load() > maxLoad
}

// takesSenders is true for longer, since a sender costs little and everybody watches it. But a relay that is out of CPU
// of its own would stall it for them all, where another may not.
func (n *Node) takesSenders() bool {
	return n.config.Shards.Load() < fullLoad || n.config.Shards.Contended()
}

func (n *Node) logFull() bool { return n.config.LogFull != nil && n.config.LogFull() }

// admit counts a join at the moment that it is accepted.
func (n *Node) admit(c client, shown credentials, join *protocol.Message, watches bool) *refusal {
	count, who := &n.senders, holder{shown.claims.Meeting, shown.claims.Subject}
	if watches {
		count = &n.watchers
	}
	if n.lacksCPU(join) && (watches || !n.takesSenders()) {
		return refusedOverloaded
	}
	if why := n.obstacle(count, join.LastResort); why != nil && (why != refusedFull || !n.hasPlace(who, count, shown.storeToken)) {
		return why
	}
	if limit := n.config.Cluster().Limits.MaxConnectionsPerSubject; len(n.joined[who]) >= limit && !n.hasPlace(who, count, shown.storeToken) {
		return &refusal{protocol.Full, fmt.Sprintf("this token's subject has %d connections to the meeting on this relay, which is the limit", limit)}
	}
	if join.Resume == "" && n.logFull() {
		return refusedLogFull
	}
	if join.Resume == "" && !n.allow(n.joins) {
		return &refusal{protocol.Overloaded, "too many sessions are beginning at once"}
	}
	*count++
	n.noteLastResort()
	p := c.counted()
	p.count, p.holder = count, who
	n.strangers.Remove(p.stranger)
	n.joined[who] = append(n.joined[who], c)
	n.config.Rulings.Use(who.meeting, +1)
	return nil
}

// hasPlace reports whether a join resumes a session that has exactly one connection in a count. The resume will end that, so it needs no room.
func (n *Node) hasPlace(who holder, count *int, storeToken string) bool {
	id, genuine := n.config.Sessions.IDOf(storeToken)
	own := 0
	for _, c := range n.joined[who] {
		if conn, signalled := c.(*Conn); signalled && conn.count == count && conn.session.record.ID() == id {
			own++
		}
	}
	return genuine && own == 1
}

// endHandshake notes that a client's media is up, or never will be.
func (n *Node) endHandshake(c client) {
	if p := c.counted(); p.halfOpen {
		p.halfOpen = false
		n.halfOpen--
	}
}

// release gives back all that a client was counted as.
func (n *Node) release(c client) {
	p := c.counted()
	if p.listed == nil {
		return
	}
	n.endHandshake(c)
	n.clients.Remove(p.listed)
	n.strangers.Remove(p.stranger)
	p.listed = nil
	if p.count == nil {
		return
	}
	*p.count--
	n.config.Rulings.Use(p.meeting, -1)
	n.joined[p.holder] = slices.DeleteFunc(n.joined[p.holder], func(other client) bool { return other == c })
	if len(n.joined[p.holder]) == 0 {
		delete(n.joined, p.holder)
	}
}
