package feed

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
)

const (
	// mostOnRoll keeps a Roll to a third of a datagram.
	mostOnRoll = 100
	personSize = 4
)

// Roll names the people behind some clients, so that somebody with two connections is counted once, on whichever relays.
// It is their hashes, in order. Beyond mostOnRoll people it is empty, and each client counts.
type Roll string

// Len is how many people it names.
func (r Roll) Len() int { return len(r) / personSize }

// Union names those of both.
func (r Roll) Union(other Roll) Roll {
	var people []uint32
	for _, roll := range []Roll{r, other} {
		for i := range roll.Len() {
			people = append(people, binary.BigEndian.Uint32([]byte(roll[i*personSize:][:personSize])))
		}
	}
	slices.Sort(people)
	return rollOf(slices.Compact(people))
}

func rollOf(sorted []uint32) Roll {
	if len(sorted) > mostOnRoll {
		return ""
	}
	roll, _ := binary.Append(nil, binary.BigEndian, sorted) // it takes such a slice
	return Roll(roll)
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
	people            map[uint32]int // their connections
}

// Count adds a client, or with -1 takes it away.
func (h *Heads) Count(head Head, change int) {
	h.clients += change
	if head.Program {
		h.programs += change
		return
	}
	if h.people == nil {
		h.people = map[uint32]int{}
	}
	person := crc32.ChecksumIEEE([]byte(head.Participant))
	h.people[person] += change
	if h.people[person] == 0 {
		delete(h.people, person)
	}
}

// In returns a watch with these clients.
func (h *Heads) In(w Watch) Watch {
	w.Clients, w.Programs, w.Roll = h.clients, h.programs, ""
	if len(h.people) <= mostOnRoll {
		w.Roll = rollOf(slices.Sorted(maps.Keys(h.people)))
	}
	return w
}
