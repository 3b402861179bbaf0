package fanout

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/audio"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
)

// Batch is packets for one viewer, which leave together. Each Stream's keep their order, but any may pass another Stream's.
// The zero value is empty, and so is one that has been sent.
type Batch struct {
	packets []queued
	lanes   []lane
	sounds  []audio.Packet
	// Of the video, before padding.
	bytes, largest int
	planner        planner
}

type queued struct {
	record
	prepared *prepared // or nil
	size     int
	// least is the smallest GSO batch that can take it before those after it in its lane, or zero if it waits for the next plan.
	least int
}

// lane is packets of one Stream that have not left yet.
type lane struct {
	stream     *Stream
	start, end int
}

// Empty reports whether there is nothing to send.
func (b *Batch) Empty() bool { return len(b.packets)+len(b.sounds) == 0 }

// Takes is false if other Streams' packets have been added since some of s. The Batch must then be sent before more of s are added.
func (b *Batch) Takes(s *Stream) bool {
	return len(b.lanes) == 0 || !slices.ContainsFunc(b.lanes[:len(b.lanes)-1], func(l lane) bool { return l.stream == s })
}

// Add adds the ith packet of the frame for which the Stream's counters are set, and returns its size before any padding.
func (b *Batch) Add(w *Writer, s *Stream, frame *media.Frame, i int, ready *Prepared) int {
	q := &b.extend(s, 1)[0]
	b.fill(q, &w.wire, s, frame.Packets[i], ready.packet(frame, i))
	if i == len(frame.Packets)-1 {
		s.octets += uint32(frame.Bytes)
	}
	return q.size + transport.NetworkHeaders
}

// AddFrame is Add for each of a frame's packets.
func (b *Batch) AddFrame(w *Writer, s *Stream, f *PreparedFrame) {
	added := b.extend(s, len(f.packets))
	for i := range added {
		b.fill(&added[i], &w.wire, s, f.Packets[i], &f.packets[i])
	}
	s.octets += uint32(f.Bytes)
}

// extend adds so many zero packets to a Stream's lane.
func (b *Batch) extend(s *Stream, packets int) []queued {
	start := len(b.packets)
	if len(b.lanes) == 0 || b.lanes[len(b.lanes)-1].stream != s {
		b.lanes = append(b.lanes, lane{stream: s, start: start})
	}
	b.packets = slices.Grow(b.packets, packets)[:start+packets] // Send has cleared them
	b.lanes[len(b.lanes)-1].end = len(b.packets)
	return b.packets[start:]
}

func (b *Batch) fill(q *queued, wire *wireFormat, s *Stream, packet *media.Packet, p *prepared) {
	q.packet, q.timestamp, q.pictureID, q.tl0 = packet, s.Timestamp, s.PictureID, s.TL0
	if p != nil {
		q.prepared, q.descriptor, q.size = p, p.descriptor, wire.headerLen+len(p.payload)+wire.overhead
	} else {
		q.descriptor = s.Describe(packet)
	}
	if p == nil || p.noted {
		q.size = wire.size(&q.record)
	}
	b.bytes, b.largest = b.bytes+q.size, max(b.largest, q.size)
}

// AddSound adds all that the Writer's Listener has yet to hear. redundant has each packet carry the one before it too.
func (b *Batch) AddSound(now mono.Time, w *Writer, redundant bool) {
	b.sounds = w.Listener.Gather(now, b.sounds, w.wire.overhead, redundant)
}

// Send writes the packets, and returns the size of the sound.
// A GSO batch may end with one shorter packet, so sound ends each, and the rest of it joins the last.
func (b *Batch) Send(now mono.Time, w *Writer, load Load) (soundBytes int) {
	sounds, worth := b.sounds, w.sendWorth(load)
	for left := len(b.packets); left > 0; {
		planned := b.plan(load.Busy && left == len(b.packets), worth, sounds)
		for i, next := range planned {
			left -= next.packets
			if next.least < next.size && load.Busy && !load.Limited {
				next.size += (w.wire.overhead - next.size) & 3 // so that padding can go into headers by whole words
			}
			closed := len(sounds) > 0 && sounds[0].Size <= next.size
			b.sendVideo(now, w, next, closed || i+1 < len(planned) && planned[i+1].packets == 1 || left == 0 && load.Reports && load.Busy && load.Wide)
			switch {
			case left == 0 && len(sounds) > 1 && paddingTo(next.size, sounds) <= worth:
				soundBytes += w.sendSounds(now, sounds, next.size)
				sounds = nil
			case closed:
				soundBytes += w.sendSounds(now, sounds[:1], 0)
				sounds = sounds[1:]
			}
		}
	}
	w.padCredit += load.earned(b.bytes)
	if load.Limited {
		soundBytes += w.sendSounds(now, sounds, 0)
	} else {
		soundBytes += w.sendSounds(now, sounds, largestOf(sounds))
	}
	clear(b.sounds)
	clear(b.packets)
	clear(b.lanes)
	b.packets, b.lanes, b.sounds, b.bytes, b.largest = b.packets[:0], b.lanes[:0], b.sounds[:0], 0, 0
	return soundBytes
}

// plan returns the GSO batches for the lanes' next packets, the largest first. A lane keeps its order, so a packet
// is padded to any larger one behind it. Where that costs more than a send, the rest waits for the next plan.
// A hasty plan, which is only for a Batch that is whole, first tries a single GSO batch.
func (b *Batch) plan(hasty bool, worth int, sounds []audio.Packet) []gsoBatch {
	b.planner.reset()
	sounded, soundSize := max(0, len(sounds)-usualSends), largestOf(sounds)
	if hasty && b.largest*len(b.packets)-b.bytes+sounded*max(0, b.largest-soundSize) <= worth { // no second send could pay
		return b.planner.single(b.largest, len(b.packets))
	}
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
			b.planner.add(least, end-start)
			end = start
		}
	}
	return b.planner.choose(worth, sounded, soundSize)
}

// sendVideo sends one GSO batch. It pads its last packet only if a shorter one is to follow.
func (b *Batch) sendVideo(now mono.Time, w *Writer, gso gsoBatch, followed bool) {
	for i := range b.lanes {
		for l := &b.lanes[i]; l.start < l.end && b.packets[l.start].least >= gso.least; l.start++ {
			next := &b.packets[l.start]
			gso.packets--
			if gso.packets > 0 || followed {
				next.padding = uint16(transport.AllowedPadding(next.size, gso.size-next.size, w.wire.extends()))
			}
			w.padCredit -= int(next.padding)
			from := next.prepared
			if from == nil {
				from = new(read(next.packet))
			}
			w.send(now, l.stream, &next.record, from, 0)
		}
	}
}

// sendSounds pads all but the last to a size.
func (w *Writer) sendSounds(now mono.Time, sounds []audio.Packet, size int) (total int) {
	for i := range sounds {
		q, padding, number := &sounds[i], 0, uint16(0)
		if i < len(sounds)-1 {
			padding = max(0, size-q.Size)
		}
		w.padCredit -= padding
		numbered := w.Listener.Formats.TransportCC != 0 && !w.PausesTWCC
		if numbered {
			number = w.history.add(&record{at: now})
			w.pause.note(number, false)
		}
		padding = transport.AllowedPadding(q.Size, padding, true)
		w.conn.Link.SendRTP(w.Listener.Write(now, w.conn.Link.Buffer(), q, padding, number, numbered))
		bytes := q.Size + padding + transport.NetworkHeaders
		total += bytes
		if numbered {
			w.meter.Sent(now, number, bytes)
		}
	}
	return total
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
