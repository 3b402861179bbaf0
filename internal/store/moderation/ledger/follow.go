package ledger

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

const (
	// linger is how long a meeting's rulings stay in the memory of a relay that neither keeps nor serves it.
	// That is far longer than an acknowledgement waits, so a fetch that overtakes a push on its way to the replicas misses nothing.
	linger = pushSpan
	// refreshes is how many meetings a relay compares with their replicas at each gossip, at most.
	refreshes = 32
	// replicaWait is how long after one replica has answered the others still may: several tries, within a region.
	replicaWait = 5 * startRetry
)

// following is a meeting that this relay serves, is asked about, or has just had a ruling of.
type following struct {
	users int
	holds lease // while it has users
	until mono.Time
	// known says that enough replicas have given all its rulings. Pushes bring the later ones.
	known      bool
	vouchers   []cluster.RelayID // the replicas here that have
	began      mono.Time         // the fetch
	waitsUntil mono.Time         // for more of them, once any replica has
	askAt      mono.Time
	turn       int
}

func (n *Node) follow(now mono.Time, meeting string) *following {
	f := n.followed.Get(meeting)
	if f == nil {
		f = new(following)
		n.followed.Set(meeting, f)
	}
	f.until = now.Add(linger)
	return f
}

// Knows reports whether Lookup is right for a meeting, and keeps it so for a minute. If not, it asks the meeting's
// replicas, and Config.Fetched tells when enough have answered. No length of silence takes the place of that.
func (n *Node) Knows(now mono.Time, meeting string) bool {
	f := n.follow(now, meeting)
	if n.knows(meeting, f) {
		return true
	}
	if n.fetching.Get(meeting) == 0 {
		f.began, f.waitsUntil, f.vouchers = now, 0, nil
	}
	n.fetching.Set(meeting, now.Add(pullPatience))
	return false
}

// Fetch compares a meeting that the node Knows with any other relay, unless that is under way.
func (n *Node) Fetch(now mono.Time, meeting string, from cluster.RelayID) {
	n.pullFrom(now, from, scope{meeting: meeting})
}

func (n *Node) knows(meeting string, f *following) bool {
	return f.known || n.current.has(partitionOf(meeting))
}

// vouch notes that a replica has given all its rulings of a meeting. It may have missed one, so the others
// get time to answer, until they include one of every majority.
func (n *Node) vouch(now mono.Time, f *following, replica cluster.RelayID, partition int) {
	if f.known || n.config.Layout.Unadmitted { // nobody pushes to it yet
		return
	}
	cell := &n.replicas[partition]
	if slices.Contains(cell.Members(), replica) && !slices.Contains(f.vouchers, replica) {
		f.vouchers = append(f.vouchers, replica)
	}
	if f.waitsUntil == 0 {
		f.waitsUntil = max(f.began.Add(reachWait), now.Add(replicaWait))
	}
	f.known = len(f.vouchers) >= cell.Witnesses()
}

// Use counts a client of a meeting in, with +1, or out. A meeting that has one is fetched and stays known, and nothing in it lapses.
func (n *Node) Use(now mono.Time, meeting string, change int) {
	f := n.follow(now, meeting)
	if f.users == 0 {
		f.holds = lease{since: n.lapsedUpTo(meeting, n.Date(now))}
	}
	f.users += change
}

// Users counts a meeting's clients here.
func (n *Node) Users(meeting string) int {
	if f := n.followed.Get(meeting); f != nil {
		return f.users
	}
	return 0
}

// fetch asks all of a meeting's replicas in this region, and then those of other regions in turn, the nearest first.
func (n *Node) fetch(now mono.Time) mono.Time {
	next := mono.Never
	for meeting, giveUpAt := range n.fetching.All() {
		f, partition := n.followed.Get(meeting), partitionOf(meeting)
		if f != nil && f.waitsUntil != 0 && now >= f.waitsUntil {
			f.known = true
		}
		if f == nil || now >= giveUpAt || n.knows(meeting, f) {
			n.fetching.Delete(meeting)
			n.config.Fetched()
			continue
		}
		if now >= f.askAt {
			ask := n.replicas[partition].Members()
			if all := n.replicasOf(partition, n.others); f.turn > 0 && len(all) > 0 {
				first := len(ask) + (f.turn-1)*farVoices
				for i := range farVoices {
					ask = append(slices.Clip(ask), all[(first+i)%len(all)])
				}
			}
			for _, replica := range ask {
				if replica != n.config.Self && !slices.Contains(f.vouchers, replica) {
					n.pullFrom(now, replica, scope{meeting: meeting}).sendAt = now
				}
			}
			f.askAt, f.turn = now.Add(startRetry), f.turn+1
		}
		next = min(next, f.askAt)
	}
	return next
}

// tend forgets the meetings that nobody needs, and compares the others with a replica, to find what a push missed.
func (n *Node) tend(now mono.Time) {
	for _, p := range n.pushes {
		n.follow(now, p.ruling.Meeting)
	}
	asked, stale := 0, false
	for meeting, f := range n.followed.All() {
		if f.users > 0 && n.table.meetings[meeting].count > 0 {
			n.tendLease(now, meeting, f)
		}
		if (f.users > 0 || now < f.until) && n.knows(meeting, f) {
			n.keepEnding(now, meeting)
		}
		switch partition := partitionOf(meeting); {
		case f.users == 0 && now >= f.until:
			n.followed.Delete(meeting)
			stale = stale || !n.held.has(partition) && n.table.meetings[meeting].count > 0
		case f.users > 0 && !n.knows(meeting, f):
			n.Knows(now, meeting)
		case f.known && !n.held.has(partition) && now >= f.askAt && asked < refreshes:
			asked++
			f.askAt = now.Add(gossipInterval * time.Duration(n.followed.Len()/refreshes))
			n.pullFrom(now, n.pick(n.replicas[partition].Members()), scope{meeting: meeting})
		}
	}
	if stale {
		n.table.forget(func(l *line) bool { return !n.held.has(l.partition) && n.followed.Get(l.Meeting) == nil })
	}
}
