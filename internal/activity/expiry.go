package activity

import (
	"math"
	"slices"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/store/stream"
)

// Records expire when none follows them for Retention. Their dates still show that gap if an old disk brings them back
// to a meeting that is in use again, when the erasures and deletions that covered them have gone.

// longestCut is how long most relays put off an expiry for those that are away. Dead ones would otherwise fill the cluster.
const longestCut = 30 * 24 * time.Hour

// spell has the first and last dates of records with no such gap among them.
type spell struct{ first, last uint64 }

// firstDate is that of the oldest record that begins a stream.
func (n *Node) firstDate(heads []stream.Head) uint64 {
	first := n.date()
	for _, head := range heads {
		for _, record := range n.streams.Read(head.ID, 0) {
			first = min(first, board.DateOf(record))
			break
		}
	}
	return first
}

// expiredUpTo gives the last date in some streams that has expired, and the last of the spell after it. Either may be zero.
func (n *Node) expiredUpTo(heads []stream.Head, isOver func(date uint64) bool) (expired, next uint64) {
	if !isOver(n.firstDate(heads)) {
		return 0, 0
	}
	dates := []uint64{math.MaxUint64}
	for _, head := range heads {
		for _, record := range n.streams.Read(head.ID, 0) {
			dates = append(dates, board.DateOf(record))
		}
	}
	slices.Sort(dates)
	for i, date := range dates[:len(dates)-1] {
		if dates[i+1]-date <= uint64(Retention.Milliseconds()) {
			continue
		}
		if !isOver(date) {
			return expired, date
		}
		expired = date
	}
	return expired, 0
}

// mayTrim is isOver once no relays can have gone on writing beyond a cut, since a trim spreads to them.
func (n *Node) mayTrim(date uint64) bool {
	if n.now.Sub(n.splitAt) >= holdOverTrunks {
		return n.isOver(date)
	}
	return n.touch.in && n.isOver(date+uint64(longestCut.Milliseconds()))
}

func isBehind(head stream.Head) bool { return head.Behind }

// expireTopics reads a topic again only when the spell that it found there is over, or has got another beginning.
func (n *Node) expireTopics() {
	if !n.streams.Keeps() {
		return
	}
	spells := map[string]spell{}
	n.spreadErasures()
	for _, topic := range n.streams.Topics() {
		heads := n.streams.Heads(topic)
		first, known := n.firstDate(heads), n.spells[topic]
		if !n.mayTrim(first) {
			continue
		}
		if (first != known.first || n.mayTrim(known.last)) && !slices.ContainsFunc(heads, isBehind) {
			expired, next := n.expiredUpTo(heads, n.mayTrim)
			n.trimUpTo(heads, expired)
			known = spell{n.firstDate(heads), next}
		}
		spells[topic] = known
	}
	n.spells = spells
}

func (n *Node) trimUpTo(heads []stream.Head, date uint64) {
	for _, head := range heads {
		var before stream.Cursor
		for end, record := range n.streams.Read(head.ID, 0) {
			if board.DateOf(record) > date {
				break
			}
			before = end
		}
		n.streams.Trim(head.ID, before)
	}
}

// judgesExpired reports whether a record is to be left out. One that is so old, or that narrows the gap, has all judged anew.
func (r *room) judgesExpired(date uint64, rebuilding bool) bool {
	if !rebuilding && (date <= r.expired+uint64(Retention.Milliseconds()) || r.node.isOver(date)) {
		r.rejudges = true
		r.wake()
		return r.node.isOver(date)
	}
	return date <= r.expired
}
