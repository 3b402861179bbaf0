package stream

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A node numbers the changes to its heads. A peer subscribes from a number on, and is sent each head that has changed since.

const (
	// batchFor gathers changes. A subscriber beyond a trunk then gets one datagram, and one in the region up to localPages.
	batchFor   = 40 * time.Millisecond
	localPages = 16
	// With Config.Push, a first replica gives a trunk up to pushPages, and its own region waits for nearBatch.
	// Other relays' heads only make up for losses and failures then, so they wait for spareBatch.
	pushPages             = 4
	nearBatch, spareBatch = 80 * time.Millisecond, 500 * time.Millisecond
	// payload leaves room for headers in a datagram of 1,200 bytes.
	payload = 1100
)

// The first byte of a datagram. An unknown kind is ignored.
const (
	kindPoll      = iota // the boot and version that the sender last heard of
	kindHeads            // the sender's boot, the versions from and to, two flags, and then for each stream its id, first, end and last bytes
	kindRequest          // an id, and then for each span its stream's id, its start and its length
	kindReply            // that id, and then for each span its stream's first cursor and the bytes, or none
	kindCommit           // from a writer: a stream's id, first, end and last bytes
	kindSynced           // to a writer: a stream's id, and how far it is on disk
	kindAskSynced        // from a relay that is leaving: for each stream its id and end
	kindAreSynced        // to it: for each its id, and how far it is on disk
	kindFailing          // to any relay that polls or waits: the sender's disk fails or hangs
)

type subscriber struct {
	sent     uint64 // the version
	owed     bool   // a datagram, though nothing has changed: it has polled, or could not tell that it has lost the last
	polledAt mono.Time
	nextAt   mono.Time
}

func appendID(w pack.Writer, id ID) pack.Writer {
	return w.Text(id.Topic).Uint32(uint32(id.Relay)).Uint(id.Boot)
}

func readID(r *pack.Reader) ID { return ID{r.Text(), cluster.RelayID(r.Uint32()), r.Uint()} }

// Receive takes a datagram from another relay, and does not keep it.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, datagram []byte) {
	r := pack.NewReader(datagram)
	kind, p := r.Byte(), n.peers.Get(from)
	if (kind == kindPoll || kind == kindCommit || kind == kindAskSynced) && n.disk.failing(now) {
		n.config.Send(from, []byte{kindFailing})
	}
	switch {
	case kind == kindFailing:
		n.noteFailing(now, from)
	case kind == kindPoll:
		n.receivePoll(now, from, &r)
	case kind == kindRequest:
		n.receiveRequest(from, &r)
	case kind == kindCommit:
		n.receiveCommit(from, &r)
	case kind == kindSynced:
		n.receiveSynced(from, &r)
	case kind == kindAskSynced:
		n.receiveAskSynced(now, from, &r)
	case kind == kindAreSynced:
		n.receiveAreSynced(from, &r)
	case kind == kindHeads && p != nil:
		n.receiveHeads(now, p, &r)
	case kind == kindReply && p != nil:
		n.receiveReply(now, p, &r)
	}
}

func (n *Node) poll(now mono.Time) mono.Time {
	next := mono.Never
	for _, p := range n.peers.All() {
		if now >= p.pollAt {
			p.polledAt, p.pollAt = now, now.Add(pollEvery)
			if p.boot == 0 && now.Sub(p.heardAt) < pollEvery {
				p.pollAt = now.Add(pollAgain) // a link that has just come up may drop the first
			}
			n.config.Send(p.id, pack.Writer{kindPoll}.Uint(p.boot).Uint(p.version))
		}
		next = min(next, p.pollAt)
	}
	return next
}

func (n *Node) receivePoll(now mono.Time, from cluster.RelayID, r *pack.Reader) {
	boot, version := r.Uint(), r.Uint()
	if !r.OK() {
		return
	}
	if boot != n.config.Boot {
		version = 0
	}
	n.subscribers.Set(from, &subscriber{sent: min(version, n.version), owed: true, polledAt: now})
}

func (n *Node) publish(now mono.Time) mono.Time {
	next := mono.Never
	for id, s := range n.subscribers.All() {
		if now.Sub(s.polledAt) > silentAfter {
			n.subscribers.Delete(id)
			continue
		}
		if now >= s.nextAt && (s.owed || s.sent < n.version) {
			wait, pages := n.paceFor(id)
			s.owed, s.nextAt = s.sent < n.version, now.Add(wait)
			n.sendHeads(id, s, pages)
			if s.sent < n.version {
				s.nextAt = now.Add(batchFor)
			}
		}
		if s.owed || s.sent < n.version {
			next = min(next, s.nextAt)
		}
	}
	return next
}

// paceFor gives the time between two batches of heads, and the most datagrams of one.
func (n *Node) paceFor(to cluster.RelayID) (wait time.Duration, pages int) {
	switch near := n.place.inRegion(to); {
	case !n.config.Push && near:
		return batchFor, localPages
	case !n.config.Push:
		return batchFor, 1
	case !near:
		return batchFor, pushPages
	case n.place.first == n.config.Self:
		return nearBatch, localPages
	}
	return spareBatch, localPages
}

func (n *Node) sendHeads(to cluster.RelayID, s *subscriber, pages int) {
	oldest := n.changes.Back()
	for oldest != nil && oldest.Prev() != nil && copyIn(oldest.Prev()).version > s.sent {
		oldest = oldest.Prev()
	}
	for e := oldest; pages > 0; pages-- {
		var heads pack.Writer
		upTo := n.version
		for ; e != nil; e = e.Next() {
			r := copyIn(e)
			if r.version <= s.sent {
				continue
			}
			end, last := r.end, n.unpushed(r, to)
			if !n.place.passesOn(r.id, to) {
				end, last = r.first, nil
			}
			more := appendID(heads, r.id).Uint(uint64(r.first)).Uint(uint64(end)).Bytes(last)
			if len(more) > payload {
				upTo = r.version - 1
				break
			}
			heads = more
			if c := r.copyOn(to); c != nil {
				c.pushed = max(c.pushed, end)
			}
		}
		n.config.Send(to, pack.Writer{kindHeads}.Uint(n.config.Boot).Uint(s.sent).Uint(upTo).Bool(e == nil).Bool(n.whole).Fixed(withPartial(heads, n.whole && !n.hasHistory)))
		s.sent = upTo
		if e == nil {
			return
		}
	}
}

func (n *Node) receiveHeads(now mono.Time, p *peer, r *pack.Reader) {
	boot, from, to, all, whole := r.Uint(), r.Uint(), r.Uint(), r.Bool(), r.Bool()
	if !r.OK() {
		return
	}
	if boot != p.boot {
		p.boot = boot
		n.forgetOffers(p)
	}
	told := p.told
	p.heardAt = now
	if from <= p.version {
		p.version, p.told, p.whole = max(p.version, to), p.told || all, whole && (p.whole || all)
	} else { // some have been lost
		p.pollAt = min(p.pollAt, max(now, p.polledAt.Add(pollAgain)))
	}
	for len(r.Rest()) > 1 {
		n.takeHead(p.id, r, false)
	}
	p.partial = !whole || len(r.Rest()) == 1
	if p.told && !told {
		n.noteListed(p)
	}
}

// takeHead reads one stream's id, first, end and last bytes. It returns that end, and the copy if there is one.
// A writer's bytes are always taken, since it may count this relay as a replica before this relay does.
func (n *Node) takeHead(from cluster.RelayID, fields *pack.Reader, committed bool) (*localCopy, Cursor) {
	id, first, end, last := readID(fields), Cursor(fields.Uint()), Cursor(fields.Uint()), fields.Bytes()
	if !fields.OK() || len(id.Topic) > MaxTopic || Cursor(len(last)) > end {
		return nil, 0
	}
	r := n.streams[id]
	if r == nil && end > first {
		r = n.localCopy(id, first)
	}
	if r == nil {
		return nil, 0
	}
	n.takeFirst(r, first)
	if committed || n.holds(r) {
		n.takeBytes(r, end, last)
	}
	if p := n.peers.Get(from); p != nil {
		n.noteCopy(r, from, first, end)
		n.takeOffer(r, p, end)
		if from == n.place.first {
			r.onFirst = offer{p, end}
		}
	}
	return r, end
}

func (n *Node) takeOffer(r *localCopy, p *peer, end Cursor) {
	for _, o := range r.offers {
		if o.peer == p {
			end = max(end, o.end) // datagrams can pass each other
		}
	}
	r.setOffer(p, end)
	n.consider(r)
}

// takeFirst acts on a peer's first cursor. It may be news of a trim, or show that the peer has missed one.
func (n *Node) takeFirst(r *localCopy, first Cursor) {
	passesOn := len(r.data) > 0 || n.place.keeps
	if first > r.first {
		n.trim(r, first)
		if passesOn {
			n.announce(r)
		}
	} else if first < r.first {
		n.announce(r)
	}
}
