package quorum

import (
	"bytes"
	"cmp"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// leaseSlack is the least extension worth a disk write. It makes repeats of a request free.
const leaseSlack = time.Second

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
func (n *Node) onRequest(now mono.Time, p *peer, h *header, m *message) {
	if !m.cell.has(n.config.Self) || !n.answers() {
		return
	}
	clock, asked := n.age(now), m.promised
	if m.kind == kindAccept {
		asked = m.entry.epoch
	}
	if m.last {
		n.setBit(m.name)
	}
	rep := n.replica.get(m.key)
	if rep != nil {
		n.resolve(now, rep) // first, since a record that this voids must not take the write
	}
	if rep != nil && (asked.compare(rep.promised) < 0 || m.kind == kindPrepare && asked.yieldsTo(rep.promised)) {
		n.refuse(now, p, rep)
		return
	}
	if m.kind == kindAccept {
		if objection := n.objection(now, p, h, m, rep); objection != 0 {
			p.outbox.add(&message{kind: objection, key: m.key, ticket: m.ticket})
			return
		}
	}
	repeat := rep != nil && asked == rep.promised
	if rep != nil && !repeat && rep.home != 0 && rep.home != p.id {
		n.peer(now, rep.home).outbox.add(&message{kind: kindRefused, key: m.key, promised: asked})
	}
	m.entry.expires = min(m.entry.expires, clock+ageOf(Lease))
	rep = n.storeIn(now, rep, &record{key: m.key, cell: m.cell, promised: asked, keep: clock + ageOf(Retention), entry: m.entry})
	rep.home, rep.unheeded = p.id, rep.unheeded || !m.able
	n.noteShared(rep, p, &m.entry)
	rep.whole = rep.whole || m.fresh && h.yourBoot == n.boot
	n.resolve(now, rep)
	n.answer(now, p, m, rep, repeat)
}

// answer replies to a request that has been taken.
func (n *Node) answer(now mono.Time, p *peer, m *message, rep *replica, repeat bool) {
	counts := n.counts(rep)
	able := counts || n.mayBeRestored(rep)
	answer := message{kind: kindAccepted, key: m.key, ticket: m.ticket, unsure: !able}
	if m.kind == kindPrepare {
		answer.kind, answer.entry, answer.able = kindPromised, rep.entry, able
		answer.fresh = !counts && rep.doubt == nil && len(n.config.Layout.Departed) > 0
		answer.lag, answer.last = n.lag(now), n.ended.has(cmp.Or(m.name, m.key))
	}
	early := !counts || repeat && m.kind == kindPrepare && (!n.disk.clean() || rep.pledge != nil)
	if early && !n.mayLoseTheWay(rep) {
		p.outbox.add(&answer) // what we hold is of use at once, even if our word is not
	}
	answer.counts = counts
	if counts {
		n.vouch(now, rep, p, &answer)
	}
}

// refuse tells of the epoch that was promised instead, and then of its tombstone, if it has left one.
func (n *Node) refuse(now mono.Time, p *peer, rep *replica) {
	p.outbox.add(&message{kind: kindRefused, key: rep.key, promised: rep.promised})
	if e := &rep.entry; e.final() && e.epoch == rep.promised && rep.doubt == nil {
		n.vouch(now, rep, p, &message{kind: kindRefused, key: rep.key, promised: rep.promised, last: true})
	}
}

// objection gives the answer to a write that is not taken though its epoch is good, or zero. A kindAccepted that
// does not count has the write sent again, by a holder that has then seen this relay's header.
func (n *Node) objection(now mono.Time, p *peer, h *header, m *message, rep *replica) kind {
	switch {
	case m.entry.expires < n.age(now)+ageOf(Lease/2):
		return kindAccepted // such a lease would not last: the request was held up, or its sender does not know our age
	case m.entry.ended:
		return 0
	case rep != nil && rep.entry.void():
		return kindVoid
	case rep != nil && rep.entry.version > 0 && !rep.entry.ended:
		return 0
	// The cell may have lost every copy, and with them later writes. So a write onto no value must come from a holder
	// that has claimed the record here, or from a member that still runs, and so has shown its copy. Or the key is fresh.
	case !m.cell.has(p.id) && m.fresh && h.yourBoot == n.boot:
		return 0
	case !m.cell.has(p.id) && (rep == nil || rep.promised != m.entry.epoch || !m.claimed):
		return kindUnknown
	case p.id != n.config.Self && (h.yourBoot != n.boot || h.boot != p.running):
		p.outbox.add(&message{kind: kindPing, ticket: n.newTicket(now)})
		return kindAccepted
	}
	return 0
}

// noteShared takes note of a write that another member has shown, if it is what this one holds.
func (n *Node) noteShared(rep *replica, with *peer, shown *entry) {
	switch {
	case rep == nil || with.id == n.config.Self || shown.version == 0:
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
func (n *Node) store(now mono.Time, news *record) *replica {
	return n.storeIn(now, n.replica.get(news.key), news)
}

// storeIn is store, for a caller that has looked the replica up.
func (n *Node) storeIn(now mono.Time, rep *replica, news *record) *replica {
	if rep == nil {
		rep = &replica{record: record{key: news.key, cell: news.cell}}
		if n.mayHaveLost(&news.cell) {
			rep.doubt, n.doubting = new(doubt), true
			n.driveBy(n.doubtsAt)
		}
		n.replica.insert(news.key, rep)
		n.join(now, &news.cell)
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
	n.disk.mark(rep)
	return rep
}
