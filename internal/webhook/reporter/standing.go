package reporter

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// The first relay in reach reports. But cluster files can differ in their order, so that no relay is the first in its
// own, or two are. A reporter therefore goes on until it is outbid, another stands in for a first that declines,
// and of two firsts the one with the higher id yields.
//
// Beside a region without transit, relays differ in whom they reach. One that reaches more than the reporter then takes
// over. Two that do not reach each other hear of that from their voters, and the one that ranks lower yields.

const (
	// narrowFor is longer than relays take to agree on who is in reach.
	narrowFor = 3 * time.Second
	// turnGap keeps apart the relays that could stand in.
	turnGap = time.Second

	minorityWarning = "webhook events wait, since most relays are out of reach"
)

// rank orders two reporters that do not reach each other.
type rank struct {
	ID    cluster.RelayID `json:"id"`
	Reach int             `json:"reach"`
}

func (a rank) above(b rank) bool { return a.Reach > b.Reach || a.Reach == b.Reach && a.ID < b.ID }

// outlook is what a relay knows of its own place, and of the reporter.
type outlook struct {
	first     bool // this relay is, of those in reach
	heard     reporterHeard
	widerAt   mono.Time       // since when it has reached more than the reporter
	rivalVia  cluster.RelayID // the voter of a reporter that is out of reach and ranks higher, or zero
	probing   bool
	offeredAt mono.Time // when a reporter in office last offered its outbox
}

type reporterHeard struct {
	id    cluster.RelayID
	first bool // by its own file
	reach int
	at    mono.Time
}

// quietSpan is longer than a reporter takes to ask each deputy.
func (n *Node) quietSpan() time.Duration {
	return 3*time.Second + time.Duration(len(n.relays)/idleChecks)*tick
}

func placeOf(relays []cluster.Relay, id cluster.RelayID) int {
	return slices.IndexFunc(relays, func(relay cluster.Relay) bool { return relay.ID == id })
}

// isMost reports whether some relays, this one among them, are a majority.
func (n *Node) isMost(relays []cluster.Relay) bool {
	return placeOf(relays, n.config.Self) >= 0 && n.isMajority(relays)
}

func (n *Node) isMajority(relays []cluster.Relay) bool {
	return majorityOf(relays, n.relays) && majorityOf(cluster.ActiveOf(relays), cluster.ActiveOf(n.relays))
}

// suffice reports whether to act on what some relays have, and some of those have saved. One that has not could forget
// it, and make a majority with those that lack it. So it counts only if none lacks it.
func (n *Node) suffice(have, saved []cluster.Relay) bool {
	return n.isMost(have) && (n.isMajority(saved) || len(have) == len(n.relays))
}

// those are the relays of the file that pass a test.
func (n *Node) those(pass func(cluster.RelayID) bool) []cluster.Relay {
	return slices.DeleteFunc(slices.Clone(n.relays), func(relay cluster.Relay) bool { return !pass(relay.ID) })
}

// stands reports whether this relay should be the reporter. It may ask another relay, and stand on its answer.
func (n *Node) stands(now mono.Time) bool {
	o, place, followed := &n.outlook, placeOf(n.reachable, n.config.Self), n.followed(now)
	o.first = place == 0
	if followed.Reach == 0 || followed.Reach >= len(n.reachable) {
		o.widerAt = now
	}
	if !n.isMost(n.reachable) {
		return false
	}
	n.warnOnce(false, minorityWarning)
	switch quiet, turn := now.Sub(o.heard.at), time.Duration(place)*turnGap; {
	case n.office != nil || n.election != nil:
		return true
	case followed.Reach > len(n.reachable):
	case o.rivalVia != 0:
		n.probe(now, o.rivalVia, func(_ mono.Time, voter *reply) {
			if voter == nil || !n.isRival(voter.Follows) {
				o.rivalVia = 0
			}
		})
	case now.Sub(o.widerAt) >= narrowFor+turn:
		return true
	case o.first:
		return !o.heard.first || o.heard.id > n.config.Self || quiet > n.quietSpan() || placeOf(n.reachable, o.heard.id) < 0
	case quiet >= n.quietSpan()+turn:
		n.probe(now, n.reachable[0].ID, func(now mono.Time, first *reply) {
			if first == nil || !first.Declines {
				o.heard.at = now // it is asked again after another such span
			} else if o.rivalVia == 0 {
				n.stand(now)
			}
		})
	}
	return false
}

// probe asks a relay how it stands, unless one is being asked.
func (n *Node) probe(now mono.Time, relay cluster.RelayID, then func(mono.Time, *reply)) {
	if n.outlook.probing {
		return
	}
	n.outlook.probing = true
	n.ask(now, relay, offer{edition: noOutboxWanted}, func(now mono.Time, theirs *reply) {
		n.outlook.probing = false
		then(now, theirs)
	})
}

// followed is the reporter, if that is in reach and has lately been heard.
func (n *Node) followed(now mono.Time) rank {
	heard := n.outlook.heard
	if placeOf(n.reachable, heard.id) < 0 || now.Sub(heard.at) > n.quietSpan() {
		return rank{}
	}
	return rank{heard.id, heard.reach}
}

// noteFollowed takes the reporter that another relay has named.
func (n *Node) noteFollowed(voter cluster.RelayID, theirs rank) {
	if n.isRival(theirs) {
		n.outlook.rivalVia = voter
	}
}

func (n *Node) isRival(reporter rank) bool {
	return reporter.above(rank{n.config.Self, max(1, len(n.reachable))}) && placeOf(n.reachable, reporter.ID) < 0
}
