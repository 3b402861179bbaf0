package webhook

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
)

const (
	// idleChecks is how many deputies are asked in a round in which the book has not changed. One may have restarted.
	idleChecks = 8
	// A ballot has a count of elections above ballotShift. Below is a random start, and room for the book's changes.
	ballotShift = 32
)

// office is one relay's term as the reporter, with one set of deputies. Only the relay in office
// changes the book. A higher ballot that any holder of the book has seen ends the term.
type office struct {
	ballot  uint64
	began   time.Time
	reached []cluster.Relay
	silent  bool // some of them did not vote
	// deputies are all who voted. They make a majority with the reporter, so any later majority has one of their books.
	deputies []cluster.Relay
	savers   []cluster.Relay // those of them that save the book
	copied   uint64          // the version that every deputy has
	turn     int             // counts the idle checks
}

// votes is what every relay remembers of reporters. It saves them with the book.
type votes struct {
	// Promised is the highest ballot that it has seen.
	Promised uint64 `json:"promised,omitempty"`
	// Blank says that it has started with no book, and has not been given a reporter's since.
	Blank bool `json:"blank,omitempty"`
}

func ballotAbove(seen uint64) uint64 {
	return (seen>>ballotShift+1)<<ballotShift | rand.Uint64N(1<<(ballotShift-1))
}

// firstBallot is where a relay that knows of none begins to count. Seconds pass faster than elections, so a new book
// outranks an older one that comes back. The limit leaves room above a clock that is wrong.
func firstBallot(now time.Time) uint64 { return uint64(min(max(0, now.Unix()), 3<<30)) << ballotShift }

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
	r.stepDown()
}

func (r *Reporter) stepDown() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.office, r.waiting.since = nil, time.Time{}
}

// hear takes another relay's votes. The caller holds the lock.
func (r *Reporter) hear(theirs votes) {
	r.votes.Promised = max(r.votes.Promised, theirs.Promised)
	if r.office != nil && r.votes.Promised > r.office.ballot {
		r.office = nil
	}
}

// takeOffice ends any earlier term, and fetches its book. It returns nil if it must be tried again.
func (r *Reporter) takeOffice(ctx context.Context, others []cluster.Relay) *office {
	r.mu.Lock()
	o := &office{ballot: ballotAbove(cmp.Or(max(r.votes.Promised, r.book.Version), firstBallot(time.Now()))), began: time.Now(), reached: others}
	r.hear(votes{Promised: o.ballot})
	r.mu.Unlock()

	r.save()
	voters, replies := r.poll(ctx, others, offer{edition: noBookWanted, votes: votes{Promised: o.ballot}})
	o.silent = len(voters) < len(others)
	if o.silent && !r.mostWith(voters) {
		return nil
	}
	var newest uint64
	if versions := versionsOf(replies); len(voters) > 0 {
		newest = slices.Max(versions)
		if newest > r.edition().Version {
			r.fetch(ctx, voters[slices.Index(versions, newest)].ID)
		}
	}
	o.deputies = voters
	r.config.ForgetMeetings() // they may be older than another reporter's book

	begun, waits := r.begin(o, newest, replies, r.lookForNotes(ctx, replies))
	if waits {
		r.takeNotes(ctx)
	}
	if !begun {
		return nil
	}
	return o
}

// begin starts a term that has its votes, unless it is outbid or must wait for a newer book.
func (r *Reporter) begin(o *office, newest uint64, replies []*reply, running []*admin.Meeting) (begun, waits bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.votes.Promised > o.ballot || r.book.Version < newest || r.book.Version > o.ballot {
		return false, false
	}
	if r.awaitsBook(o.deputies, replies) {
		return false, true
	}
	noted, asides, unused := r.gathered(replies), r.asides(replies), r.book.Version == 0
	o.savers = saversAmong(o.deputies, replies)
	r.book.Durable = r.mostWith(o.savers)
	r.book.Version, r.office, r.votes.Blank, r.waiting = o.ballot, o, false, waiting{lastTerm: append([]cluster.Relay{{ID: r.config.Self}}, o.deputies...)}
	r.book.enter(noted, running) // first, since it skips what is older than the book's last event
	r.enterAsides(asides, running, unused)
	r.heard.id, r.heard.first = 0, false
	return true, false
}

func saversAmong(relays []cluster.Relay, replies []*reply) (savers []cluster.Relay) {
	for i, theirs := range replies {
		if theirs.Saves {
			savers = append(savers, relays[i])
		}
	}
	return savers
}

// mostWith reports whether this relay and others are a majority.
func (r *Reporter) mostWith(others []cluster.Relay) bool {
	return r.isMost(append([]cluster.Relay{{ID: r.config.Self}}, others...))
}

// toAsk is every deputy if the book has changed, and else the next few.
func (o *office) toAsk(version uint64) (some []cluster.Relay) {
	if version > o.copied {
		return o.deputies
	}
	for range min(idleChecks, len(o.deputies)) {
		some = append(some, o.deputies[o.turn%len(o.deputies)])
		o.turn++
	}
	return some
}

// copyBook has every deputy fetch the book. One that does not answer ends the term, so that the next does without it.
// So does one that has been upgraded, since the book may now be durable.
func (r *Reporter) copyBook(ctx context.Context) {
	o, own := r.inOffice(), r.edition()
	if o == nil {
		return
	}
	r.save()
	asked := o.toAsk(own.Version)
	answered, replies := r.poll(ctx, asked, offer{edition: own, votes: votes{Promised: o.ballot}, Copy: true})
	r.during(o, func() {
		upgraded := !r.book.Durable && slices.ContainsFunc(saversAmong(answered, replies), func(saver cluster.Relay) bool {
			return !slices.ContainsFunc(o.savers, func(known cluster.Relay) bool { return known.ID == saver.ID })
		})
		if upgraded || len(answered) < len(asked) {
			r.office = nil
		} else if oldest := slices.Min(append(versionsOf(replies), own.Version)); oldest >= o.ballot {
			o.copied = max(o.copied, oldest)
		}
	})
}
