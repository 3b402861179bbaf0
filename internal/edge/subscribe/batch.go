package subscribe

import (
	"slices"

	"trunkline/internal/edge/audio"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/prefetch"
)

// batch is the packets of one flush to one client. It orders and pads them into runs of one size,
// because the kernel sends such a run for little more than the cost of one packet.
type batch struct {
	packets []queued
	lanes   []lane
	sounds  []audio.Packet
	runs    runs
}

type queued struct {
	record
	parcel *parcel // nil unless its frame is shared
	size   int
	// least is the smallest run that can take it before those after it in its lane, or zero if it waits for the next plan.
	least int
}

// lane is packets of one slot that have not left yet. They keep their order.
type lane struct {
	slot       *slot
	start, end int
}

// hasPassed reports whether other slots' packets have been added since some of s. It must then be
// sent before more of s are added, since two lanes of one slot would not keep their order.
func (b *batch) hasPassed(s *slot) bool {
	i := slices.IndexFunc(b.lanes, func(l lane) bool { return l.slot == s })
	return i >= 0 && i < len(b.lanes)-1
}

// add returns an empty place at the end of a slot's lane.
func (b *batch) add(s *slot) *queued {
	if len(b.lanes) == 0 || b.lanes[len(b.lanes)-1].slot != s {
		b.lanes = append(b.lanes, lane{slot: s, start: len(b.packets)})
	}
	b.packets = append(b.packets, queued{})
	b.lanes[len(b.lanes)-1].end = len(b.packets)
	return &b.packets[len(b.packets)-1]
}

// send empties the batch. A run may end with one shorter packet, so sound ends each, and the rest of it joins the last.
func (b *batch) send(now mono.Time, d *downlink) {
	sounds, worth := b.sounds, d.sendWorth()
	for left := len(b.packets); left > 0; {
		planned := b.plan(worth, sounds)
		for i, run := range planned {
			left -= run.packets
			if run.least < run.size && d.cadence.pressed && !d.mile.limited {
				run.size += (d.wire.overhead - run.size) & 3 // so that padding can go into headers by whole words
			}
			closed := len(sounds) > 0 && sounds[0].Size <= run.size
			b.sendRun(now, d, run, closed || i+1 < len(planned) && planned[i+1].packets == 1)
			switch {
			case left == 0 && len(sounds) > 1 && paddingTo(run.size, sounds) <= worth:
				d.sendSounds(now, sounds, run.size)
				sounds = nil
			case closed:
				d.sendSound(now, &sounds[0], 0)
				sounds = sounds[1:]
			}
		}
	}
	if d.mile.limited {
		d.sendSounds(now, sounds, 0)
	} else {
		d.sendSounds(now, sounds, largestOf(sounds))
	}
	clear(b.sounds)
	clear(b.packets)
	clear(b.lanes)
	b.packets, b.lanes, b.sounds = b.packets[:0], b.lanes[:0], b.sounds[:0]
}

// plan returns the runs for the lanes' next packets, the largest first. A lane keeps its order, so a packet
// is padded to any larger one behind it. Where that costs more than a send, the rest waits for the next plan.
func (b *batch) plan(worth int, sounds []audio.Packet) []run {
	b.runs.reset()
	for _, l := range b.lanes {
		packets := b.packets[l.start:l.end]
		for i := 1; i < len(packets); i++ {
			if (packets[i].size-packets[i-1].size)*i > worth {
				packets[i].least, packets = 0, packets[:i]
			}
		}
		for end := len(packets); end > 0; {
			start, least := end, packets[end-1].size
			for ; start > 0 && packets[start-1].size <= least; start-- {
				packets[start-1].least = least
			}
			b.runs.add(least, end-start)
			end = start
		}
	}
	return b.runs.choose(worth, max(0, len(sounds)-usualRuns), largestOf(sounds))
}

// sendRun pads its last packet only if a shorter one is to follow.
func (b *batch) sendRun(now mono.Time, d *downlink, run run, followed bool) {
	for i := range b.lanes {
		for l := &b.lanes[i]; l.start < l.end && b.packets[l.start].least >= run.least; l.start++ {
			next := &b.packets[l.start]
			run.packets--
			if run.packets > 0 || followed {
				next.padding = uint16(transport.AllowedPadding(next.size, run.size-next.size, d.wire.extends()))
			}
			d.padCredit += next.size/paddingShare - int(next.padding)
			if l.start+1 < len(b.packets) && b.packets[l.start+1].parcel != nil {
				prefetch.Slice(b.packets[l.start+1].parcel.payload)
			}
			if next.parcel != nil {
				d.sendParcel(now, l.slot, &next.record, next.parcel, 0)
			} else {
				d.send(now, l.slot, &next.record, 0)
			}
		}
	}
}

func (d *downlink) sendSound(now mono.Time, q *audio.Packet, padding int) {
	var number uint16
	numbered := d.listener.Formats.TransportCC != 0 && !d.mile.resting
	if numbered {
		number = d.history.add(&record{at: now})
		d.rested.note(number, false)
	}
	padding = transport.AllowedPadding(q.Size, padding, true)
	d.conn.Link.SendRTP(d.listener.Write(now, d.conn.Link.Buffer(), q, padding, number, numbered))
	bytes := q.Size + padding + transport.NetworkHeaders
	d.mile.pacer.Spend(now, bytes)
	if numbered {
		d.mile.estimator.Sent(now, number, bytes)
	}
}

// sendSounds pads all but the last to a size.
func (d *downlink) sendSounds(now mono.Time, sounds []audio.Packet, size int) {
	for i := range sounds {
		padding := 0
		if i < len(sounds)-1 {
			padding = max(0, size-sounds[i].Size)
		}
		d.padCredit -= padding
		d.sendSound(now, &sounds[i], padding)
	}
}

// paddingTo is what sendSounds adds.
func paddingTo(size int, sounds []audio.Packet) (padding int) {
	for i := range len(sounds) - 1 {
		padding += max(0, size-sounds[i].Size)
	}
	return padding
}

func largestOf(sounds []audio.Packet) (size int) {
	for i := range sounds {
		size = max(size, sounds[i].Size)
	}
	return size
}
