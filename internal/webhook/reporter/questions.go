package reporter

import (
	"encoding/json"
	"math"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/rpc"
	"trunkline/internal/sys/mono"
)

const (
	// patience is how long another relay may be silent. A long outbox takes as long as it needs.
	patience = 2 * time.Second
	// A deputy that is still fetching after fetchWait answers with the version that it has.
	fetchWait = patience / 2
)

// noOutboxWanted is newer than any.
var noOutboxWanted = edition{Version: math.MaxUint64}

// offer tells a relay which outbox the asker has. The relay answers with an update if its own is newer.
type offer struct {
	edition
	votes
	// Copy has it fetch the asker's first, if that is newer. Without it, a ballot asks for its vote.
	Copy bool `json:"copy,omitempty"`
	// First says that the asker is the first relay in its reach, by its own file.
	First bool `json:"first,omitempty"`
	// Reach is how many relays the asker reaches.
	Reach int `json:"reach,omitempty"`
	// Folds is always set. The last release takes a relay without it for one that polls.
	Folds bool `json:"folds,omitempty"`
	// Restate asks for all that is going on there, in new facts.
	Restate bool `json:"restate,omitempty"`
	// Passive is the asker's Config.Passive.
	Passive bool `json:"passive,omitempty"`
}

type receipt struct {
	Version uint64  `json:"version"`
	Update  *update `json:"update,omitempty"`
}

type reply struct {
	receipt
	votes
	// Saved is the version on its disk. Failing says that the disk fails or hangs.
	Saved   uint64 `json:"saved,omitempty"`
	Failing bool   `json:"failing,omitempty"`
	// Passive is its Config.Passive.
	Passive bool `json:"passive,omitempty"`
	// Voted says that it has voted for the offer's ballot since it started.
	Voted bool `json:"voted,omitempty"`
	// Declines says that the relay neither reports nor is due to.
	Declines bool `json:"declines,omitempty"`
	// Follows is its reporter.
	Follows rank `json:"follows,omitzero"`
	// Lost comes with a vote. See Node.lost.
	Lost map[cluster.RelayID]time.Duration `json:"lost,omitempty"`
	// Strays are for a reporter.
	Strays []*outbox `json:"strays,omitempty"`
	Claim  *claim    `json:"claim,omitempty"`
}

func (r *reply) holding() holding { return holdingOf(r.Version, r.Saved, r.Failing) }

// ask calls then with nil if the relay did not answer.
func (n *Node) ask(now mono.Time, to cluster.RelayID, mine offer, then func(mono.Time, *reply)) {
	mine.First, mine.Reach, mine.Folds, mine.Passive = n.outlook.first, len(n.reachable), true, n.config.Passive
	question, _ := json.Marshal(mine) // it is plain data
	asked, p := now, n.peer(now, to)
	p.calls++
	n.endpoint.Ask(now, rpc.Call{Peer: to, ID: n.config.Random.Uint64()}, rpc.Question{
		Text: func() []byte { return question }, Patience: patience,
		Done: func(now mono.Time, answer rpc.Packed, failed error) {
			var theirs *reply
			if text, err := answer.Unpack(); failed != nil || err != nil || json.Unmarshal(text, &theirs) != nil {
				theirs = nil
			}
			p.calls--
			p.noteReply(asked, now, theirs)
			if theirs != nil {
				n.noteLost(now, theirs.Lost)
				n.takeReply(to, theirs)
			}
			then(now, theirs)
		},
	})
}

func (n *Node) takeReply(from cluster.RelayID, theirs *reply) {
	n.hear(theirs.votes)
	n.noteFollowed(from, theirs.Follows)
	if theirs.Update != nil && theirs.Version > n.outbox.Version {
		n.office = nil
		if whole := theirs.Update.Whole; whole != nil {
			n.setAside(whole)
		}
		n.outbox.take(theirs.Version, theirs.Update)
	}
}

// fetch takes a relay's outbox, if that is newer, unless it is being fetched.
func (n *Node) fetch(now mono.Time, from cluster.RelayID) (done func() bool) {
	if !n.fetching[from] {
		n.fetching[from] = true
		n.ask(now, from, offer{edition: n.outbox.edition}, func(mono.Time, *reply) { delete(n.fetching, from) })
	}
	return func() bool { return !n.fetching[from] }
}

func (n *Node) answer(now mono.Time, call rpc.Call, question []byte) {
	var theirs offer
	if json.Unmarshal(question, &theirs) != nil {
		n.endpoint.Answer(now, call, rpc.Pack(nil))
		return
	}
	asker := n.peer(now, call.Peer)
	asker.passive = theirs.Passive
	if !theirs.Passive {
		n.wake(now)
	}
	if theirs.Restate {
		n.recorder.Restate()
	}
	fetched := func() bool { return true }
	if theirs.Copy && theirs.Version > n.outbox.Version {
		fetched = n.fetch(now, call.Peer)
	}
	n.waits = append(n.waits, wait{fetched, now.Add(fetchWait), func(now mono.Time) {
		n.heed(now, call.Peer, theirs)
		saved := n.outbox.Version // a fetch may end during the save
		if theirs.Promised == 0 {
			n.reply(now, call, theirs, saved)
		} else {
			n.save(now, func(now mono.Time) { n.reply(now, call, theirs, saved) })
		}
	}})
}

// heed takes the ballot in an offer.
func (n *Node) heed(now mono.Time, from cluster.RelayID, theirs offer) {
	n.hear(theirs.votes)
	if theirs.Promised == 0 || theirs.Promised < n.votes.Promised {
		return
	}
	n.outlook.heard, n.tenure.lastTerm = reporterHeard{from, theirs.First, theirs.Reach, now}, nil
	if !theirs.Copy {
		n.votedFor = theirs.Promised
		return
	}
	n.outlook.offeredAt = now
	if n.outbox.Version >= theirs.Version {
		n.noteSafe(theirs.Safe)
	}
	if n.outbox.Version >= theirs.Version && n.votedFor == theirs.Promised {
		n.votes.Blank = false
	}
}

func (n *Node) reply(now mono.Time, call rpc.Call, theirs offer, saved uint64) {
	mine := reply{
		receipt: receipt{n.outbox.Version, n.outbox.updateFor(theirs.edition)}, votes: n.votes, Voted: n.votedFor == theirs.Promised,
		Follows: n.followed(now), Claim: n.claim(now), Saved: n.disk.saved, Failing: n.disk.failing(now), Passive: n.config.Passive,
	}
	mine.Declines = n.office == nil && !n.outlook.first
	if theirs.Promised != 0 && !theirs.Copy {
		mine.Lost = n.lost(now)
	}
	if theirs.Copy && mine.Update == nil {
		mine.Version, mine.Strays = saved, n.unmerged()
	}
	text, _ := json.Marshal(mine) // it is plain data
	n.endpoint.Answer(now, call, rpc.Pack(text))
}
