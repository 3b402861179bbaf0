package quorum

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
)

var errMalformed = errors.New("a malformed message about sessions")

// kind says what a message is, and so which fields it has. A relay ignores a kind that it does not know.
type kind uint64

const (
	kindPrepare   kind = iota + 1 // key, name, ticket, cell, promised: promise this epoch and tell what you hold
	kindPromised                  // key, ticket, counts, unsure, entry, lag, last: with last, the member has the name's ended bit
	kindAccept                    // key, ticket, cell, fresh, claimed, entry: save this, and with last the ended bit of name
	kindAccepted                  // key, ticket, counts
	kindRefused                   // key, promised, last: this epoch has been promised instead, and with last its tombstone is on disk
	kindPull                      // key, ticket, digest: send what we share, from this key to the end of its lane
	kindPage                      // key, ticket, last, lag, sources, copies: the answer; key is where to go on
	kindCopy                      // a whole record or a note, unsure: one of a page, or with a ticket the answer to kindAsk
	kindVoid                      // key, ticket: the record takes no more writes
	kindUnknown                   // key, ticket: claim the record before you write it here
	kindAsk                       // key, ticket, cell: are you sure of this record?
	kindPing                      // ticket: show which process runs
	kindPong                      // ticket
	kindPledge                    // a whole record, ticket: I vouch only for what you have of this; with no cell, do you take pledges?
	kindPledged                   // key, ticket, entry with no value: I have it
	kindWithdraw                  // key, ticket: restore this no more; the answer is kindPledged
	kindBits                      // ticket, copies: save these blocks
	kindBitsSaved                 // ticket, digest
	kindHandOff                   // ticket, a whole record, and as sources and digest the member that held it and its stamp: save this
	kindHandedOff                 // ticket
	kindSeek                      // key, ticket, cell: which last copies of this do you have?
	kindLastCopy                  // like kindHandOff: one of them
	kindRetrieve                  // key, ticket, digest: like kindPull, for the last copies of this boot of mine, and with able for all that names me
	kindRetrieved                 // key, ticket, last, copies: like kindPage; a kindAccept is another member's, and any other an earlier copy
	kindRetire                    // key, ticket, cell, entry: save the retired bit, and this tombstone in any last copies
	kindRetired                   // key, ticket
	lastKind      = kindRetired
)

// message is the union of all kinds. A parsed one points into its packet.
type message struct {
	kind     kind
	key      Key
	name     Key    // see Node.Name
	digest   uint64 // of ended bits
	cell     Cell
	promised epoch
	keep     age
	lag      age // of the sender's horizon
	entry    entry
	ticket   ticket // a request's own, which its answer echoes
	counts   bool   // the answer is on disk, and comes from a member that has forgotten nothing
	fresh    bool   // the key is younger than the receiver's process; in a promise that does not count, the sender has kept its log
	claimed  bool   // the end of the sender's claim is, and the sender is no member
	unsure   bool   // the sender may have forgotten some of the record
	pledged  bool   // the receiver of the page has pledged this record
	able     bool   // in a request, the holder allows for pledges; in a promise, the sender's word counts or may yet
	last     bool
	sources  []cluster.RelayID
	copies   []message
}

func copyOf(rep *replica) message {
	return message{kind: kindCopy, key: rep.key, cell: rep.cell, promised: rep.promised, keep: rep.keep, entry: rep.entry, unsure: rep.doubt != nil}
}

func (m *message) record() *record { return &record{m.key, m.cell, m.promised, m.keep, m.entry} }

// The tags of a message.
const (
	tagKind = iota + 1
	tagKey
	tagTicket
	tagMembership
	tagMembers // four bytes each, big-endian
	tagPromisedCounter
	tagPromisedBid
	tagCounter
	tagBid
	tagVersion
	tagExpires
	tagRank
	tagData
	tagCounts
	tagFresh
	tagEnded
	tagKeep
	tagUnsure
	tagLast
	tagCopy
	tagClaimed
	tagPledged
	tagAble
	tagLag
	tagSources // like tagMembers
	tagName
	tagDigest
)

func (m *message) append(w tagged.Writer) tagged.Writer {
	members := appendIDs(make([]byte, 0, 4*MaxCell), m.cell.Members())
	e := &m.entry
	w = w.Uint(tagKind, uint64(m.kind)).Bytes(tagKey, m.key[:]).Uint64(tagTicket, uint64(m.ticket))
	w = w.Uint(tagMembership, uint64(m.cell.Membership)).Bytes(tagMembers, members)
	w = w.Uint(tagPromisedCounter, uint64(m.promised.counter)).Uint(tagPromisedBid, m.promised.bid)
	w = w.Uint(tagCounter, uint64(e.epoch.counter)).Uint(tagBid, e.epoch.bid).Uint(tagVersion, e.version)
	w = w.Uint(tagExpires, uint64(e.expires)).Uint(tagRank, e.value.Rank).Bytes(tagData, e.value.Data)
	w = w.Bool(tagCounts, m.counts).Bool(tagFresh, m.fresh).Bool(tagEnded, e.ended)
	w = w.Uint(tagKeep, uint64(m.keep)).Bool(tagUnsure, m.unsure).Bool(tagLast, m.last).Bool(tagClaimed, m.claimed)
	w = w.Bool(tagPledged, m.pledged).Bool(tagAble, m.able).Uint(tagLag, uint64(m.lag)).Bytes(tagSources, appendIDs(nil, m.sources))
	w = w.Uint(tagDigest, m.digest)
	if m.name != (Key{}) {
		w = w.Bytes(tagName, m.name[:])
	}
	for i := range m.copies {
		w = w.Item(tagCopy, m.copies[i].append(nil))
	}
	return w
}

// read fills in an empty message. One of an unknown kind gets only that.
func (m *message) read(data []byte) error {
	f, whole := tagged.Parse(data)
	m.kind = kind(f.Uint(tagKind))
	if m.kind > lastKind {
		return nil
	}
	key, members := f.Bytes(tagKey), f.Bytes(tagMembers)
	membership, promisedCounter, counter := f.Uint(tagMembership), f.Uint(tagPromisedCounter), f.Uint(tagCounter)
	if !whole || len(key) != len(m.key) || len(members)%4 != 0 || len(members) > 4*MaxCell || max(membership, promisedCounter, counter) > math.MaxUint32 {
		return errMalformed
	}
	m.key, m.ticket, m.cell.Membership = Key(key), ticket(f.Uint64(tagTicket)), uint32(membership)
	for member := range readIDs(members) {
		if !m.cell.add(member) {
			return errMalformed
		}
	}
	m.promised, m.keep, m.lag = epoch{uint32(promisedCounter), f.Uint(tagPromisedBid)}, age(f.Uint(tagKeep)), age(f.Uint(tagLag))
	m.entry = entry{
		epoch: epoch{uint32(counter), f.Uint(tagBid)}, version: f.Uint(tagVersion), expires: age(f.Uint(tagExpires)),
		ended: f.Bool(tagEnded), value: Value{f.Uint(tagRank), f.Bytes(tagData)},
	}
	if max(m.keep, m.entry.expires) > maxAge || len(m.entry.value.Data) > MaxValue {
		return errMalformed
	}
	m.counts, m.fresh, m.unsure, m.last = f.Bool(tagCounts), f.Bool(tagFresh), f.Bool(tagUnsure), f.Bool(tagLast)
	m.claimed, m.pledged, m.able = f.Bool(tagClaimed), f.Bool(tagPledged), f.Bool(tagAble)
	m.digest = f.Uint(tagDigest)
	copy(m.name[:], f.Bytes(tagName))
	if m.kind == kindPage || m.kind >= kindBits {
		m.sources = slices.Collect(readIDs(f.Bytes(tagSources)))
		return m.readCopies(&f)
	}
	return nil
}

func (m *message) readCopies(f *tagged.Fields) error {
	for item := range f.Items(tagCopy) {
		m.copies = append(m.copies, message{})
		if err := m.copies[len(m.copies)-1].read(item); err != nil {
			return err
		}
	}
	return nil
}

func appendIDs(data []byte, ids []cluster.RelayID) []byte {
	for _, id := range ids {
		data = binary.BigEndian.AppendUint32(data, uint32(id))
	}
	return data
}

func readIDs(data []byte) iter.Seq[cluster.RelayID] {
	return func(yield func(cluster.RelayID) bool) {
		for len(data) >= 4 && yield(cluster.RelayID(binary.BigEndian.Uint32(data))) {
			data = data[4:]
		}
	}
}
