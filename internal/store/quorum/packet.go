package quorum

import (
	"bytes"
	"slices"

	"trunkline/internal/base/tagged"
)

// A packet has the fields of a header, and then whole messages or one piece of a message that is too large.
const (
	// MaxPacket is the most that the network carries in one datagram.
	MaxPacket = 1150
	maxHeader = 48
	maxBody   = MaxPacket - maxHeader
	// maxPieces holds the largest value, with the rest of its record and message.
	maxPieces = (MaxValue+256)/maxBody + 1
	// maxPartials is how many split messages from one peer may be incomplete at a time.
	maxPartials = 16
)

type header struct {
	boot     uint32 // random for each start of the sender
	yourBoot uint32 // the receiver's, as the sender last saw it
	age      age
	skipped  age  // how much of that it has skipped since it started
	settled  age  // how long ago the sender started, or began to serve a recovery
	partial  bool // the sender may lack records that it once had
	failing  bool // its disk fails or hangs
	pieces   uint8
	piece    uint8
	split    uint32 // the same in all pieces of one message
}

// The tags of a packet.
const (
	tagMessage = iota + 1
	tagBoot
	tagYourBoot
	tagAge
	tagSettled
	tagPartial
	tagPieces
	tagPiece
	tagSplit
	tagPieceData // together they are a list of one tagMessage
	tagSkipped
	tagFailing
)

func (h *header) append(w tagged.Writer) tagged.Writer {
	w = w.Uint32(tagBoot, h.boot).Uint32(tagYourBoot, h.yourBoot).Uint(tagAge, uint64(h.age)).Uint(tagSettled, uint64(h.settled))
	w = w.Uint(tagSkipped, uint64(h.skipped)).Bool(tagFailing, h.failing)
	return w.Bool(tagPartial, h.partial).Uint(tagPieces, uint64(h.pieces)).Uint(tagPiece, uint64(h.piece)).Uint32(tagSplit, h.split)
}

// parsePacket returns a piece, or else the packet as a list of messages.
func parsePacket(packet []byte) (h header, body []byte, err error) {
	f, whole := tagged.Parse(packet)
	pieces, piece := f.Uint(tagPieces), f.Uint(tagPiece)
	h = header{
		boot: f.Uint32(tagBoot), yourBoot: f.Uint32(tagYourBoot), age: age(f.Uint(tagAge)), settled: age(f.Uint(tagSettled)),
		partial: f.Bool(tagPartial), pieces: uint8(pieces), piece: uint8(piece), split: f.Uint32(tagSplit),
		skipped: age(f.Uint(tagSkipped)), failing: f.Bool(tagFailing),
	}
	switch {
	case !whole || h.boot == 0 || max(h.age, h.skipped, h.settled) > maxAge || pieces > maxPieces || piece >= max(pieces, 1):
		return h, nil, errMalformed
	case pieces > 0:
		return h, f.Bytes(tagPieceData), nil
	}
	return h, packet, nil
}

// outbox gathers the messages for one peer into packet bodies.
type outbox struct {
	data, scratch tagged.Writer
	ends          []int // of each message in data
}

func (o *outbox) add(m *message) {
	o.scratch = m.append(o.scratch[:0])
	o.data = o.data.Item(tagMessage, o.scratch)
	o.ends = append(o.ends, len(o.data))
}

// take moves all of other's messages here.
func (o *outbox) take(other *outbox) {
	for _, end := range other.ends {
		o.ends = append(o.ends, len(o.data)+end)
	}
	o.data = append(o.data, other.data...)
	other.reset()
}

func (o *outbox) reset() { o.data, o.ends = o.data[:0], o.ends[:0] }

// bodies yields runs of messages of at most maxBody, but for single messages that are larger.
func (o *outbox) bodies(yield func([]byte) bool) {
	start := 0
	for i, end := range o.ends {
		if i+1 == len(o.ends) || o.ends[i+1]-start > maxBody {
			if !yield(o.data[start:end]) {
				return
			}
			start = end
		}
	}
}

// sendBody puts one body into as many packets as it needs.
func (n *Node) sendBody(to *peer, h header, body []byte) {
	if len(body) > maxBody {
		h.pieces, h.split = uint8((len(body)+maxBody-1)/maxBody), n.config.Random.Uint32()
	}
	for part := range slices.Chunk(body, maxBody) {
		packet := h.append(n.packet[:0])
		if h.pieces > 0 {
			packet = packet.Bytes(tagPieceData, part)
		} else {
			packet = append(packet, part...)
		}
		n.packet = packet
		n.config.Send(to.id, packet)
		h.piece++
	}
}

// assembler puts one peer's split messages together again.
type assembler struct{ partials []partial }

type partial struct {
	boot, split uint32
	pieces      [][]byte
}

// add returns the message that this piece completes, if any.
func (a *assembler) add(h *header, body []byte) []byte {
	i := slices.IndexFunc(a.partials, func(p partial) bool {
		return p.boot == h.boot && p.split == h.split && len(p.pieces) == int(h.pieces)
	})
	if i < 0 {
		if len(a.partials) == maxPartials {
			a.partials = slices.Delete(a.partials, 0, 1)
		}
		i = len(a.partials)
		a.partials = append(a.partials, partial{h.boot, h.split, make([][]byte, h.pieces)})
	}
	pieces := a.partials[i].pieces
	pieces[h.piece] = bytes.Clone(body)
	if slices.ContainsFunc(pieces, func(piece []byte) bool { return len(piece) == 0 }) {
		return nil
	}
	a.partials = slices.Delete(a.partials, i, i+1)
	return slices.Concat(pieces...)
}
