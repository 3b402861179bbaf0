package quorum

import (
	"bytes"
	"slices"

	"trunkline/internal/base/pack"
)

// A packet is a header, then whole messages or one piece of a message that is too large:
//
//	version:8 | boot:32 | receiver's boot:32 | age | settled | pieces | [piece | message id:32] | body
const (
	// MaxPacket is the most that the network carries in one datagram.
	MaxPacket     = 1150
	packetVersion = 1
	maxHeader     = 32
	maxBody       = MaxPacket - maxHeader
	// maxPieces holds the largest value, with the rest of its record and message.
	maxPieces = (MaxValue+256)/maxBody + 1
	// maxPartials is how many split messages from one peer may be incomplete at a time.
	maxPartials = 16
)

type header struct {
	boot     uint32 // random for each start of the sender
	yourBoot uint32 // the receiver's, as the sender last saw it
	age      age
	settled  age // how long ago the sender started, or began to serve a recovery
	pieces   uint8
	piece    uint8
	split    uint32 // the same in all pieces of one message
}

func (h *header) append(w pack.Writer) pack.Writer {
	w = w.Byte(packetVersion).Uint32(h.boot).Uint32(h.yourBoot)
	w = w.Uint(uint64(h.age)).Uint(uint64(h.settled)).Byte(h.pieces)
	if h.pieces > 0 {
		w = w.Byte(h.piece).Uint32(h.split)
	}
	return w
}

func parsePacket(packet []byte) (h header, body []byte, err error) {
	r := pack.NewReader(packet)
	if r.Byte() != packetVersion {
		r.Fail()
	}
	h = header{
		boot: r.Uint32(), yourBoot: r.Uint32(),
		age: age(r.UintUpTo(maxAge)), settled: age(r.UintUpTo(maxAge)),
		pieces: uint8(r.UintUpTo(maxPieces)),
	}
	if h.pieces > 0 {
		h.piece, h.split = uint8(r.UintUpTo(uint64(h.pieces-1))), r.Uint32()
	}
	return h, r.Rest(), r.Err()
}

// outbox gathers the messages for one peer into packet bodies.
type outbox struct {
	data []byte
	ends []int // of each message in data
}

func (o *outbox) add(m *message) {
	o.data = m.append(o.data)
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
		n.config.Send(to.id, h.append(make([]byte, 0, maxHeader+len(part))).Fixed(part))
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
