package shaper

import (
	"time"

	"trunkline/internal/lab/agenda"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// held is a packet on its way.
type held struct {
	due      mono.Time
	late     time.Duration // see parcel
	buffer   *[udp.MaxPacket]byte
	size     uint16
	from, to uint16
}

func (h *held) packet() []byte { return h.buffer[:h.size] }

// delayLine holds packets until they are due, and does not allocate for each of them.
type delayLine struct {
	waiting agenda.Agenda[held]
	spare   []*[udp.MaxPacket]byte
}

// next is when the first packet is due.
func (d *delayLine) next() mono.Time { return d.waiting.Next() }

// add holds a copy of a shaped parcel.
func (d *delayLine) add(p parcel) {
	if len(d.spare) == 0 {
		d.spare = append(d.spare, new([udp.MaxPacket]byte))
	}
	buffer := d.spare[len(d.spare)-1]
	d.spare = d.spare[:len(d.spare)-1]
	d.waiting.Add(p.at, held{due: p.at, late: p.late, buffer: buffer, size: uint16(copy(buffer[:], p.packet)), from: p.from, to: p.to})
}

// take removes the first packet. Its bytes are valid until the next add.
func (d *delayLine) take() held {
	first := d.waiting.Take()
	d.spare = append(d.spare, first.buffer)
	return first
}
