package consensus

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/rpc"
	"trunkline/internal/sys/mono"
)

// A voter that starts, or is added, asks the others twice. The first answers show its last incarnation. The second
// question has them save a higher one, and their answers then hold all that it can still be counted for.
// It takes the most up-to-date of their logs and the highest term, whose vote counts as spent.
//
// Each time it needs a majority without itself that has recovered, or else all the others, or else so many whole disks
// that any majority has two, of which one may have been rolled back. Or else those that it lacks are fenced (fence.go).
// That goes for every configuration in that log, since any of them may be in force. One that has left a will needs only its holder (retire.go).

const (
	// patience is how long another relay may be silent at first.
	patience = time.Second
	// askAgain is how often a voter is asked whose answer does not count yet.
	askAgain = 200 * time.Millisecond
)

// testimony is another relay's answer.
type testimony struct {
	replica
	recovered, whole bool
	fences           incarnations // that are settled
	will             will         // the asker's
}

// pack adds a checksum, since a relay that restarts may answer one question twice, and the pieces can then be mixed.
func (t *testimony) pack() rpc.Packed {
	text := t.will.append(t.fences.append(t.append(nil).Bool(t.recovered).Bool(t.whole)))
	return rpc.Pack(pack.Writer{}.Uint32(crc32.ChecksumIEEE(text)).Fixed(text))
}

// unpackTestimony is nil unless the answer is whole.
func unpackTestimony(answer rpc.Packed) *testimony {
	text, err := answer.Unpack()
	r := pack.NewReader(text)
	if err != nil || r.Uint32() != crc32.ChecksumIEEE(r.Rest()) {
		return nil
	}
	t := &testimony{replica: readReplica(&r), recovered: r.Bool(), whole: r.More() && r.Bool()}
	if r.More() {
		t.fences = readIncarnations(&r)
	}
	if r.More() {
		t.will = readWill(&r)
	}
	if !r.OK() {
		return nil
	}
	return t
}

// recovery is one of the two rounds.
type recovery struct {
	began       mono.Time
	incarnation uint64 // zero in the first
	succeeds    uint64 // the highest incarnation that the first has shown
	heard       map[cluster.RelayID]*testimony
	askAt       map[cluster.RelayID]mono.Time
}

func newRecovery(now mono.Time, incarnation, succeeds uint64) *recovery {
	return &recovery{now, incarnation, succeeds, map[cluster.RelayID]*testimony{}, map[cluster.RelayID]mono.Time{}}
}

// recover returns when it must next be called.
func (n *Node) recover(now mono.Time) mono.Time {
	if !n.votes() || n.raft != nil || n.retired {
		n.recovery = nil
		return mono.Never
	}
	if n.recovery == nil {
		n.recovery = newRecovery(now, 0, 0)
	}
	self, best := n.config.Self, n.bestLog()
	if n.omits != omitsRecovery && slices.ContainsFunc(best.configurations(), n.lacksWitnesses) && !n.meetsWill(best) {
		return n.askVoters(now, slices.Concat(best.configurations()...))
	}
	if n.recovery.incarnation == 0 {
		n.incarnation = max(n.log.incarnations[self]+1, n.log.snapshot.Index<<indexShift)
		n.recovery = newRecovery(now, n.incarnation, n.log.incarnations[self])
		n.learn(now, incarnations{self: n.incarnation})
		return n.recover(now)
	}
	n.log.entries, n.log.vote = best.entries, uint64(self)
	for _, witness := range n.recovery.heard {
		n.log.raiseTerm(max(witness.term, witness.will.term), self)
	}
	clear(n.wills)
	near := now.Sub(n.recovery.began) < electionTimeout/4 // so an election's two round trips fit a hurried wait
	n.recovery, n.disk.dirty, n.disk.whole = nil, true, true
	n.startRaft(now)
	n.campaignInTurn(now)
	if near { // voters that recover side by side may have spent their votes
		n.timers.hurried = hurriedTries
	}
	return mono.Never
}

// bestLog is the most up-to-date that has been heard, from this relay's snapshot on. No witness had a newer snapshot.
func (n *Node) bestLog() *replica {
	best := &n.log
	for _, id := range slices.Sorted(maps.Keys(n.recovery.heard)) {
		if witness := &n.recovery.heard[id].replica; compareLogs(witness, best) > 0 {
			best = witness
		}
	}
	rebased := &replica{snapshot: best.snapshot, entries: best.entries}
	rebased.install(n.log.snapshot)
	return rebased
}

// Whole reports whether this relay has recovered on its present disk.
func (n *Node) Whole() bool { return n.disk.whole }

// counts reports whether a voter had recovered when it answered, and is not known to have restarted since.
func (n *Node) counts(voter cluster.RelayID) bool {
	witness := n.recovery.heard[voter]
	return witness != nil && witness.recovered && witness.incarnations[voter] == n.log.incarnations[voter]
}

func (n *Node) lacksWitnesses(voters []cluster.RelayID) bool {
	counted, doubted, unheard := 0, 0, false
	for _, id := range voters {
		self, witness := id == n.config.Self, n.recovery.heard[id]
		if n.counts(id) {
			counted++
		}
		if whole := self && n.disk.whole || witness != nil && witness.whole; !whole {
			doubted++
		}
		unheard = unheard || !self && witness == nil
	}
	return unheard && counted <= len(voters)/2 && doubted >= len(voters)/2 && !n.testifiedFor(voters)
}

func (n *Node) askVoters(now mono.Time, voters []cluster.RelayID) mono.Time {
	round, next := n.recovery, mono.Never
	for _, id := range voters {
		if id == n.config.Self || n.counts(id) {
			continue
		}
		if now >= round.askAt[id] {
			round.askAt[id] = mono.Never
			n.ask(now, id, round.incarnation, func(now mono.Time, witness *testimony) {
				round.askAt[id] = now.Add(askAgain)
				if witness != nil {
					round.heard[id] = witness
				}
			})
		}
		next = min(next, round.askAt[id])
	}
	return next
}

// ask takes another relay's snapshot and incarnations. It calls then with nil if that has not answered, or has another log.
func (n *Node) ask(now mono.Time, to cluster.RelayID, incarnation uint64, then func(mono.Time, *testimony)) {
	asked := n.log.snapshot.Version
	question := asked.append(nil).Uint(incarnation)
	n.endpoint.Ask(now, rpc.Call{Peer: to, ID: n.config.Random.Uint64()}, rpc.Question{
		Text: func() []byte { return question }, Patience: patience, Stretches: true,
		Done: func(now mono.Time, answer rpc.Packed, _ error) {
			witness := unpackTestimony(answer)
			if witness == nil {
				then(now, nil)
				return
			}
			n.Adopt(now, witness.snapshot)
			if witness.snapshot.Version != n.agreed.Version {
				n.tellVersion(to, false)
			}
			if !witness.snapshot.sameLog(asked) || !asked.sameLog(n.log.snapshot.Version) {
				then(now, nil)
				return
			}
			n.learn(now, witness.incarnations)
			then(now, witness)
		},
	})
}

// answer does not wait for this relay's own recovery, or a start of all would never end.
func (n *Node) answer(now mono.Time, call rpc.Call, question []byte) {
	r := pack.NewReader(question)
	version, incarnation := readVersion(&r), r.Uint()
	if version.sameLog(n.log.snapshot.Version) {
		n.learn(now, incarnations{call.Peer: incarnation})
	}
	answer := (&testimony{n.log, n.raft != nil, n.disk.whole, n.settledFences(), n.willOf(call.Peer)}).pack()
	send := func(now mono.Time) { n.endpoint.Answer(now, call, answer) }
	if incarnation == 0 && n.agreed.Version == n.log.snapshot.Version {
		send(now)
	} else if !n.whenSaved(now, send) {
		n.endpoint.Answer(now, call, rpc.Pack(nil))
	}
}

// learn takes note of voters that have recovered again, and so may have lost what they were counted for.
func (n *Node) learn(now mono.Time, theirs incarnations) {
	news := false
	for id, incarnation := range theirs {
		if incarnation > n.log.incarnations[id] && !n.log.outdated(id, incarnation) {
			if n.log.incarnations == nil {
				n.log.incarnations = incarnations{}
			}
			n.log.incarnations[id], n.disk.dirty, news = incarnation, true, true
		}
	}
	if (n.raft != nil || n.recovery != nil && n.recovery.incarnation != 0) && n.log.incarnations[n.config.Self] > n.incarnation {
		n.raft, n.recovery = nil, nil // an earlier process had begun to take a higher one
	}
	if news && n.omits != omitsIncarnations {
		n.restartRaft(now)
	}
}
