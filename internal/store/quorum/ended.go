package quorum

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// An end is decided once a majority has its tombstone. Only then is its bit set, and only when a majority has that too
// is anybody told. So a bit is true on whichever relay it is found, and needs no quorum to read. A tombstone with no bit
// may yet be undone, and proves nothing without a majority. Bits outlive records, and spread to every relay (gossip.go).

// maxBlocks bounds the bits to those of some four million keys. The blocks that have rested longest go first.
const maxBlocks = 16384

// Batch numbers keys, so that 256 of them share a block of bits. Any other key takes a block of its own.
type Batch struct {
	key  Key
	next uint8
}

// Next returns a new key. It takes a random one, with which it begins each batch.
func (b *Batch) Next(random Key) Key {
	if b.next == 0 {
		b.key = random
	}
	key := b.key
	key[0] += bits.Reverse8(b.next) // which spreads a few keys as evenly as many
	b.next++
	return key
}

// block has a bit for each key of a batch that has ended.
type block struct {
	key     Key // what those keys have in common
	changed uint64
	bits    [256 / 8]byte
}

// blockSize is a little over what a block takes in the log or in a message.
const blockSize = 96

func blockKey(key Key) (common Key) {
	copy(common[:], key[1:])
	return common
}

func (b *block) note(cell Cell) record {
	return newNote(noteEnded, b.key, cell, pack.Writer{}.Uint(b.changed).Fixed(b.bits[:]))
}

func readBlock(note *record, r *pack.Reader) block {
	b := block{key: note.key, changed: r.UintUpTo(maxAge)}
	copy(b.bits[:], r.Fixed(len(b.bits)))
	return b
}

func (b *block) digest() uint64 {
	sum := sha256.Sum256(slices.Concat(b.key[:], b.bits[:]))
	return binary.BigEndian.Uint64(sum[:])
}

// endedKeys are the keys whose end a relay knows of.
type endedKeys struct {
	table[block]
	clock   uint64        // a Lamport clock, which dates each block's last change
	digests [lanes]uint64 // of the blocks in each lane
}

func (e *endedKeys) has(key Key) bool {
	b := e.get(blockKey(key))
	return b != nil && b.bits[key[0]/8]&(1<<(key[0]%8)) != 0
}

func (e *endedKeys) digest() (all uint64) {
	for _, digest := range e.digests {
		all ^= digest
	}
	return all
}

// merge returns the block that has taken news in, and whether that set any bit.
func (e *endedKeys) merge(news block) (b *block, grew bool) {
	digest := &e.digests[laneOf(news.key)]
	b = e.get(news.key)
	if b == nil {
		b = &block{key: news.key}
		e.insert(b.key, b)
		*digest ^= b.digest()
	}
	before := *b
	for i, set := range news.bits {
		b.bits[i] |= set
	}
	b.changed, e.clock = max(b.changed, news.changed), max(e.clock, news.changed)
	if b.bits != before.bits {
		*digest ^= before.digest() ^ b.digest()
	}
	return b, b.bits != before.bits
}

func (e *endedKeys) oldestFirst() []*block {
	return slices.SortedStableFunc(e.all(), func(a, b *block) int { return cmp.Compare(a.changed, b.changed) })
}

func (e *endedKeys) trim() {
	if e.size <= maxBlocks {
		return
	}
	for _, b := range e.oldestFirst()[:e.size-maxBlocks] {
		e.digests[laneOf(b.key)] ^= b.digest()
		e.remove(b.key)
	}
}

func (e *endings) setBit(key Key) {
	if !e.keys.has(key) {
		news := block{key: blockKey(key), changed: e.keys.clock + 1}
		news.bits[key[0]/8] = 1 << (key[0] % 8)
		e.takeBlock(nil, news)
	}
}

// takeBlock merges bits, and has those that are new saved and passed on.
func (e *endings) takeBlock(from *peer, news block) {
	b, grew := e.keys.merge(news)
	if !grew {
		return
	}
	e.grew, e.disk.blocks = true, moveToEnd(e.disk.blocks, b)
	for _, p := range e.listeners {
		if p != from || b.bits != news.bits {
			p.gossip.untold = moveToEnd(p.gossip.untold, b)
		}
	}
}

func moveToEnd(blocks []*block, last *block) []*block {
	return append(slices.DeleteFunc(blocks, func(b *block) bool { return b == last }), last)
}

// undecided reports whether the holder has a final tombstone that no majority is known to have.
func (h *Holder) undecided() bool { return h.entry.final() && !h.decided }

func (op *operation) tellsEnd() bool { return op.verb == end || errors.Is(op.err, ErrEnded) }

// decide sets the bit of a tombstone that a majority has saved, and has the holder's operations wait until one has that.
func (pr *proposer) decide(now mono.Time, h *Holder) {
	h.decided = true
	pr.endings.setBit(h.name)
	pr.ask(now, h)
	for i := range h.operations {
		h.operations[i].since = h.round.since
	}
}

// heedBits finishes a holder whose end another has decided, or that another has superseded.
func (pr *proposer) heedBits(h *Holder) {
	switch ended := pr.endings.keys.has(h.name); {
	case h.decided || h.leaving && !h.forwarding:
	case ended && !h.forwarding:
		pr.close(h, ErrEnded)
	case ended || pr.endings.superseded(h.name, h.incarnation):
		pr.close(h, ErrSuperseded) // which closes any successor too
	}
}

// heedNewBits does so for all, if any bit is new.
func (pr *proposer) heedNewBits() {
	if pr.endings.grew {
		pr.endings.grew = false
		for _, h := range slices.Collect(pr.holders.all()) {
			pr.heedBits(h)
		}
	}
}
