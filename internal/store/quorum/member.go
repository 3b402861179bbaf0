package quorum

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// leaseSlack is the least extension worth a disk write. It makes repeats of a request free.
const leaseSlack = time.Second

// acceptor stores the records of the cells that have this relay as a member.
type acceptor struct {
	*common
	endings    *endings
	lastCopies *lastCopies
	replica    table[replica]
	started    mono.Time
	boot       uint32
	hasStopped bool // answering, for good; see handoff.go

	cell     Cell          // for the records created here
	standIn  Cell          // for them instead, unless it is empty; see outage.go
	nextCell Cell          // which the layout gives; see changeCell
	cells    []Cell        // all of the layout's that have this relay
	loaded   map[Cell]bool // those of the records that were on the disk
	canSave  bool

	partial   bool // it started with no log, and may still lack records that it had
	doubting  bool // it may have a doubt about some record
	doubts    bool // and about one that can yet be vouched for
	refill    refill
	sources   map[cluster.RelayID]bool // see sources.go
	unmerged  map[cluster.RelayID]bool // those of them that were taken on the word of others
	disturbed mono.Time                // the start, or the latest start of a recovery served here

	ageZero      mono.Time // when the age was zero, had it never stopped
	ageStops     mono.Time
	inTouchUntil mono.Time // with most of its cell, whether or not that can save
	stopped      age       // how long it has stood still, less the leaps since
	wentOn       mono.Time // when it last went on after that, or came back in touch
	skipped      age       // in all, since the start
	horizon      age       // see forget.go
	sweptAt      age

	doubtsAt, pledgesAt, pingAt mono.Time

	// Tests break the protocol through these, to show that their checks notice.
	sourcesNeeded, vouchersNeeded func(*Cell) int
}

func newAcceptor(now mono.Time, c *common, boot uint32) *acceptor {
	return &acceptor{
		common: c, endings: &endings{common: c}, lastCopies: &lastCopies{common: c},
		started: now, boot: boot, cell: CellOf(c.config.Layout, c.config.Self), loaded: map[Cell]bool{},
		sources: map[cluster.RelayID]bool{}, unmerged: map[cluster.RelayID]bool{}, disturbed: now,
		ageZero: now, ageStops: now.Add(reachSpan), inTouchUntil: now.Add(reachSpan),
		sourcesNeeded: (*Cell).mergeSources, vouchersNeeded: (*Cell).Witnesses,
	}
}

func (a *acceptor) start(now mono.Time, saved [][]byte) error {
	if a.cell.size == 0 {
		return errors.New("this relay is not in the cluster")
	}
	if err := a.load(now, saved); err != nil {
		return err
	}
	a.Reload(now, a.config.Layout)
	if len(a.sources) == 0 && !a.partial { // a whole log of a release that listed none
		for _, p := range a.peers.all {
			a.sources[p.id] = true
		}
	}
	a.sources[a.config.Self] = true
	a.resolveAll(now)
	return nil
}

// replica is a record, with what its member knows of it only in memory.
type replica struct {
	record
	home  cluster.RelayID // who asked last, to be told when it is fenced
	dirty bool
	// shared is the latest value that the other member of a pair is known to have had. No later one is acknowledged. See readAlone.
	shared *Value
	doubt  *doubt // nil if the member is sure that it has all that it acknowledged
	// whole says that the key is younger than this process, which therefore has forgotten nothing
	// of it. So a cell that cannot finish recovering still takes new records.
	whole bool

	pledge    *pledge         // this member's, if it has made one
	pledgedBy cluster.RelayID // the partner that has made one to it
	// unheeded says that a holder of an earlier release has asked. It may have moved the record with no tombstone,
	// relying on a restarted member never to count again.
	unheeded bool
}

// onRequest serves a prepare or an accept.
func (a *acceptor) onRequest(now mono.Time, p *peer, h *header, m *message) {
	if !m.cell.has(a.config.Self) || !a.answers() {
		return
	}
	if removed := a.config.MayBeRemoved; m.kind == kindPrepare && removed != nil && removed(now) {
		return
	}
	clock, asked := a.age(now), m.promised
	if m.kind == kindAccept {
		asked = m.entry.epoch
	}
	if m.last {
		a.endings.setBit(m.name)
	}
	rep := a.replica.get(m.key)
	if rep != nil {
		a.resolve(now, rep) // first, since a record that this voids must not take the write
	}
	if rep != nil && (asked.compare(rep.promised) < 0 || m.kind == kindPrepare && asked.yieldsTo(rep.promised)) {
		a.refuse(now, p, rep)
		return
	}
	if m.kind == kindAccept {
		if objection := a.objection(now, p, h, m, rep); objection != 0 {
			p.outbox.add(&message{kind: objection, key: m.key, ticket: m.ticket})
			return
		}
	}
	repeat := rep != nil && asked == rep.promised
	if rep != nil && !repeat && rep.home != 0 && rep.home != p.id {
		a.peers.get(now, rep.home).outbox.add(&message{kind: kindRefused, key: m.key, promised: asked})
	}
	m.entry.expires = min(m.entry.expires, clock+ageOf(Lease))
	rep = a.storeIn(now, rep, &record{key: m.key, cell: m.cell, promised: asked, keep: clock + ageOf(Retention), entry: m.entry})
	rep.home, rep.unheeded = p.id, rep.unheeded || !m.able
	a.noteShared(rep, p, &m.entry)
	rep.whole = rep.whole || m.fresh && h.yourBoot == a.boot
	a.resolve(now, rep)
	a.answer(now, p, m, rep, repeat)
}

// answer replies to a request that has been taken.
func (a *acceptor) answer(now mono.Time, p *peer, m *message, rep *replica, repeat bool) {
	counts := a.counts(rep)
	able := counts || a.mayBeRestored(rep)
	answer := message{kind: kindAccepted, key: m.key, ticket: m.ticket, unsure: !able}
	if m.kind == kindPrepare {
		answer.kind, answer.entry, answer.able = kindPromised, rep.entry, able
		answer.fresh = !counts && rep.doubt == nil && len(a.config.Layout.Departed) > 0
		answer.lag, answer.last = a.lag(now), a.endings.keys.has(cmp.Or(m.name, m.key))
	}
	early := !counts || repeat && m.kind == kindPrepare && (!a.disk.clean() || rep.pledge != nil)
	if early && !a.mayLoseTheWay(rep) {
		p.outbox.add(&answer) // what we hold is of use at once, even if our word is not
	}
	answer.counts = counts
	if counts {
		a.vouch(now, rep, p, &answer)
	}
}

// refuse tells of the epoch that was promised instead, and then of its tombstone, if it has left one.
func (a *acceptor) refuse(now mono.Time, p *peer, rep *replica) {
	p.outbox.add(&message{kind: kindRefused, key: rep.key, promised: rep.promised})
	if e := &rep.entry; e.final() && e.epoch == rep.promised && rep.doubt == nil {
		a.vouch(now, rep, p, &message{kind: kindRefused, key: rep.key, promised: rep.promised, last: true})
	}
}

// objection gives the answer to a write that is not taken though its epoch is good, or zero. A kindAccepted that
// does not count has the write sent again, by a holder that has then seen this relay's header.
func (a *acceptor) objection(now mono.Time, p *peer, h *header, m *message, rep *replica) kind {
	switch {
	case m.entry.expires < a.age(now)+ageOf(Lease/2):
		return kindAccepted // such a lease would not last: the request was held up, or its sender does not know our age
	case m.entry.ended:
		return 0
	case rep != nil && rep.entry.void():
		return kindVoid
	case rep != nil && rep.entry.version > 0 && !rep.entry.ended:
		return 0
	// The cell may have lost every copy, and with them later writes. So a write onto no value must come from a holder
	// that has claimed the record here, or from a member that still runs, and so has shown its copy. Or the key is fresh.
	case !m.cell.has(p.id) && m.fresh && h.yourBoot == a.boot:
		return 0
	case !m.cell.has(p.id) && (rep == nil || rep.promised != m.entry.epoch || !m.claimed):
		return kindUnknown
	case p.id != a.config.Self && (h.yourBoot != a.boot || h.boot != p.running):
		p.outbox.add(&message{kind: kindPing, ticket: a.tickets.next(now)})
		return kindAccepted
	}
	return 0
}

// noteShared takes note of a write that another member has shown, if it is what this one holds.
func (a *acceptor) noteShared(rep *replica, with *peer, shown *entry) {
	switch {
	case rep == nil || with.id == a.config.Self || shown.version == 0:
	case !rep.cell.has(with.id):
		if !rep.shares(shown.value) {
			rep.shared = nil // a holder outside the cell does not say what it has had acknowledged
		}
	case !shown.ended && shown.value.equal(rep.entry.value):
		rep.share(shown.value)
	}
}

func (rep *replica) share(value Value) {
	if rep != nil && rep.cell.size == 2 && !rep.shares(value) {
		rep.shared = &Value{value.Rank, bytes.Clone(value.Data)}
	}
}

func (rep *replica) shares(value Value) bool {
	return rep != nil && rep.shared != nil && rep.shared.equal(value)
}

// store merges news into the replica of its key, and has any change saved.
func (a *acceptor) store(now mono.Time, news *record) *replica {
	return a.storeIn(now, a.replica.get(news.key), news)
}

// storeIn is store, for a caller that has looked the replica up.
func (a *acceptor) storeIn(now mono.Time, rep *replica, news *record) *replica {
	if rep == nil {
		rep = &replica{record: record{key: news.key, cell: news.cell}}
		if a.mayHaveLost(&news.cell) {
			rep.doubt, a.doubting = new(doubt), true
			a.timer.driveBy(a.doubtsAt)
		}
		a.replica.insert(news.key, rep)
		a.join(now, &news.cell)
	}
	if news.entry.void() && !rep.entry.void() {
		a.lastCopies.keepVoided(rep)
	}
	if rep.entry.void() != news.entry.void() {
		news = rep.meetVoid(news)
	}
	promises, slack := news.promised.compare(rep.promised) > 0, ageOf(leaseSlack)
	if !promises && !news.entry.newerThan(&rep.entry) &&
		news.entry.expires <= rep.entry.expires+slack && news.keep <= rep.keep+slack {
		return rep
	}
	if promises {
		rep.promised = news.promised
	}
	rep.keep = max(rep.keep, news.keep)
	rep.entry.absorb(&news.entry)
	a.disk.mark(rep)
	return rep
}
