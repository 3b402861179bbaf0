package stream

import (
	"cmp"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// Each request asks for one datagram of bytes. So the asker alone sets the pace, and a loss costs only what was lost.

const (
	// maxAhead bounds what waits behind a gap in one stream.
	maxAhead = 1 << 20
	// spanCost is the most that a span adds to a reply besides its bytes, or to a request besides its topic.
	spanCost = 32
)

// Fetches reports whether a datagram is a request or its reply. The time that those wait bounds how fast a node catches up.
func Fetches(datagram []byte) bool {
	return len(datagram) > 0 && (datagram[0] == kindRequest || datagram[0] == kindReply)
}

// Fetching reports whether the node has more to ask for.
func (n *Node) Fetching() bool { return n.wanted.Len() > 0 }

type request struct {
	id     uint64
	sentAt mono.Time
	wants  []want
	size   int // an upper bound on it, and on its reply
}

type want struct {
	localCopy *localCopy
	span
}

func (n *Node) holds(r *localCopy) bool { return n.place.keeps || n.follows[r.id.Topic] != nil }

func (n *Node) consider(r *localCopy) {
	if len(r.offers) > 0 && n.holds(r) {
		n.wanted.Set(r.id, r)
	}
}

func (n *Node) reconsider() {
	n.offeredBytes = 0
	for e := n.changes.Front(); e != nil; e = e.Next() {
		r := copyIn(e)
		n.consider(r)
		n.offeredBytes += int(max(r.end, r.offered()) - r.first)
	}
}

// lacks returns the next bytes to ask for, and the peer to ask. That is one in the region if any has them, and the first with room.
func (r *localCopy) lacks() (lacking span, source *peer) {
	for len(r.lost) > 0 && r.lost[0].to <= r.top() {
		r.lost = r.lost[1:]
	}
	lacking = span{r.asked, r.top() + maxAhead}
	if len(r.lost) > 0 {
		r.lost[0].from = max(r.lost[0].from, r.top())
		lacking = r.lost[0]
	}
	var best offer
	for _, o := range r.offers {
		if o.end > lacking.from && lacking.to > lacking.from && (best.peer == nil || o.peer.betterThan(best.peer)) {
			best = o
		}
	}
	return span{lacking.from, min(lacking.to, best.end)}, best.peer
}

func (p *peer) betterThan(other *peer) bool {
	if p.window.stalled != other.window.stalled {
		return other.window.stalled
	}
	if p.local != other.local {
		return p.local
	}
	return p.window.opensAt() < other.window.opensAt()
}

// claim notes that the first bytes that it lacks have been asked for.
func (r *localCopy) claim(upTo Cursor) {
	if len(r.lost) == 0 {
		r.asked = upTo
		return
	}
	r.lost[0].from = upTo
	if upTo == r.lost[0].to {
		r.lost = r.lost[1:]
	}
}

func (n *Node) fetch(now mono.Time) mono.Time {
	for _, p := range n.peers.All() {
		for p.window.oldestIsLost(now) {
			n.askAgain(p.window.lose(now))
		}
	}
	next := mono.Never
	for _, r := range n.wanted.All() {
		next = min(next, n.ask(now, r))
	}
	for _, p := range n.peers.All() {
		n.sendDraft(now, p)
		next = min(next, p.window.deadline())
	}
	return next
}

// ask puts what a copy lacks into its peers' requests. It returns when there is room for more.
func (n *Node) ask(now mono.Time, r *localCopy) mono.Time {
	for {
		lacking, p := r.lacks()
		if p == nil || !n.holds(r) || n.full(r) {
			n.wanted.Delete(r.id)
			return mono.Never
		}
		if at := p.window.opensAt(); at > now {
			return at
		}
		trickles := n.trickles(now, r, p)
		if trickles && p.trickleAt > now {
			return p.trickleAt.Add(trickleBurst)
		}
		draft, cost := &p.window.draft, spanCost+len(r.id.Topic)
		if draft.size+cost >= payload {
			n.sendDraft(now, p)
			continue
		}
		lacking.to = min(lacking.to, lacking.from+Cursor(payload-draft.size-cost))
		r.claim(lacking.to)
		if trickles {
			p.trickle(now, cost+int(lacking.to-lacking.from))
		}
		draft.wants, draft.size = append(draft.wants, want{r, lacking}), draft.size+cost+int(lacking.to-lacking.from)
	}
}

func (n *Node) sendDraft(now mono.Time, p *peer) {
	if len(p.window.draft.wants) == 0 {
		return
	}
	n.requests++
	datagram := pack.Writer{kindRequest}.Uint(n.requests)
	for _, w := range p.window.draft.wants {
		datagram = appendID(datagram, w.localCopy.id).Uint(uint64(w.from)).Uint(uint64(w.to - w.from))
	}
	p.window.launch(now, n.requests)
	n.config.Send(p.id, datagram)
}

func (n *Node) askAgain(lost request) {
	for _, w := range lost.wants {
		i, _ := slices.BinarySearchFunc(w.localCopy.lost, w.from, func(s span, from Cursor) int { return cmp.Compare(s.from, from) })
		w.localCopy.lost = slices.Insert(w.localCopy.lost, i, w.span)
		n.consider(w.localCopy)
	}
}

func (n *Node) receiveRequest(from cluster.RelayID, r *pack.Reader) {
	reply := pack.Writer{kindReply}.Uint(r.Uint())
	for len(r.Rest()) > 0 && len(reply) < payload {
		held, at, length := n.streams[readID(r)], Cursor(r.Uint()), Cursor(r.Uint())
		var first Cursor
		var data []byte
		if held != nil {
			first = held.first
			if first <= at && at <= held.end && length <= held.end-at && length <= Cursor(payload) {
				data = held.between(at, at+length)
			}
		}
		reply = reply.Uint(uint64(first)).Bytes(data)
	}
	if r.OK() {
		n.config.Send(from, reply)
	}
}

func (n *Node) receiveReply(now mono.Time, p *peer, r *pack.Reader) {
	for _, w := range p.window.land(now, r.Uint()).wants {
		first, data := Cursor(r.Uint()), r.Bytes()
		if n.streams[w.localCopy.id] != w.localCopy {
			continue
		}
		n.takeFirst(w.localCopy, first)
		if len(data) == int(w.to-w.from) {
			n.insert(w.localCopy, w.from, data)
			n.consider(w.localCopy)
			continue
		}
		if first <= w.from { // so it has lost what it offered
			w.localCopy.setOffer(p, 0)
		}
		n.askAgain(request{wants: []want{w}})
	}
}
