package shaper

import (
	"time"

	"trunkline/internal/mono"
	"trunkline/internal/udp"
)

// held is a packet on its way.
type held struct {
	due      mono.Time
	late     time.Duration // see parcel
	order    uint64        // keeps packets that are due at one instant in order
	buffer   *[udp.MaxPacket]byte
	size     uint16
	from, to uint16
}

func (h *held) packet() []byte { return h.buffer[:h.size] }

func (h *held) before(other *held) bool {
	return h.due < other.due || h.due == other.due && h.order < other.order
}

// delayLine is a heap of packets by when they are due. Unlike container/heap, it does not allocate
// for each of them.
type delayLine struct {
	heap  []held
	added uint64
	spare []*[udp.MaxPacket]byte
}

// next is when the first packet is due.
func (d *delayLine) next() mono.Time {
	if len(d.heap) == 0 {
		return mono.Never
	}
	return d.heap[0].due
}

// add holds a copy of a shaped parcel.
func (d *delayLine) add(p parcel) {
	if len(d.spare) == 0 {
		d.spare = append(d.spare, new([udp.MaxPacket]byte))
	}
	buffer := d.spare[len(d.spare)-1]
	d.spare = d.spare[:len(d.spare)-1]
	d.added++
	d.heap = append(d.heap, held{due: p.at, late: p.late, order: d.added, buffer: buffer, size: uint16(copy(buffer[:], p.packet)), from: p.from, to: p.to})
	for child := len(d.heap) - 1; child > 0; {
		parent := (child - 1) / 2
		if !d.heap[child].before(&d.heap[parent]) {
			break
		}
		d.heap[child], d.heap[parent], child = d.heap[parent], d.heap[child], parent
	}
}

// take removes the first packet. Its bytes are valid until the next add.
func (d *delayLine) take() held {
	first, last := d.heap[0], len(d.heap)-1
	d.spare = append(d.spare, first.buffer)
	d.heap[0] = d.heap[last]
	d.heap = d.heap[:last]
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && d.heap[child+1].before(&d.heap[child]) {
			child++
		}
		if !d.heap[child].before(&d.heap[parent]) {
			break
		}
		d.heap[child], d.heap[parent] = d.heap[parent], d.heap[child]
	}
	return first
}
