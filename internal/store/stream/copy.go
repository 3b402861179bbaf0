package stream

import (
	"cmp"
	"container/list"
	"slices"

	"trunkline/internal/base/pack"
)

// localCopy is one node's part of one stream. Each record has its length before it.
type localCopy struct {
	id    ID
	topic *topic
	data  []byte // from first on; it can end within a record
	first Cursor
	end   Cursor // of the last whole record
	// The disk has been given all up to saved, and has synced all up to synced. Its writer waits to hear that of awaited.
	saved, synced, awaited Cursor
	// target is what was on offer when the node last began to catch up.
	target Cursor

	change  *list.Element // in Node.changes
	version uint64        // of its last change, or zero if peers need not hear of it

	copies  []copyAt
	offers  []offer
	onFirst offer   // of the region's first replica, even if that has no more
	asked   Cursor  // all before it is here, is on its way, or is in lost
	lost    []span  // to be asked for again, in order, since a peer may have only the first
	early   []piece // beyond a gap, in order
}

// offer is how far a peer has a stream.
type offer struct {
	peer *peer
	end  Cursor
}

type span struct{ from, to Cursor }

type piece struct {
	at   Cursor
	data []byte
}

// top is the cursor after data.
func (r *localCopy) top() Cursor { return r.first + Cursor(len(r.data)) }

func (r *localCopy) between(from, to Cursor) []byte { return r.data[from-r.first : to-r.first] }

// insert takes bytes in any order, and more than once.
func (r *localCopy) insert(at Cursor, data []byte) {
	i, _ := slices.BinarySearchFunc(r.early, at, func(p piece, at Cursor) int { return cmp.Compare(p.at, at) })
	r.early = slices.Insert(r.early, i, piece{at, slices.Clone(data)})
	r.join()
}

// join moves the pieces that no gap holds back into data.
func (r *localCopy) join() {
	joined := 0
	for ; joined < len(r.early) && r.early[joined].at <= r.top(); joined++ {
		p := r.early[joined]
		r.data = append(r.data, p.data[min(r.top()-p.at, Cursor(len(p.data))):]...)
	}
	r.early, r.asked = slices.Delete(r.early, 0, joined), max(r.asked, r.top())
	for records := pack.NewReader(r.between(r.end, r.top())); ; r.end = r.top() - Cursor(len(records.Rest())) {
		records.Bytes()
		if !records.OK() {
			return
		}
	}
}

func (r *localCopy) trim(before Cursor) {
	r.data = append([]byte(nil), r.between(min(before, r.top()), r.top())...)
	r.first, r.end = before, max(r.end, before)
	r.join()
}

// offered is the farthest that any peer has it.
func (r *localCopy) offered() (end Cursor) {
	for _, o := range r.offers {
		end = max(end, o.end)
	}
	return end
}

// setOffer replaces what a peer has said. An end of zero withdraws it.
func (r *localCopy) setOffer(p *peer, end Cursor) {
	r.offers = slices.DeleteFunc(r.offers, func(o offer) bool { return o.peer == p || o.end <= r.end })
	if end > r.end {
		r.offers = append(r.offers, offer{p, end})
	}
}
