package webhook

import (
	"slices"
	"time"

	"trunkline/internal/config/cluster"
)

// A relay that has lost its disk may have been the only one in reach with the newest book. So its vote does not count
// until a reporter has refilled it. While too few count, the relay that is due to report only notes what it sees.

// waiting is a relay's part in that.
type waiting struct {
	// since is when this relay first found that it could not trust the books in reach.
	since time.Time
	// notes has what it has seen meanwhile, for the next reporter.
	notes *book
	// aside has what it has seen while it reached no majority.
	aside *aside
	// lastTerm is this relay and its deputies, unless it has since voted for another.
	lastTerm []cluster.Relay
}

// fresh reports whether there are notes of a wait that began lately, and has not been given up.
func (w *waiting) fresh() bool { return w.notes != nil && time.Since(w.since) < unreachedFor }

// notesPassedOver reports whether an earlier release has stood since a time, while this relay has notes to enter.
func (r *Reporter) notesPassedOver(since time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiting.fresh() && r.heard.reach == 0 && r.heard.at.After(since)
}

// awaitsBook reports whether relays that are out of reach may yet bring a newer book. The caller holds the lock.
func (r *Reporter) awaitsBook(voters []cluster.Relay, replies []*reply) bool {
	doubted := func(relay cluster.Relay) bool {
		if i := placeOf(voters, relay.ID); i >= 0 {
			return replies[i].Blank
		}
		return relay.ID != r.config.Self || r.votes.Blank
	}
	w, all := &r.waiting, r.config.Layout().Relays()
	switch {
	case 1+len(voters) == len(all), !r.isMajority(slices.DeleteFunc(slices.Clone(all), func(relay cluster.Relay) bool { return !doubted(relay) })):
		return false
	case w.lastTerm != nil && !slices.ContainsFunc(w.lastTerm, doubted): // the rest are new to the file
		return false
	case r.book.Version > 0 && !r.book.Durable: // an upgrade leaves each relay blank, and no majority has saved a book yet
		return false
	case w.since.IsZero():
		w.since = time.Now()
		r.config.Log.Warn("webhook events wait for relays that may have newer ones: start them, or take them out of the cluster file", "count", len(all)-1-len(voters))
	}
	return r.book.Version > 0 || time.Since(w.since) < unreachedFor // with no book at all, this may be the first start
}

// dropAside is for a relay whose reporter is an earlier release, and gives it no book. If that book were lost,
// nobody could tell what in the aside had been reported. The caller holds the lock.
func (r *Reporter) dropAside() {
	if a := r.waiting.aside; a != nil && len(a.Events) > 0 {
		r.config.Log.Warn("webhook events from beyond a cut are dropped, since the reporter runs an earlier release", "count", len(a.Events))
	}
	r.waiting.aside = nil
}
