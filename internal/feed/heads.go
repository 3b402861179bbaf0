package feed

import (
	"encoding/binary"
	"hash/crc32"
	"sort"
	"strings"
)

const personSize = 4

// Roll names the people behind some clients, so that somebody with two connections is counted once, on whichever relays.
// It is their hashes, in order.
type Roll string

// Len is how many people it names.
func (r Roll) Len() int { return len(r) / personSize }

// Union names those of both.
func (r Roll) Union(other Roll) Roll {
	if r == "" || other == "" {
		return r + other
	}
	var union strings.Builder
	union.Grow(len(r) + len(other))
	for r.Len() > 0 && other.Len() > 0 {
		a, b := r[:personSize], other[:personSize]
		union.WriteString(string(min(a, b)))
		if a <= b {
			r = r[personSize:]
		}
		if b <= a {
			other = other[personSize:]
		}
	}
	union.WriteString(string(r))
	union.WriteString(string(other))
	return Roll(union.String())
}

// split returns the people before one, and those after.
func (r Roll) split(person Roll) (before, after Roll) {
	at := personSize * sort.Search(r.Len(), func(i int) bool { return r[i*personSize:] >= person })
	return r[:at], Roll(strings.TrimPrefix(string(r[at:]), string(person)))
}

// Head is whom a client stands for.
type Head struct {
	Participant string
	// Program is a feed or a bot, and so no person.
	Program bool
}

// Heads counts the clients of a Watch.
type Heads struct {
	clients, programs int
	connections       map[Roll]int // by person
	roll              Roll
}

// Count adds a client, or with -1 takes it away.
func (h *Heads) Count(head Head, change int) {
	h.clients += change
	if head.Program {
		h.programs += change
		return
	}
	if h.connections == nil {
		h.connections = map[Roll]int{}
	}
	person := Roll(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(head.Participant))))
	h.connections[person] += change
	before, after := h.roll.split(person)
	if h.connections[person] == 0 {
		delete(h.connections, person)
		person = ""
	}
	h.roll = before + person + after
}

// In returns a watch with these clients.
func (h *Heads) In(w Watch) Watch {
	w.Clients, w.Programs, w.Roll = h.clients, h.programs, h.roll
	return w
}
