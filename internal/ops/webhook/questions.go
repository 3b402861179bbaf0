package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"time"

	"trunkline/internal/config/cluster"
)

const (
	// patience is how long another relay may be silent. A long book takes as long as it needs.
	patience = 2 * time.Second
	// A deputy that is still fetching after fetchWait answers with the version that it has.
	fetchWait = patience / 2
)

// noBookWanted is newer than any.
var noBookWanted = edition{Version: math.MaxUint64}

// offer tells a relay which book the asker has. The relay answers with an update if its own is newer.
type offer struct {
	edition
	votes
	// Copy has it fetch the asker's first, if that is newer.
	Copy bool `json:"copy,omitempty"`
	// First says that the asker is the first relay in its reach, by its own file.
	First bool `json:"first,omitempty"`
	// Reach is how many relays the asker reaches.
	Reach int `json:"reach,omitempty"`
}

type receipt struct {
	Version uint64  `json:"version"`
	Update  *update `json:"update,omitempty"`
}

type reply struct {
	receipt
	votes
	// Saves is false from an earlier release.
	Saves bool `json:"saves,omitempty"`
	// Declines says that the relay neither reports nor is due to.
	Declines bool `json:"declines,omitempty"`
	// Noted, in a vote, is what it saw while it awaited a book.
	Noted []Event `json:"noted,omitempty"`
	// Aside, in a vote, is what it saw while it reached no majority.
	Aside *aside `json:"aside,omitempty"`
	// Follows is its reporter.
	Follows rank `json:"follows,omitzero"`
}

// poll asks relays at once. It returns those that answered, and their replies.
func (r *Reporter) poll(ctx context.Context, relays []cluster.Relay, mine offer) (answered []cluster.Relay, replies []*reply) {
	r.mu.Lock()
	mine.First, mine.Reach = r.first, len(r.outlook.reachable)
	r.mu.Unlock()
	receipts := make([]*reply, len(relays))
	var asking sync.WaitGroup
	for i, relay := range relays {
		asking.Go(func() { receipts[i] = r.ask(ctx, relay.ID, mine) })
	}
	asking.Wait()
	for i, theirs := range receipts {
		if theirs != nil {
			answered, replies = append(answered, relays[i]), append(replies, theirs)
		}
	}
	return answered, replies
}

func versionsOf(replies []*reply) (versions []uint64) {
	for _, theirs := range replies {
		versions = append(versions, theirs.Version)
	}
	return versions
}

// fetch takes a relay's book, if that is newer.
func (r *Reporter) fetch(ctx context.Context, from cluster.RelayID) {
	r.ask(ctx, from, offer{edition: r.edition()})
}

// ask returns nil if the relay did not answer.
func (r *Reporter) ask(ctx context.Context, relay cluster.RelayID, mine offer) *reply {
	question, _ := json.Marshal(mine) // it is plain data
	var theirs reply
	if text, err := r.exchange.AskWhileAnswered(ctx, relay, question, patience); err != nil || json.Unmarshal(text, &theirs) != nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hear(theirs.votes)
	r.noteFollowed(relay, theirs.Follows)
	if theirs.Update != nil && theirs.Version > r.book.Version {
		r.office = nil
		r.book.take(theirs.Version, theirs.Update)
	}
	return &theirs
}

func (r *Reporter) answer(ctx context.Context, from cluster.RelayID, question []byte) []byte {
	var theirs offer
	if json.Unmarshal(question, &theirs) != nil {
		return nil
	}
	if theirs.Copy && theirs.Version > r.edition().Version {
		select {
		case <-r.fetches.DoChan(fmt.Sprint(from), func() (any, error) { r.fetch(context.WithoutCancel(ctx), from); return nil, nil }):
		case <-time.After(fetchWait):
		}
	}
	saved := r.heed(from, theirs)
	if theirs.Promised != 0 {
		r.save()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	mine := receipt{r.book.Version, r.book.updateFor(theirs.edition)}
	if mine.Update != nil && mine.Update.Whole != nil {
		mine.Update.Sent = r.book.recentlySent()
	}
	if theirs.Copy && mine.Update == nil {
		mine.Version = saved // a fetch may have ended since
	}
	answer := reply{receipt: mine, votes: r.votes, Saves: true, Declines: r.office == nil && !r.first, Follows: r.followed()}
	if theirs.Promised != 0 && !theirs.Copy {
		answer.Noted, answer.Aside = r.waiting.noted(), r.waiting.aside
	}
	text, _ := json.Marshal(answer) // it is plain data
	return text
}

// heed takes the ballot in an offer, and returns the book's version.
func (r *Reporter) heed(from cluster.RelayID, theirs offer) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hear(theirs.votes)
	if theirs.Promised != 0 && theirs.Promised == r.votes.Promised {
		r.heard, r.waiting.lastTerm = reporterHeard{from, theirs.First, theirs.Reach, time.Now()}, nil
	}
	outbid := theirs.Promised != 0 && theirs.Promised < r.votes.Promised // the earliest release has no ballots
	if theirs.Copy && !outbid && r.book.Version >= theirs.Version {
		r.votes.Blank = false
		if theirs.Reach > 0 { // an earlier release enters neither
			r.waiting.notes, r.waiting.aside = nil, nil
		} else if !r.waiting.fresh() {
			r.waiting.notes = nil
		}
	}
	return r.book.Version
}

func (r *Reporter) edition() edition {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.book.edition
}
