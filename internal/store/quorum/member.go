package quorum

import (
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
	// whole says that the key is younger than this process, which therefore has forgotten nothing
	// of it. So a cell that cannot finish recovering still takes new records.
	whole bool
}

// onRequest serves a prepare or an accept.
func (n *Node) onRequest(now mono.Time, p *peer, h *header, m *message) {
	if !m.cell.has(n.config.Self) {
		return
	}
	clock, asked := n.age(now), m.epoch
	if m.kind == kindAccept {
		asked = m.entry.epoch
	}
	rep := n.replica.get(m.key)
	if rep != nil && (asked.compare(rep.promised) < 0 || m.kind == kindPrepare && asked.yieldsTo(rep.promised)) {
		p.outbox.add(&message{kind: kindRefused, key: m.key, epoch: rep.promised})
		return
	}
	if m.kind == kindAccept && m.entry.expires < clock+ageOf(Lease/2) {
		// Such a lease would not last. The request was held up, or its sender does not know our age
		// yet; the answer's header tells it.
		p.outbox.add(&message{kind: kindAccepted, key: m.key, ticket: m.ticket})
		return
	}
	repeat := rep != nil && asked == rep.promised
	if rep != nil && !repeat && rep.home != 0 && rep.home != p.id {
		n.peer(now, rep.home).outbox.add(&message{kind: kindRefused, key: m.key, epoch: asked})
	}
	m.entry.expires = min(m.entry.expires, clock+ageOf(Lease))
	rep = n.store(now, &record{key: m.key, cell: m.cell, promised: asked, keep: clock + ageOf(Retention), entry: m.entry})
	rep.home = p.id
	rep.whole = rep.whole || m.fresh && h.yourBoot == n.boot

	answer := message{kind: kindAccepted, key: m.key, ticket: m.ticket}
	if m.kind == kindPrepare {
		answer.kind, answer.entry = kindPromised, rep.entry
	}
	counts := rep.whole || n.recovered(&rep.cell)
	if !counts || repeat && m.kind == kindPrepare && !n.disk.clean() {
		p.outbox.add(&answer) // what we hold is of use at once, even if our word is not
	}
	if answer.counts = counts; counts {
		n.disk.whenSaved(p, &answer)
	}
}

// store merges news into the replica of its key, and has any change saved.
func (n *Node) store(now mono.Time, news *record) *replica {
	rep := n.replica.get(news.key)
	if rep == nil {
		rep = &replica{record: record{key: news.key, cell: news.cell}}
		n.replica.insert(news.key, rep)
		n.join(now, &news.cell)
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
	if !rep.dirty {
		rep.dirty = true
		n.disk.dirty = append(n.disk.dirty, rep)
	}
	return rep
}

// forget drops the records that are past keeping, and tidies the disk.
func (n *Node) forget(now mono.Time) {
	var gone []Key
	clock, size := n.age(now), 0
	for rep := range n.replica.all() {
		if rep.keep < clock {
			gone = append(gone, rep.key)
		} else {
			size += rep.size()
		}
	}
	for _, key := range gone {
		n.replica.remove(key)
	}
	n.disk.tidy(size, len(gone) > 0)
}
