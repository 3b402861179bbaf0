package decision

import (
	"slices"

	"trunkline/internal/base/pack"
	"trunkline/internal/store/consensus"
	"trunkline/internal/store/moderation/ledger"
)

// state is the log's. Each batch that has rulings gets a serial number.
type state struct {
	era uint64 // the last that a leader has seen
	// Most voters have saved the rulings up to floor. It is zero until they have a first table, which has the number 1.
	floor, last uint64
	partial     []byte // of a batch whose last entry is yet to come
	records     []record
}

// record is what is left of a batch.
type record struct {
	serial  uint64
	done    []byte // the id and the version of each request
	rulings []byte // none at or below the floor
}

// batch is what a leader proposes. It takes effect whole or not at all.
type batch struct {
	era, floor    uint64
	forget        uint64 // the records up to it
	done, rulings pack.Writer
}

// An entry has a piece of a batch, after these flags.
const (
	firstPiece = 1 << iota
	lastPiece
)

func (b *batch) commands() (commands [][]byte) {
	text := pack.Writer{}.Uint(b.era).Uint(b.floor).Uint(b.forget).Bytes(b.done).Bytes(b.rulings)
	for piece := range slices.Chunk(text, consensus.MaxCommand-1) {
		commands = append(commands, append([]byte{0}, piece...))
	}
	commands[0][0] |= firstPiece
	commands[len(commands)-1][0] |= lastPiece
	return commands
}

func apply(before []byte, _ uint64, command []byte) []byte {
	s := parseState(before)
	if command[0]&firstPiece != 0 {
		s.partial = nil // its leader has lost the rest
	}
	s.partial = slices.Concat(s.partial, command[1:])
	if command[0]&lastPiece == 0 {
		return s.encode()
	}
	r := pack.NewReader(s.partial)
	b := batch{r.Uint(), r.Uint(), r.Uint(), r.Bytes(), r.Bytes()}
	s.partial, s.era, s.floor = nil, max(s.era, b.era), max(s.floor, b.floor)
	s.records = slices.DeleteFunc(s.records, func(r record) bool { return r.serial <= min(b.forget, s.floor) })
	for i := range s.records {
		if s.records[i].serial <= s.floor {
			s.records[i].rulings = nil
		}
	}
	if len(b.rulings) > 0 {
		s.last++
		s.records = append(s.records, record{s.last, b.done, b.rulings})
	}
	return s.encode()
}

func (s *state) encode() []byte {
	w := pack.Writer{}.Uint(s.era).Uint(s.floor).Uint(s.last).Bytes(s.partial).Uint(uint64(len(s.records)))
	for _, r := range s.records {
		w = w.Uint(r.serial).Bytes(r.done).Bytes(r.rulings)
	}
	return w
}

// parseState gives zeros before the founding. The result shares text.
func parseState(text []byte) state {
	r := pack.NewReader(text)
	s := state{era: r.Uint(), floor: r.Uint(), last: r.Uint(), partial: r.Bytes()}
	for range r.Count() {
		s.records = append(s.records, record{r.Uint(), r.Bytes(), r.Bytes()})
	}
	return s
}

func (s *state) hasRulings() bool { return s.last > max(1, s.floor) || len(s.partial) > 0 }

// versionOf is zero unless the request has been done.
func (s *state) versionOf(wanted requestID) ledger.Date {
	for _, record := range s.records {
		for r := pack.NewReader(record.done); r.More(); {
			if id, version := readID(&r), r.Uint(); id == wanted {
				return ledger.Date(version)
			}
		}
	}
	return 0
}
