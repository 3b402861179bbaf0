package fec

import (
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"

	"trunkline/internal/base/window"
	"trunkline/internal/sys/mono"
)

// maxEquations bounds the work of a flood of loss. Beyond it the oldest is forgotten.
const maxEquations = 96

// Decoder rebuilds the lost packets of one link. Packets are numbered from zero. The zero value is ready.
type Decoder struct {
	slots window.Window[slot]
	// equations are in reduced echelon form: each starts with a coefficient 1, for a packet that
	// no other involves. They involve only missing packets.
	equations []*equation
}

type slot struct {
	Symbol
	known bool
	since mono.Time
}

// equation says that the packets from first on, times their coefficients, add up to sum.
type equation struct {
	first        int64
	coefficients []byte
	sum          []byte
}

// End is one more than the highest packet known to have been sent.
func (d *Decoder) End() int64 { return d.slots.End() }

// Extend notes that all packets below end were sent.
func (d *Decoder) Extend(now mono.Time, end int64) {
	for seq := d.End(); seq < end; seq++ {
		d.slots.Cover(seq).since = now
	}
}

// Missing reports whether a packet was sent, and is still awaited.
func (d *Decoder) Missing(seq int64) bool {
	slot := d.slots.At(seq)
	return slot != nil && !slot.known
}

// Packet takes a packet that arrived, and keeps its payload. It calls deliver for it, unless it
// was already rebuilt, and for each packet that it helps to rebuild.
func (d *Decoder) Packet(now mono.Time, seq int64, symbol Symbol, deliver func(*Symbol)) {
	d.Extend(now, seq+1)
	if !d.Missing(seq) {
		return
	}
	d.learn(seq, symbol, deliver)
	if slices.ContainsFunc(d.equations, func(e *equation) bool { return e.at(seq) != 0 }) {
		d.solve(&equation{first: seq, coefficients: []byte{1}, sum: addScaled(nil, 1, &symbol)}, deliver)
	}
}

// FEC takes a row's sum over count packets from first, and calls deliver for each packet that it rebuilds.
func (d *Decoder) FEC(now mono.Time, first int64, count int, row uint8, sum []byte, deliver func(*Symbol)) {
	if first < d.slots.First() || count > MaxRun {
		return
	}
	end := first + int64(count)
	d.Extend(now, end)
	useful := false
	for seq := first; seq < end && !useful; seq++ {
		useful = d.Missing(seq)
	}
	if !useful {
		return
	}
	fresh := &equation{first: first, coefficients: make([]byte, count), sum: slices.Clone(sum)}
	for seq := first; seq < end; seq++ {
		if slot := d.slots.At(seq); slot.known {
			fresh.sum = Add(fresh.sum, row, seq, &slot.Symbol)
		} else {
			fresh.coefficients[seq-first] = coefficient(row, seq)
		}
	}
	d.solve(fresh, deliver)
}

// Expire forgets packets older than span, but for the newest of them, which a repair may combine
// with the packet after it.
func (d *Decoder) Expire(now mono.Time, span time.Duration) {
	for next := d.slots.First() + 1; next < d.End() && now.Sub(d.slots.At(next).since) > span; next++ {
		d.slots.DropBefore(next)
	}
	d.slots.Shrink()
	d.equations = slices.DeleteFunc(d.equations, func(e *equation) bool { return e.first < d.slots.First() })
}

func (d *Decoder) learn(seq int64, symbol Symbol, deliver func(*Symbol)) {
	slot := d.slots.At(seq)
	slot.Symbol, slot.known = symbol, true
	deliver(&slot.Symbol)
}

// solve adds an equation by Gauss-Jordan elimination, and takes out those left with one unknown.
func (d *Decoder) solve(fresh *equation, deliver func(*Symbol)) {
	for _, old := range d.equations {
		fresh.subtract(fresh.at(old.first), old)
	}
	fresh.trim()
	if len(fresh.coefficients) > 0 {
		inverse := reedsolomon.Inv(fresh.coefficients[0])
		field.GalMulSlice(inverse, fresh.coefficients, fresh.coefficients)
		field.GalMulSlice(inverse, fresh.sum, fresh.sum)
		for _, old := range d.equations {
			old.subtract(old.at(fresh.first), fresh)
			old.trim()
		}
		d.equations = append(d.equations, fresh)
	}
	d.equations = slices.DeleteFunc(d.equations, func(e *equation) bool {
		if len(e.coefficients) > 1 {
			return false
		}
		if symbol, ok := symbolOf(e.sum); ok && d.Missing(e.first) {
			d.learn(e.first, symbol, deliver)
		}
		return true
	})
	if len(d.equations) > maxEquations {
		d.equations = slices.Delete(d.equations, 0, 1)
	}
}

func (e *equation) at(seq int64) byte {
	if i := seq - e.first; i >= 0 && i < int64(len(e.coefficients)) {
		return e.coefficients[i]
	}
	return 0
}

// subtract takes factor times other from e. Unless factor is zero, other must not start before e.
func (e *equation) subtract(factor byte, other *equation) {
	if factor == 0 {
		return
	}
	offset := int(other.first - e.first)
	e.coefficients = grow(e.coefficients, offset+len(other.coefficients))
	e.sum = grow(e.sum, len(other.sum))
	field.GalMulSliceXor(factor, other.coefficients, e.coefficients[offset:])
	field.GalMulSliceXor(factor, other.sum, e.sum)
}

// trim drops the zero coefficients at both ends.
func (e *equation) trim() {
	for len(e.coefficients) > 0 && e.coefficients[0] == 0 {
		e.first, e.coefficients = e.first+1, e.coefficients[1:]
	}
	for last := len(e.coefficients) - 1; last > 0 && e.coefficients[last] == 0; last-- {
		e.coefficients = e.coefficients[:last]
	}
}
