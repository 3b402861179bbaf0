package fanout

import (
	"trunkline/internal/base/media"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
)

// Sent describes a packet of video in the history. It holds until the Writer sends another.
type Sent struct {
	Packet  *media.Packet
	At      mono.Time
	Size    int   // without the network's headers
	Stream  uint8 // the index that NewStream was given
	Resends uint8 // zero for one that is itself a resend
	Padding bool  // it has no media
	number  uint16
}

func (w *Writer) sent(number uint16) Sent {
	r := w.history.at(number)
	sent := Sent{Packet: r.packet, At: r.at, Size: w.wire.size(r), Stream: r.stream, Padding: r.flags&empty != 0, number: number}
	if r.flags&onRTX == 0 {
		sent.Resends = uint8(r.flags / oneResend)
	}
	return sent
}

// Find looks up what a NACK names. A search that fails reads all of the history, and pion asks for
// a lost packet ten times a second until 512 more have come, so the stream remembers the failure.
func (w *Writer) Find(s *Stream, seq uint16) (Sent, bool) {
	h, behind := &w.history, uint32(s.seq-seq)
	if behind == 0 || behind > s.packets-s.forgotten {
		return Sent{}, false
	}
	for back := 1; back <= h.held; back++ {
		number := h.next - uint16(back)
		if r := h.at(number); r.seq == seq && r.stream == s.index && r.packet != nil && r.flags&onRTX == 0 {
			return w.sent(number), true
		}
	}
	s.forgotten = s.packets - behind + 1
	return Sent{}, false
}

// Original returns the sequence number of a packet's first transmission, unless a later copy than this has been sent.
func (w *Writer) Original(packet Sent) (seq uint16, last bool) {
	h := &w.history
	r := h.at(packet.number)
	if r.flags&onRTX == 0 {
		return r.seq, r.flags < oneResend
	}
	for back := 1; back <= h.held; back++ {
		switch other := h.at(h.next - uint16(back)); {
		case other == r || other.packet != r.packet || other.flags&empty != 0:
		case other.flags&onRTX == 0:
			return other.seq, true
		case back < int(h.next-packet.number):
			return 0, false
		}
	}
	return 0, false
}

// Resend sends what Find has found again, and returns its size. That goes by RTX where it can.
func (w *Writer) Resend(now mono.Time, s *Stream, packet Sent) int {
	// Pion plays a packet that came by RTX, but asks on until it has it on the stream's own SSRC.
	r, useRTX := w.history.at(packet.number), s.HasRTX(packet.Packet.Codec) && !w.history.repaired(packet.number)
	r.flags, s.Resent = r.flags+oneResend, true
	if useRTX && !packet.Padding && packet.Size+transport.RTXPrefix <= transport.MaxDatagram {
		again := *r
		again.flags, again.padding = onRTX, 0
		return w.send(now, s, &again, new(read(r.packet)), r.seq)
	}
	r.flags |= repeated
	return w.write(s, r, new(read(r.packet)), packet.number, 0)
}

// repaired reports whether the viewer has confirmed an RTX copy of the record with this number.
func (h *history) repaired(number uint16) bool {
	original := h.at(number)
	for number++; number != h.next && original.flags >= oneResend; number++ {
		if r := h.at(number); r.packet == original.packet && r.flags == onRTX|confirmed {
			return true
		}
	}
	return false
}
