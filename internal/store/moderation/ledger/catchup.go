package ledger

import (
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// A relay that starts has missed rulings, and may have lost some with its disk. No length of silence shows that
// it has not. It is current once it has pulled from relays that have, between them, what it needs.

const (
	// While it starts, a relay asks its cell and startSources others in turn, every startRetry.
	startSources = 4
	startRetry   = 50 * time.Millisecond
)

// Past is what a relay's book is known to hold. Its numbers are in messages.
type Past uint64

const (
	// Lost is a book from a log that is damaged, or is a copy. It may lack anything.
	Lost Past = iota
	// Blank is one that had no log: the relay is new, or its disk is.
	Blank
	// Kept has all that the relay has ever said is on its disk.
	Kept
	// caughtUp has been made current since the relay started.
	caughtUp
)

type catchUp struct {
	past  Past
	heard map[cluster.RelayID]Past // whose books have been pulled to the end
	askAt mono.Time
	turn  int
}

// Current reports whether the relay has caught up since it started. Until then it writes nothing to its
// disk, so that a restart finds the same Past.
func (n *Node) Current() bool { return n.start.past == caughtUp }

// hear notes that all of a relay's book is in this one.
func (n *Node) hear(relay cluster.RelayID, past Past) {
	if n.Current() {
		return
	}
	n.start.heard[relay] = past
	if past == caughtUp || n.heardEnough() {
		n.start = catchUp{past: caughtUp}
		n.disk.owe(receipt{to: n.config.Self}) // the log is written even if it is empty
	}
}

// heardEnough decides a start at which nobody is current yet.
func (n *Node) heardEnough() bool {
	var all, blank, keptInCell int
	for _, relay := range append(slices.Clip(n.others), n.config.Self) {
		past, heard := n.start.heard[relay]
		if heard {
			all++
		}
		if past == Blank {
			blank++
		}
		if past == Kept && slices.Contains(n.cell.Members(), relay) {
			keptInCell++
		}
	}
	relays := len(n.others) + 1
	restart := keptInCell >= n.cell.Witnesses()
	firstStart := blank == all && all > relays/2
	return restart || firstStart || all == relays
}

// askAround returns when it must next be called.
func (n *Node) askAround(now mono.Time) mono.Time {
	s := &n.start
	if n.Current() {
		return mono.Never
	}
	if now < s.askAt {
		return s.askAt
	}
	s.askAt = now.Add(startRetry)
	for _, member := range n.cell.Members()[1:] {
		n.pullFrom(now, member).sendAt = now
	}
	for range min(startSources, len(n.others)) {
		n.pullFrom(now, n.others[s.turn%len(n.others)]).sendAt = now
		s.turn++
	}
	return s.askAt
}
