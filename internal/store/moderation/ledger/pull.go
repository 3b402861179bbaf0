package ledger

import (
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// gossipInterval is how often a relay compares its book with one of its region. About
	// farGossips of each region also compare with any relay, so that a trunk's load does not grow with its regions.
	gossipInterval = time.Second
	farGossips     = 4
	// A starting relay asks startSources relays of its region and one from each of as many near
	// regions, every startRetry, since its links are only coming up. It holds joins back for at most
	// startPatience after the last news.
	startSources  = 3
	startRetry    = 50 * time.Millisecond
	startPatience = time.Second
	startSpan     = 10 * time.Second
	pullRetry     = 400 * time.Millisecond
)

// pull walks another relay's book from the newest ruling back, until what is left is the same in both.
// What a relay has missed is nearly always recent, so that takes a round trip or two.
type pull struct {
	from     cluster.RelayID
	nonce    uint64
	before   position
	starting bool
	sendAt   mono.Time
	giveUpAt mono.Time
}

// catchUp is the state of a relay that has started, and does not trust its disk.
type catchUp struct {
	over    bool
	pending int
	until   mono.Time
}

// Current reports whether the relay has caught up since it started, or has waited long enough.
func (n *Node) Current() bool { return n.start.over }

func (n *Node) catchUp(now mono.Time, home int) {
	var sources []cluster.RelayID
	for _, i := range n.config.Random.Perm(len(n.near))[:min(len(n.near), startSources)] {
		sources = append(sources, n.near[i])
	}
	regions := n.config.Layout.Nearest(home)[1:]
	for _, region := range regions[:min(len(regions), startSources)] {
		relays := n.config.Layout.Regions[region].Relays
		sources = append(sources, relays[n.config.Random.IntN(len(relays))].ID)
	}
	for _, source := range sources {
		n.pulls = append(n.pulls, &pull{from: source, nonce: n.config.Random.Uint64(), before: pastTheEnd, starting: true, giveUpAt: now.Add(startSpan)})
	}
	n.start = catchUp{over: len(sources) == 0, pending: len(sources), until: now.Add(startPatience)}
}

func (n *Node) gossip(now mono.Time) {
	n.gossipAt = now.Add(gossipInterval)
	far := n.others
	if len(n.near) >= farGossips && n.config.Random.IntN(len(n.near)+1) >= farGossips {
		far = nil
	}
	for _, among := range [...][]cluster.RelayID{n.near, far} {
		if len(among) == 0 {
			continue
		}
		if from := among[n.config.Random.IntN(len(among))]; n.pullFrom(from) < 0 {
			n.pulls = append(n.pulls, &pull{from: from, nonce: n.config.Random.Uint64(), before: pastTheEnd, giveUpAt: n.gossipAt})
		}
	}
}

func (n *Node) pullFrom(from cluster.RelayID) int {
	return slices.IndexFunc(n.pulls, func(p *pull) bool { return p.from == from })
}

func (n *Node) drivePulls(now mono.Time) mono.Time {
	next := mono.Never
	n.pulls = slices.DeleteFunc(n.pulls, func(p *pull) bool { return now >= p.giveUpAt })
	for _, p := range n.pulls {
		if now >= p.sendAt {
			digest := n.book.digestOf(n.book.search(p.before))
			n.config.Send(p.from, pack.Writer{kindPull}.Uint64(p.nonce).Uint(uint64(p.before.at)).Uint64(p.before.hash).Uint64(digest))
			if p.sendAt = now.Add(pullRetry); p.starting && !n.start.over {
				p.sendAt = now.Add(startRetry)
			}
		}
		next = min(next, p.sendAt)
	}
	if n.start.over = n.start.over || now >= n.start.until; !n.start.over {
		next = min(next, n.start.until)
	}
	return next
}

func (n *Node) onPull(from cluster.RelayID, r *pack.Reader) {
	nonce, before, digest := r.Uint64(), position{Date(r.Uint()), r.Uint64()}, r.Uint64()
	if !r.OK() {
		return
	}
	left := n.book.search(before)
	if n.book.digestOf(left) == digest {
		left = 0
	}
	const header, longestRuling = 11, 2*MaxText + 16
	var rulings pack.Writer
	for ; left > 0 && header+len(rulings)+longestRuling <= quorum.MaxPacket; left-- {
		rulings = n.book.lines[left-1].append(rulings)
	}
	n.config.Send(from, pack.Writer{kindPage}.Uint64(nonce).Bool(left == 0).Bool(n.start.over).Fixed(rulings))
}

func (n *Node) onPage(now mono.Time, from cluster.RelayID, r *pack.Reader) {
	nonce, last, current := r.Uint64(), r.Bool(), r.Bool()
	i := n.pullFrom(from)
	if !r.OK() || i < 0 || n.pulls[i].nonce != nonce {
		return
	}
	p := n.pulls[i]
	for r.More() {
		ruling := readRuling(r)
		if !r.OK() {
			return
		}
		if p.before = ruling.position(); n.learn(ruling) {
			n.start.until = now.Add(startPatience)
		}
	}
	p.nonce, p.sendAt, p.giveUpAt = nonce+1, now, max(p.giveUpAt, now.Add(gossipInterval))
	if !last {
		return
	}
	if n.pulls = slices.Delete(n.pulls, i, i+1); p.starting {
		n.start.pending--
	}
	n.start.over = n.start.over || current || n.start.pending == 0
}
