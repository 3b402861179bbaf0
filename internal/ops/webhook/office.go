package webhook

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
)

const (
	deputies = 2
	// A ballot has a count of elections above ballotShift. Below is a random start, and room for the book's changes.
	ballotShift = 40
)

// office is one relay's term as the reporter, with one set of deputies. Only the relay in office
// changes the book. A higher ballot that any holder of the book has seen ends the term.
type office struct {
	ballot   uint64
	began    time.Time
	reached  []cluster.Relay
	silent   bool // some of them did not vote
	deputies []cluster.Relay
	// copied is the version that every deputy has, once a majority knows that they have a book.
	copied uint64
}

// votes is what every relay remembers of reporters.
type votes struct {
	// Promised is the highest ballot that it has seen.
	Promised uint64 `json:"promised,omitempty"`
	// Held is the highest under which events may have been sent. A book below it may lack them.
	Held uint64 `json:"held,omitempty"`
}

func ballotAbove(seen uint64) uint64 {
	return (seen>>ballotShift+1)<<ballotShift | rand.Uint64N(1<<(ballotShift-1))
}

// outdated reports whether there may be better deputies.
func (o *office) outdated(others []cluster.Relay) bool {
	same := slices.EqualFunc(o.reached, others, func(a, b cluster.Relay) bool { return a.ID == b.ID })
	return !same || o.silent && time.Since(o.began) >= unreachedFor
}

func (r *Reporter) inOffice() *office {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.office
}

// during runs work under the lock, unless the term is over.
func (r *Reporter) during(o *office, work func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if o != nil && r.office == o {
		work()
	}
}

func (r *Reporter) resign() {
	r.config.ForgetMeetings()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.office, r.missedSince = nil, time.Time{}
}

// hear takes another relay's votes. The caller holds the lock.
func (r *Reporter) hear(theirs votes) {
	r.votes = votes{max(r.votes.Promised, theirs.Promised), max(r.votes.Held, theirs.Held)}
	if r.office != nil && r.votes.Promised > r.office.ballot {
		r.office = nil
	}
}

// takeOffice ends any earlier term, and fetches its book. It returns nil if it must be tried again.
func (r *Reporter) takeOffice(ctx context.Context, others []cluster.Relay) *office {
	r.mu.Lock()
	o := &office{ballot: ballotAbove(max(r.votes.Promised, r.book.Version)), began: time.Now(), reached: others}
	r.hear(votes{Promised: o.ballot})
	r.mu.Unlock()

	voters, versions := r.poll(ctx, others, offer{edition: noBookWanted, votes: votes{Promised: o.ballot}})
	o.silent = len(voters) < len(others)
	if o.silent && !r.mostWith(voters) {
		return nil
	}
	var newest uint64
	if len(voters) > 0 {
		newest = slices.Max(versions)
		if newest > r.edition().Version {
			r.fetch(ctx, voters[slices.Index(versions, newest)].ID)
		}
	}
	o.deputies = r.chooseDeputies(voters)

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.votes.Promised > o.ballot || r.book.Version < newest || r.book.Version > o.ballot || r.awaitsBook(len(voters)) {
		return nil
	}
	r.book.Version, r.office, r.missedSince = o.ballot, o, time.Time{}
	return o
}

// awaitsBook reports whether relays that are out of reach may yet bring a newer book. The caller holds the lock.
func (r *Reporter) awaitsBook(voters int) bool {
	// Votes are only in memory, so a majority that has restarted knows of no book.
	relays, ignorant := len(r.config.Layout().Relays()), r.book.Version == 0
	if r.book.Version >= r.votes.Held && !ignorant || 1+voters == relays {
		return false
	}
	if r.missedSince.IsZero() {
		r.missedSince = time.Now()
	}
	return time.Since(r.missedSince) < unreachedFor
}

// mostWith reports whether this relay and others are a majority.
func (r *Reporter) mostWith(others []cluster.Relay) bool {
	return r.leads(append([]cluster.Relay{{ID: r.config.Self}}, others...))
}

// chooseDeputies takes the first relays of other regions, so that no region's loss takes every copy.
func (r *Reporter) chooseDeputies(voters []cluster.Relay) []cluster.Relay {
	covered := map[int]bool{}
	for _, relay := range r.config.Layout().Relays() {
		if relay.ID == r.config.Self {
			covered[relay.Region] = true
		}
	}
	var first, rest []cluster.Relay
	for _, relay := range voters {
		if covered[relay.Region] {
			rest = append(rest, relay)
		} else {
			first, covered[relay.Region] = append(first, relay), true
		}
	}
	return slices.Concat(first, rest)[:min(len(voters), deputies)]
}

// copyBook has every deputy fetch the book. One that does not answer ends the term, so that another is chosen.
func (r *Reporter) copyBook(ctx context.Context) {
	o, own := r.inOffice(), r.edition()
	if o == nil {
		return
	}
	answered, versions := r.poll(ctx, o.deputies, offer{edition: own, votes: votes{Promised: o.ballot}, Copy: true})
	if len(answered) < len(o.deputies) {
		r.during(o, func() { r.office = nil })
		return
	}
	if slices.ContainsFunc(versions, func(version uint64) bool { return version < own.Version }) || r.inOffice() != o {
		return
	}
	if o.copied == 0 {
		told, _ := r.poll(ctx, o.reached, offer{edition: noBookWanted, votes: votes{o.ballot, o.ballot}})
		if len(told) < len(o.reached) && !r.mostWith(told) {
			return
		}
	}
	r.during(o, func() { o.copied, r.votes.Held = own.Version, o.ballot })
}
