// Package attendance tells hosts who is on stage and whose hand is raised, on whichever relay. It is a state machine.
//
// A relay with a host says so in the meeting's directory, and each other relay states its own people to it
// whole. A statement names only the first few hands (cutoff.go). So a show of hands by a whole audience costs no more
// than a hand or two on each relay, and a relay hears nothing of the meetings that it does not serve.
package attendance

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// MaxHands is how many hands a host is told of by name.
	MaxHands = 100
	// MaxPresent is how many people a host is told of, with or without a hand.
	MaxPresent = 500
	// handPages is how much of a statement the audience's hands may fill.
	handPages = 2
	// restateInterval is how often a relay's people are stated, changed or not.
	restateInterval = time.Second
	// lease is how long another relay's statement outlives its last repeat.
	lease = 3*restateInterval + restateInterval/2
	// tick gathers changes. Each is sent on repeats ticks, against loss.
	tick    = 200 * time.Millisecond
	repeats = 2
)

// Attendee is somebody whom hosts should know of.
type Attendee struct {
	Participant, Name string
	Role              protocol.Role
	Raised            bool
	// RaisedAt is the Date of a raised hand. Add takes zero to mean now.
	RaisedAt uint64
	Muted    uint8 // a bit for each kind that their relay withholds
	// InvitedToSpeak says that their token is a speaker's, and a host has sent them back.
	InvitedToSpeak bool
}

// Roll is what a meeting's hosts are told.
type Roll struct {
	// Present is the same on every relay. Raised hands come first, the longest raised first, and then the rest by name.
	Present []Attendee
	// Hands has more of this relay's own than Present may, and HandCount counts all.
	Hands     []protocol.Hand
	HandCount int
}

// Config connects a Board to the world. Its functions must not call the Board.
type Config struct {
	// Date is milliseconds since 1970. It orders hands, and one relay's statements.
	Date func(mono.Time) uint64
	Send func(to cluster.RelayID, packet []byte)
	// Listen tells the relays that serve a meeting, through SetListener, whether this one has a host of it.
	Listen func(meeting string, listens bool)
	// Changed gives the roll of a watched meeting.
	Changed func(meeting string, roll Roll)
}

// Board is one relay's part. After any call, call Poll.
type Board struct {
	config    Config
	meetings  ordered.Map[string, *meeting]
	tickAt    mono.Time
	restateAt mono.Time
}

type entry struct {
	Attendee
	since uint64 // a date
	key   uint64 // tells this relay's connections apart
}

// report is what another relay has said.
type report struct {
	statement
	binder  binder
	expires mono.Time
	cutoff  uint64 // the last that it was given, or zero
}

type meeting struct {
	own       []entry // oldest first
	stated    statement
	stale     bool // own has changed since it was stated
	hosts     int
	listeners ordered.Map[cluster.RelayID, *listener]
	reports   ordered.Map[cluster.RelayID, *report]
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

// Add lists the connection that key names.
func (b *Board) Add(now mono.Time, name string, key uint64, who Attendee) {
	m, e := b.meeting(name), entry{Attendee: who, since: b.config.Date(now), key: key}
	if who.Raised {
		e.RaisedAt = cmp.Or(who.RaisedAt, e.since, 1)
	}
	m.own, m.stale = append(m.own, e), true
}

// Remove undoes Add.
func (b *Board) Remove(name string, key uint64) {
	m := b.meeting(name)
	m.own, m.stale = slices.DeleteFunc(m.own, func(e entry) bool { return e.key == key }), true
}

// Watch counts a host in, with +1, or out. A newcomer causes a call of Changed.
func (b *Board) Watch(name string, change int) {
	m := b.meeting(name)
	had := m.hosts > 0
	m.hosts, m.tell = m.hosts+change, m.tell || change > 0
	if had != (m.hosts > 0) {
		b.config.Listen(name, !had)
	}
}

// Touch causes a call of Changed, if the meeting is watched.
func (b *Board) Touch(name string) {
	if m := b.meetings.Get(name); m != nil {
		m.tell = true
	}
}

// SetListener takes what another relay has given to Listen. It may be repeated.
func (b *Board) SetListener(name string, relay cluster.RelayID, listens bool) {
	m := b.meeting(name)
	if !listens {
		m.listeners.Delete(relay)
		return
	}
	l := cmp.Or(m.listeners.Get(relay), new(listener))
	m.listeners.Set(relay, l)
	if len(m.stated.entries) > 0 {
		l.sends = max(l.sends, 1)
		b.stateTo(b.tickAt, name, m, relay, false)
	}
}

func (b *Board) send(to cluster.RelayID, pages [][]byte) {
	for _, packet := range pages {
		b.config.Send(to, packet)
	}
}

// Receive handles a datagram from another relay. It does not keep packet.
func (b *Board) Receive(now mono.Time, from cluster.RelayID, packet []byte) error {
	p, err := parsePage(packet)
	if err != nil {
		return err
	}
	m := b.meetings.Get(p.meeting)
	if m == nil {
		return nil
	}
	if p.cutoff != 0 {
		if l := m.listeners.Get(from); l != nil {
			l.cutoff, l.until = p.cutoff, now.Add(lease)
		}
		return nil
	}
	r := cmp.Or(m.reports.Get(from), &report{expires: now.Add(lease)})
	m.reports.Set(from, r)
	if whole := r.binder.add(p); whole != nil {
		m.tell = m.tell || whole.version != r.version
		r.statement, r.expires = *whole, now.Add(lease)
	}
	return nil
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
	if m.stale {
		m.stated, m.tell = state(m.own, max(m.stated.version+1, b.config.Date(now))), true
	}
	for relay := range m.listeners.All() {
		b.stateTo(now, name, m, relay, restate)
	}
	for relay, r := range m.reports.All() {
		if now >= r.expires {
			m.reports.Delete(relay)
			m.tell = m.tell || len(r.entries) > 0
		}
	}
	if (m.tell || restate) && m.hosts > 0 {
		b.giveCutoff(name, m, restate)
	}
	if m.tell && m.hosts > 0 {
		b.config.Changed(name, m.roll())
	}
	m.tell, m.stale = false, false
	if m.hosts+len(m.own)+m.listeners.Len() == 0 {
		b.meetings.Delete(name)
	}
}

// stateTo sends a listener what is news to it. With a cutoff, a change of the count alone is none.
func (b *Board) stateTo(now mono.Time, name string, m *meeting, relay cluster.RelayID, restate bool) {
	l := m.listeners.Get(relay)
	stated := m.stated.upTo(l.cutoffAt(now))
	if !slices.Equal(stated.entries, l.named) || m.stale && l.cutoffAt(now) == noCutoff {
		m.stated.version++
		stated.version, l.named, l.sends = m.stated.version, stated.entries, repeats
	}
	if l.sends > 0 || restate && len(m.own) > 0 {
		b.send(relay, stated.pages(name))
	}
	l.sends = max(0, l.sends-1)
}

// giveCutoff renews each relay's, and gives it at once to one that has none or may now lack a wanted hand.
func (b *Board) giveCutoff(name string, m *meeting, restate bool) {
	cutoff := m.cutoff()
	for relay, r := range m.reports.All() {
		had := cmp.Or(r.cutoff, noCutoff)
		lacks := cutoff > had && !slices.ContainsFunc(r.entries, func(e entry) bool { return e.isBeyond(cutoff) })
		if lacks && r.hands > countRaised(r.entries) || cutoff != noCutoff && had == noCutoff || restate && min(cutoff, had) != noCutoff {
			r.cutoff = cutoff
			b.config.Send(relay, cutoffPacket(name, cutoff))
		}
	}
}

// Statement is what one relay would tell a meeting's hosts, in the form that it is sent in.
type Statement [][]byte

// State returns this relay's Statement, whether or not the meeting has a host.
func (b *Board) State(name string) Statement {
	m := b.meetings.Get(name)
	if m == nil {
		return nil
	}
	stated := state(m.own, 1)
	return stated.pages(name)
}

// RollOf joins all relays' Statements. It leaves out pages that are malformed.
func RollOf(statements []Statement) Roll {
	var m meeting
	for i, pages := range statements {
		r := new(report)
		for _, packet := range pages {
			if p, err := parsePage(packet); err == nil {
				r.hands, r.entries = p.hands, append(r.entries, p.entries...)
			}
		}
		m.reports.Set(cluster.RelayID(i), r)
	}
	return m.roll()
}

// state names the first hands from the audience, and everybody else.
func state(own []entry, version uint64) statement {
	s, handBytes := statement{version: version}, 0
	for _, e := range slices.SortedFunc(slices.Values(own), inOrder) {
		onlyHand := e.Raised && !e.Role.MaySend()
		if e.Raised {
			s.hands++
		}
		if onlyHand {
			handBytes += e.size()
		}
		if !onlyHand || handBytes <= handPages*pageBytes {
			e.key = 0
			s.entries = append(s.entries, e)
		}
	}
	s.entries = s.entries[:min(len(s.entries), MaxPresent)]
	return s
}

func inOrder(a, b entry) int {
	// A hand that is down wraps round to the last place.
	return cmp.Or(cmp.Compare(a.RaisedAt-1, b.RaisedAt-1), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Participant, b.Participant))
}

func (m *meeting) roll() Roll {
	var others []entry
	roll := Roll{HandCount: m.stated.hands}
	for _, r := range m.reports.All() {
		others, roll.HandCount = append(others, r.entries...), roll.HandCount+r.hands
	}
	cutoff := m.cutoff()
	others = slices.DeleteFunc(others, func(e entry) bool { return e.isBeyond(cutoff) })
	for _, e := range onceEach(slices.Concat(m.stated.entries, others)) {
		if len(roll.Present) < MaxPresent {
			roll.Present = append(roll.Present, e.Attendee)
		}
	}
	all := slices.Concat(m.own, others)
	merged := onceEach(all)
	roll.HandCount -= countRaised(all) - countRaised(merged)
	for _, e := range merged[:min(countRaised(merged), MaxHands)] {
		roll.Hands = append(roll.Hands, protocol.Hand{Participant: e.Participant, Name: e.Name})
	}
	return roll
}

// onceEach sorts entries, and merges those of one participant, who may have two connections or have just left a dead
// relay. The newest gives the name and the role, and the oldest raised hand counts.
func onceEach(all []entry) []entry {
	all = slices.SortedFunc(slices.Values(all), func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.Participant, b.Participant), cmp.Compare(b.since, a.since), inOrder(a, b), cmp.Compare(a.Role, b.Role))
	})
	var merged []entry
	for _, e := range all {
		last := len(merged) - 1
		if last < 0 || merged[last].Participant != e.Participant {
			merged = append(merged, e)
		} else if e.Raised && (!merged[last].Raised || e.RaisedAt < merged[last].RaisedAt) {
			merged[last].Raised, merged[last].RaisedAt = true, e.RaisedAt
		}
	}
	slices.SortFunc(merged, inOrder)
	return merged
}

func countRaised(entries []entry) (count int) {
	for _, e := range entries {
		if e.Raised {
			count++
		}
	}
	return count
}
