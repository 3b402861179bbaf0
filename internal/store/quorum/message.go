package quorum

import "trunkline/internal/base/pack"

// kind says what a message is, and so which fields it has.
type kind uint8

const (
	kindPrepare  kind = iota // key, ticket, cell, epoch: promise this epoch and tell what you hold
	kindPromised             // key, ticket, counts, entry
	kindAccept               // key, ticket, cell, fresh, entry: save this
	kindAccepted             // key, ticket, counts
	kindRefused              // key, epoch: this epoch has been promised instead
	kindPull                 // key, ticket: send what we share, from this key to the end of its lane
	kindPage                 // key, ticket, last, records: the answer; key is where to go on
	lastKind     = kindPage
)

// message is the union of all kinds. A parsed one points into its packet.
type message struct {
	kind    kind
	key     Key
	ticket  ticket // a request's own, which its answer echoes
	cell    Cell
	epoch   epoch
	entry   entry
	counts  bool // the answer is on disk, and comes from a member that has forgotten nothing
	fresh   bool // the key is younger than the receiver's process
	last    bool
	records []record
}

func (m *message) append(w pack.Writer) pack.Writer {
	w = w.Byte(byte(m.kind)).Fixed(m.key[:]).Uint64(uint64(m.ticket))
	switch m.kind {
	case kindPrepare:
		w = m.epoch.append(m.cell.Append(w))
	case kindPromised:
		w = m.entry.append(w.Bool(m.counts))
	case kindAccept:
		w = m.entry.append(m.cell.Append(w).Bool(m.fresh))
	case kindAccepted:
		w = w.Bool(m.counts)
	case kindRefused:
		w = m.epoch.append(w)
	case kindPull:
	case kindPage:
		w = w.Bool(m.last).Uint(uint64(len(m.records)))
		for i := range m.records {
			w = m.records[i].append(w)
		}
	}
	return w
}

func readMessage(r *pack.Reader) message {
	m := message{kind: kind(r.UintUpTo(uint64(lastKind))), key: readKey(r), ticket: ticket(r.Uint64())}
	switch m.kind {
	case kindPrepare:
		m.cell, m.epoch = ReadCell(r), readEpoch(r)
	case kindPromised:
		m.counts, m.entry = r.Bool(), readEntry(r)
	case kindAccept:
		m.cell, m.fresh, m.entry = ReadCell(r), r.Bool(), readEntry(r)
	case kindAccepted:
		m.counts = r.Bool()
	case kindRefused:
		m.epoch = readEpoch(r)
	case kindPull:
	case kindPage:
		m.last = r.Bool()
		for range r.UintUpTo(maxPageRecords) {
			m.records = append(m.records, readRecord(r))
		}
	}
	return m
}
