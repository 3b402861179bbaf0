package stream

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A writer sends what it commits straight to the replicas, and each answers when its disk has synced that.

const (
	// commitAgain is the wait before what a replica has not confirmed is sent again.
	commitAgain = 250 * time.Millisecond
	// commitWindow bounds what one stream sends a replica at once.
	commitWindow = 32 * maxPush
)

// commit is one of the node's own streams, while replicas have yet to confirm its end.
type commit struct {
	localCopy *localCopy
	// All before done is Committed, and all before sent has been sent once.
	done, sent Cursor
	synced     map[cluster.RelayID]Cursor
	againAt    mono.Time
}

// Commit is Append, and has the replicas save the record at once. It returns the cursor to give to Committed.
func (n *Node) Commit(name string, record []byte) (Cursor, error) {
	before := n.written
	if err := n.Append(name, record); err != nil {
		return 0, err
	}
	r := n.streams[ID{name, n.config.Self, n.config.Boot}]
	if n.commits.Get(r.id) == nil {
		start := r.end - (n.written - before)
		n.commits.Set(r.id, &commit{localCopy: r, done: start, sent: start, synced: map[cluster.RelayID]Cursor{}})
	}
	if n.place.keeps {
		n.await(r, r.end)
	}
	return r.end, nil
}

// Committed reports whether most of the region's replicas have saved this boot's stream of a topic up to a cursor.
func (n *Node) Committed(name string, upTo Cursor) bool {
	c := n.commits.Get(ID{name, n.config.Self, n.config.Boot})
	return c == nil || c.done >= upTo
}

// await has a stream synced without delay.
func (n *Node) await(r *localCopy, upTo Cursor) {
	r.awaited = max(r.awaited, upTo)
	n.disk.awaited = n.disk.awaited || r.end > r.saved
}

func (n *Node) replicate(now mono.Time) mono.Time {
	next := mono.Never
	for id, c := range n.commits.All() {
		r := c.localCopy
		c.done = max(c.done, r.first, n.quorumOf(c))
		if c.done >= r.end {
			n.commits.Delete(id)
			continue
		}
		again := c.againAt != 0 && now >= c.againAt
		for _, replica := range n.place.savers {
			from := c.sent
			if synced, answered := c.synced[replica]; again && answered {
				from = synced
			} else if again {
				from = c.done
			}
			n.sendCommit(replica, r, max(from, r.first))
		}
		if again && n.place.keeps {
			n.await(r, r.end)
		}
		if again || c.againAt == 0 {
			c.againAt = now.Add(commitAgain)
		}
		c.sent, next = r.end, min(next, c.againAt)
	}
	return next
}

// quorumOf is how far enough replicas have synced a stream.
func (n *Node) quorumOf(c *commit) Cursor {
	var synced []Cursor
	if n.place.keeps {
		synced = append(synced, c.localCopy.synced)
	}
	for _, replica := range n.place.savers {
		synced = append(synced, c.synced[replica])
	}
	if n.place.quorum == 0 || len(synced) < n.place.quorum {
		return 0
	}
	slices.Sort(synced)
	return synced[len(synced)-n.place.quorum]
}

func (n *Node) sendCommit(to cluster.RelayID, r *localCopy, from Cursor) {
	for last := min(r.end, from+commitWindow); from < last; from += maxPush {
		end := min(last, from+maxPush)
		n.config.Send(to, appendID(pack.Writer{kindCommit}, r.id).Uint(uint64(r.first)).Uint(uint64(end)).Bytes(r.between(from, end)))
	}
}

// receiveCommit answers at once if there is nothing to wait for, or a gap that the writer must fill.
func (n *Node) receiveCommit(from cluster.RelayID, fields *pack.Reader) {
	r, end := n.takeHead(from, fields, true)
	if r == nil {
		return
	}
	n.await(r, end)
	if end <= r.synced || end > r.top() {
		n.confirm(r)
	}
}

func (n *Node) confirm(r *localCopy) {
	if r.id.Relay != n.config.Self {
		n.config.Send(r.id.Relay, appendID(pack.Writer{kindSynced}, r.id).Uint(uint64(max(r.synced, r.first))))
	}
}

func (n *Node) receiveSynced(from cluster.RelayID, fields *pack.Reader) {
	if c, synced := n.commits.Get(readID(fields)), Cursor(fields.Uint()); c != nil && fields.OK() {
		c.synced[from] = synced // a replica that has lost its disk reports less
	}
}
