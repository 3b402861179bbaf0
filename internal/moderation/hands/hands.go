// Package hands tells hosts whose hands are raised, on whichever relay. It is a state machine.
//
// A relay with a host asks all others to keep it informed, and each states its own hands whole, in
// one datagram. So a show of hands by a whole audience costs no more than a few hands on each relay.
package hands

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/cluster"
	"trunkline/internal/mono"
	"trunkline/internal/ordered"
	"trunkline/internal/pack"
	"trunkline/internal/session/quorum"
	"trunkline/protocol"
)

const (
	// MaxListed is how many hands a host is told of by name.
	MaxListed = 100
	// askInterval is how often an interest is stated. Each statement gets the hands again.
	askInterval = 3 * time.Second
	// lease is how long an interest, or another relay's list, outlives its last statement.
	lease = 3*askInterval + time.Second
	// tick gathers changes. Each is sent on repeats ticks, against loss.
	tick    = 200 * time.Millisecond
	repeats = 2
	// longestText is a token's limit on a name, with its length.
	longestText = 130
)

// The first byte of a datagram.
const (
	kindAsk  byte = iota // meetings
	kindList             // meeting, version, count, hands
)

// Config connects a Board to the world. Its functions must not call the Board.
type Config struct {
	Layout *cluster.Layout
	Self   cluster.RelayID
	// Date is milliseconds since 1970. It orders hands, and one relay's lists.
	Date func(mono.Time) uint64
	Send func(to cluster.RelayID, packet []byte)
	// Changed gives a watched meeting's hands, the longest raised first, and the count of all.
	Changed func(meeting string, listed []protocol.Hand, count int)
}

// Board is one relay's part. After any call, call Poll.
type Board struct {
	config   Config
	meetings ordered.Map[string, *meeting]
	tickAt   mono.Time
	askAt    mono.Time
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
	own        []hand // oldest first
	hosts      int
	interested ordered.Map[cluster.RelayID, mono.Time] // until when
	lists      ordered.Map[cluster.RelayID, *list]
	sends      int // of own, still to make
	ask, tell  bool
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
	m.ask, m.tell = m.ask || m.hosts == 0, m.tell || change > 0
	m.hosts += change
}

// Receive handles a datagram from another relay. It does not keep packet.
func (b *Board) Receive(now mono.Time, from cluster.RelayID, packet []byte) error {
	r := pack.NewReader(packet)
	switch r.Byte() {
	case kindAsk:
		for r.More() {
			if name := r.Text(); r.OK() {
				m := b.meeting(name)
				if m.interested.Set(from, now.Add(lease)); len(m.own) > 0 {
					b.config.Send(from, m.encode(name, b.config.Date(now)))
				}
			}
		}
	case kindList:
		const mostHands = 1 << 24
		m, fresh := b.meetings.Get(r.Text()), &list{version: r.Uint(), count: int(r.UintUpTo(mostHands)), expires: now.Add(lease)}
		for r.More() {
			fresh.hands = append(fresh.hands, hand{Hand: protocol.Hand{Participant: r.Text(), Name: r.Text()}, since: r.Uint()})
		}
		if r.OK() && m != nil {
			m.take(from, fresh)
		}
	default:
		r.Fail()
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
	w := pack.Writer{kindList}.Text(name).Uint(version).Uint(uint64(len(m.own)))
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
	askAll := now >= b.askAt
	if askAll {
		b.askAt = now.Add(askInterval)
	}
	var wanted pack.Writer
	for name, m := range b.meetings.All() {
		if m.hosts > 0 && (m.ask || askAll) {
			if wanted = wanted.Text(name); len(wanted)+longestText >= quorum.MaxPacket {
				b.ask(wanted)
				wanted = nil
			}
		}
		m.ask = false
		b.tend(now, name, m)
	}
	b.ask(wanted)
	return b.tickAt
}

func (b *Board) ask(meetings []byte) {
	if len(meetings) == 0 {
		return
	}
	for _, relay := range b.config.Layout.Relays() {
		if relay.ID != b.config.Self {
			b.config.Send(relay.ID, pack.Writer{kindAsk}.Fixed(meetings))
		}
	}
}

func (b *Board) tend(now mono.Time, name string, m *meeting) {
	for relay, until := range m.interested.All() {
		if now >= until {
			m.interested.Delete(relay)
		} else if m.sends > 0 {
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
	if m.hosts+len(m.own)+m.interested.Len() == 0 {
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

// Reload takes a changed layout.
func (b *Board) Reload(layout *cluster.Layout) { b.config.Layout = layout }
