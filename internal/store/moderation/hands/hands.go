// Package hands tells hosts whose hands are raised, on whichever relay. It is a state machine.
//
// A relay with a host says so in the meeting's directory, and each other relay states its own hands to
// it whole, in one datagram. So a show of hands by a whole audience costs no more than a few hands on
// each relay, and a relay hears nothing of the meetings that it does not serve.
package hands

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// MaxListed is how many hands a host is told of by name.
	MaxListed = 100
	// restateInterval is how often raised hands are stated, changed or not.
	restateInterval = 3 * time.Second
	// lease is how long another relay's list outlives its last statement.
	lease = 3*restateInterval + time.Second
	// tick gathers changes. Each is sent on repeats ticks, against loss.
	tick    = 200 * time.Millisecond
	repeats = 2
)

// Config connects a Board to the world. Its functions must not call the Board.
type Config struct {
	// Date is milliseconds since 1970. It orders hands, and one relay's lists.
	Date func(mono.Time) uint64
	Send func(to cluster.RelayID, packet []byte)
	// Listen tells the relays that serve a meeting, through SetListener, whether this one has a host of it.
	Listen func(meeting string, listens bool)
	// Changed gives a watched meeting's hands, the longest raised first, and the count of all.
	Changed func(meeting string, listed []protocol.Hand, count int)
}

// Board is one relay's part. After any call, call Poll.
type Board struct {
	config    Config
	meetings  ordered.Map[string, *meeting]
	tickAt    mono.Time
	restateAt mono.Time
}

type hand struct {
	protocol.Hand
	since uint64
	key   uint64 // tells a participant's connections apart
}

type list struct {
	hands   []hand
	count   int
	version uint64
	expires mono.Time
}

type meeting struct {
	own       []hand // oldest first
	hosts     int
	listeners ordered.Map[cluster.RelayID, struct{}]
	lists     ordered.Map[cluster.RelayID, *list]
	sends     int // of own, still to make
	tell      bool
}

// New returns an empty Board.
func New(config Config) *Board { return &Board{config: config} }

func (b *Board) meeting(name string) *meeting {
	m := b.meetings.Get(name)
	if m == nil {
		m = new(meeting)
		b.meetings.Set(name, m)
	}
	return m
}

// Raise raises the hand of the connection that key names.
func (b *Board) Raise(now mono.Time, name string, key uint64, who protocol.Hand) {
	m := b.meeting(name)
	m.own, m.sends, m.tell = append(m.own, hand{who, b.config.Date(now), key}), repeats, true
}

// Lower undoes Raise.
func (b *Board) Lower(name string, key uint64) {
	m := b.meeting(name)
	m.own, m.sends, m.tell = slices.DeleteFunc(m.own, func(h hand) bool { return h.key == key }), repeats, true
}

// Watch counts a host in, with +1, or out. A newcomer causes a call of Changed.
func (b *Board) Watch(name string, change int) {
	m := b.meeting(name)
	had := m.hosts > 0
	if m.hosts, m.tell = m.hosts+change, m.tell || change > 0; had != (m.hosts > 0) {
		b.config.Listen(name, !had)
	}
}

// SetListener takes what another relay has given to Listen. It may be repeated.
func (b *Board) SetListener(now mono.Time, name string, relay cluster.RelayID, listens bool) {
	m := b.meeting(name)
	if !listens {
		m.listeners.Delete(relay)
	} else if m.listeners.Set(relay, struct{}{}); len(m.own) > 0 {
		b.config.Send(relay, m.encode(name, b.config.Date(now)))
	}
}

// Receive handles a datagram from another relay. It does not keep packet.
func (b *Board) Receive(now mono.Time, from cluster.RelayID, packet []byte) error {
	const mostHands = 1 << 24
	r := pack.NewReader(packet)
	m, fresh := b.meetings.Get(r.Text()), &list{version: r.Uint(), count: int(r.UintUpTo(mostHands)), expires: now.Add(lease)}
	for r.More() {
		fresh.hands = append(fresh.hands, hand{Hand: protocol.Hand{Participant: r.Text(), Name: r.Text()}, since: r.Uint()})
	}
	if r.OK() && m != nil {
		m.take(from, fresh)
	}
	return r.Err()
}

func (m *meeting) take(from cluster.RelayID, fresh *list) {
	old := cmp.Or(m.lists.Get(from), &list{})
	if fresh.version >= old.version {
		m.tell = m.tell || fresh.count != old.count || !slices.Equal(fresh.hands, old.hands)
		m.lists.Set(from, fresh)
	}
}

func (m *meeting) encode(name string, version uint64) []byte {
	w := pack.Writer(nil).Text(name).Uint(version).Uint(uint64(len(m.own)))
	for _, h := range m.own {
		longer := w.Text(h.Participant).Text(h.Name).Uint(h.since)
		if len(longer) > quorum.MaxPacket {
			break
		}
		w = longer
	}
	return w
}

// Poll sends and tells what is due, and returns when to call it again.
func (b *Board) Poll(now mono.Time) mono.Time {
	if b.meetings.Len() == 0 {
		return mono.Never
	}
	if now < b.tickAt {
		return b.tickAt
	}
	b.tickAt = now.Add(tick)
	restate := now >= b.restateAt
	if restate {
		b.restateAt = now.Add(restateInterval)
	}
	for name, m := range b.meetings.All() {
		b.tend(now, name, m, restate)
	}
	return b.tickAt
}

func (b *Board) tend(now mono.Time, name string, m *meeting, restate bool) {
	if m.sends > 0 || restate && len(m.own) > 0 {
		for relay := range m.listeners.All() {
			b.config.Send(relay, m.encode(name, b.config.Date(now)))
		}
	}
	for relay, l := range m.lists.All() {
		if now >= l.expires {
			m.lists.Delete(relay)
			m.tell = m.tell || l.count > 0
		}
	}
	if m.tell && m.hosts > 0 {
		listed, count := m.merge()
		b.config.Changed(name, listed, count)
	}
	m.sends, m.tell = max(0, m.sends-1), false
	if m.hosts+len(m.own)+m.listeners.Len() == 0 {
		b.meetings.Delete(name)
	}
}

// merge lists each participant once, though a dead relay's list may still have one who has moved.
func (m *meeting) merge() (listed []protocol.Hand, count int) {
	all, count := slices.Clone(m.own[:min(len(m.own), MaxListed)]), len(m.own)
	for _, l := range m.lists.All() {
		all, count = append(all, l.hands...), count+l.count
	}
	slices.SortStableFunc(all, func(a, b hand) int { return cmp.Compare(a.since, b.since) })
	seen := map[string]bool{}
	for _, h := range all {
		if seen[h.Participant] {
			count--
		} else if len(listed) < MaxListed {
			listed = append(listed, h.Hand)
		}
		seen[h.Participant] = true
	}
	return listed, count
}
