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

// reporterHeard is what a relay knows of the reporter.
type reporterHeard struct {
	id    cluster.RelayID
	first bool // by its own file
	at    time.Time
}

// quietSpan is longer than a reporter takes to ask each deputy.
func (r *Reporter) quietSpan() time.Duration {
	return time.Duration(3+len(r.config.Layout().Relays())/idleChecks) * pollEvery
}

func placeOf(relays []cluster.Relay, id cluster.RelayID) int {
	return slices.IndexFunc(relays, func(relay cluster.Relay) bool { return relay.ID == id })
}

// isMost reports whether some relays, this one among them, are a majority. The first in the file breaks a tie.
func (r *Reporter) isMost(relays []cluster.Relay) bool {
	all := r.config.Layout().Relays()
	return placeOf(relays, r.config.Self) >= 0 && (2*len(relays) > len(all) || 2*len(relays) == len(all) && placeOf(relays, all[0].ID) >= 0)
}

// stands reports whether this relay should be the reporter.
func (r *Reporter) stands(ctx context.Context, reachable []cluster.Relay) bool {
	place, quietSpan := placeOf(reachable, r.config.Self), r.quietSpan()
	r.mu.Lock()
	r.first = place == 0
	heard, inOffice := r.heard, r.office != nil
	r.mu.Unlock()
	switch quiet := time.Since(heard.at); {
	case !r.isMost(reachable):
		return false
	case inOffice:
		return true
	case place == 0:
		return !heard.first || heard.id > r.config.Self || quiet > quietSpan || placeOf(reachable, heard.id) < 0
	case quiet < quietSpan+time.Duration(place)*pollEvery:
		return false
	}
	if first := r.ask(ctx, reachable[0].ID, offer{edition: noBookWanted}); first != nil && first.Declines {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard.at = time.Now() // it is asked again after another such span
	return false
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
