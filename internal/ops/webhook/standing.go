package webhook

import (
	"context"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
)

// The first relay in reach reports. But cluster files can differ in their order, so that no relay is the first in its
// own, or two are. A reporter therefore goes on until it is outbid, another stands in for a first that declines,
// and of two firsts the one with the higher id yields.
//
// Beside a region without transit, relays differ in whom they reach. One that reaches more than the reporter then takes
// over. Two that do not reach each other hear of that from their voters, and the one that ranks lower yields.

// narrowFor is longer than relays take to agree on who is in reach.
const narrowFor = 3 * time.Second

// rank orders two reporters that do not reach each other.
type rank struct {
	ID    cluster.RelayID `json:"id"`
	Reach int             `json:"reach"`
}

func (a rank) above(b rank) bool { return a.Reach > b.Reach || a.Reach == b.Reach && a.ID < b.ID }

// outlook is what a relay knows of its own reach, and of a reporter beyond it.
type outlook struct {
	reachable []cluster.Relay // at the last round
	widerAt   time.Time       // since when that has been more than the reporter's
	rivalVia  cluster.RelayID // the voter of a reporter that is out of reach and ranks higher, or zero
}

// reporterHeard is what a relay knows of the reporter.
type reporterHeard struct {
	id    cluster.RelayID
	first bool // by its own file
	reach int  // zero for an earlier release
	at    time.Time
}

// quietSpan is longer than a reporter takes to ask each deputy.
func (r *Reporter) quietSpan() time.Duration {
	return time.Duration(3+len(r.config.Layout().Relays())/idleChecks) * pollEvery
}

func placeOf(relays []cluster.Relay, id cluster.RelayID) int {
	return slices.IndexFunc(relays, func(relay cluster.Relay) bool { return relay.ID == id })
}

// isMost reports whether some relays, this one among them, are a majority.
func (r *Reporter) isMost(relays []cluster.Relay) bool {
	return placeOf(relays, r.config.Self) >= 0 && r.isMajority(relays)
}

// isMajority has the first in the file break a tie.
func (r *Reporter) isMajority(relays []cluster.Relay) bool {
	all := r.config.Layout().Relays()
	return 2*len(relays) > len(all) || 2*len(relays) == len(all) && placeOf(relays, all[0].ID) >= 0
}

// stands reports whether this relay should be the reporter.
func (r *Reporter) stands(ctx context.Context, reachable []cluster.Relay) bool {
	place, quietSpan := placeOf(reachable, r.config.Self), r.quietSpan()
	r.mu.Lock()
	r.first, r.outlook.reachable = place == 0, reachable
	heard, inOffice, followed, noting := r.heard, r.office != nil, r.followed(), r.waiting.fresh()
	if followed.Reach == 0 || followed.Reach >= len(reachable) {
		r.outlook.widerAt = time.Now()
	}
	wider := time.Since(r.outlook.widerAt) >= narrowFor+time.Duration(place)*pollEvery
	r.mu.Unlock()
	switch quiet := time.Since(heard.at); {
	case !r.isMost(reachable):
		return false
	case inOffice:
		return true
	case followed.Reach > len(reachable) || r.hasRival(ctx):
		return false
	case wider, noting && followed.Reach == 0: // an earlier release takes a newer book, but no notes
		return true
	case place == 0:
		return !heard.first || heard.id > r.config.Self || quiet > quietSpan || placeOf(reachable, heard.id) < 0
	case quiet < quietSpan+time.Duration(place)*pollEvery:
		return false
	}
	first := r.ask(ctx, reachable[0].ID, offer{edition: noBookWanted})
	if first != nil && first.Declines {
		return !r.hasRival(ctx)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if first != nil && !first.Saves && first.Version > r.book.Version {
		r.dropAside()
	}
	r.heard.at = time.Now() // it is asked again after another such span
	return false
}

// followed is the reporter, if that is in reach and has lately been heard. The caller holds the lock.
func (r *Reporter) followed() rank {
	if placeOf(r.outlook.reachable, r.heard.id) < 0 || time.Since(r.heard.at) > r.quietSpan() {
		return rank{}
	}
	return rank{r.heard.id, r.heard.reach}
}

// noteFollowed takes the reporter that another relay has named. The caller holds the lock.
func (r *Reporter) noteFollowed(voter cluster.RelayID, theirs rank) {
	if o := &r.outlook; placeOf(o.reachable, theirs.ID) < 0 && theirs.above(rank{r.config.Self, max(1, len(o.reachable))}) {
		o.rivalVia = voter
	}
}

// hasRival asks whether a reporter that this relay has yielded to still reports.
func (r *Reporter) hasRival(ctx context.Context) bool {
	r.mu.Lock()
	via := r.outlook.rivalVia
	r.outlook.rivalVia = 0
	r.mu.Unlock()
	if via == 0 {
		return false
	}
	r.ask(ctx, via, offer{edition: noBookWanted})
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.outlook.rivalVia != 0
}

// toNudge is the relay that is due to report, and the last that was heard to. Either may be the one that does.
func (r *Reporter) toNudge(reachable []cluster.Relay) (reporters []cluster.RelayID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for place, relay := range reachable {
		if r.office == nil && relay.ID != r.config.Self && (place == 0 || relay.ID == r.heard.id) {
			reporters = append(reporters, relay.ID)
		}
	}
	return reporters
}
