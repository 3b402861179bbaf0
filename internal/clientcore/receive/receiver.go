package receive

import (
	"encoding/binary"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/base/places"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// Slot is one receiving section of the answer. RTXSSRC is zero without RTX.
type Slot struct {
	SSRC, RTXSSRC uint32
	Audio         bool
}

// Format is a negotiated codec. RTX is its payload type for repairs and RED that for redundant sound, or zero.
type Format struct {
	Codec                 media.Codec
	PayloadType, RTX, RED uint8
}

// Config is what a connection negotiated for receiving.
type Config struct {
	Slots   []Slot
	Formats []Format
	// The ids of the header extensions.
	OriginID, TransportSeqID, LevelID, CopyID, ColourID, DateID uint8
	// SSRC is the client's own, in RTCP.
	SSRC uint32
	// Send takes plain RTCP, which is valid only during the call.
	Send func(rtcp []byte)
}

// Receiver takes one connection's RTP. A packet that is in order costs no copy and no allocation.
type Receiver struct {
	config  Config
	playout *Playout
	packet  Packet // the one that has just arrived; it is here so that hooks do not make it escape
	slots   []slot
	ssrcs   places.Index // each slot's own, and then that of its repairs
	retired bool

	arrivals    feedback.Arrivals
	feedbackDue mono.Time
	recoveryDue mono.Time
	newsAt      mono.Time // when it next expects to have something to report
	roundTrip   roundTrip

	seqs []uint16
	// room holds the slices of a usual connection, since each further page of memory costs a walk of the page tables.
	room struct {
		formats [4]Format
		rtcp    [192]byte
		slots   [12]slot
	}
}

// NewReceiver returns a Receiver that hands up through playout.
func NewReceiver(config Config, playout *Playout) *Receiver {
	r := &Receiver{
		config: config, playout: playout,
		feedbackDue: mono.Never, recoveryDue: mono.Never,
	}
	r.slots = append(r.room.slots[:0], make([]slot, len(config.Slots))...)
	r.config.Formats = append(r.room.formats[:0], config.Formats...)
	for i := range r.slots {
		r.slots[i].index, r.slots[i].ssrc, r.slots[i].audio = i, config.Slots[i].SSRC, config.Slots[i].Audio
		r.ssrcs.Add(config.Slots[i].SSRC)
		r.ssrcs.Add(config.Slots[i].RTXSSRC)
	}
	r.arrivals.Missed = func(number uint16) {
		if hook := playout.hooks.Missed; hook != nil {
			hook(r.slots[0].index, number)
		}
	}
	return r
}

// Deadline is when Advance is next needed.
func (r *Receiver) Deadline() mono.Time { return min(r.feedbackDue, r.recoveryDue) }

// QuietUntil is when it next has something to send, if media goes on as it has.
// That is after Deadline while packets come with no transport-wide numbers.
func (r *Receiver) QuietUntil() mono.Time {
	if r.newsAt <= r.feedbackDue || r.newsAt == mono.Never {
		return r.Deadline()
	}
	return min(r.recoveryDue, r.feedbackDue+(r.newsAt-r.feedbackDue).Ceil(feedbackInterval))
}

// Advance sends the feedback and the requests that are due.
func (r *Receiver) Advance(now mono.Time) {
	if now >= r.recoveryDue {
		r.recoveryDue = mono.Never
		for i := range r.slots {
			r.askAgain(&r.slots[i], now)
		}
	}
	if now >= r.feedbackDue {
		r.sendFeedback(now)
	}
}

// HandleRTP takes a decrypted packet. One that SRTP calls
// replayed may only fill a gap: it can be a plain resend from before SRTP's window.
func (r *Receiver) HandleRTP(data []byte, replayed bool, arrived, now mono.Time) {
	view := rtpView{levelID: r.config.LevelID, copyID: r.config.CopyID, colourID: r.config.ColourID, dateID: r.config.DateID}
	if !view.parse(data, r.config.OriginID, r.config.TransportSeqID) {
		return
	}
	if r.feedbackDue == mono.Never {
		r.feedbackDue = arrived.Add(feedbackInterval)
	}
	if view.hasTransportSeq && !replayed {
		r.arrivals.Record(view.transportSeq, arrived)
	}
	index, repair := r.slotOf(view.ssrc)
	if index < 0 {
		return
	}
	s, packet := &r.slots[index], &r.packet
	*packet = Packet{} // a literal with these fields would be built aside and copied, which stalls
	packet.At, packet.Slot, packet.Seq, packet.Repair = arrived, s.index, view.seq, repair
	if s.audio {
		r.playout.heardAt = max(r.playout.heardAt, arrived)
		if !replayed {
			r.hear(s, packet, &view)
		}
		return
	}
	probe := repair && len(view.payload) < 2
	if repair && !probe {
		packet.Seq, view.payload = binary.BigEndian.Uint16(view.payload), view.payload[2:]
	}
	packet.Padding = probe || !r.describe(packet, &view)
	if !packet.Padding {
		r.playout.heardAt = max(r.playout.heardAt, arrived)
	}
	if !repair && !replayed {
		s.record(&view, packet)
	}
	if hook := r.playout.hooks.Arrival; hook != nil {
		hook(packet)
	}
	if s.awaitsOnly(packet.Seq) && !repair && !packet.Padding && !replayed { // as nearly always
		r.noteMedia(s, packet)
		s.newest, s.next = s.next, s.next+1
		r.handUp(s, packet)
	} else if !probe && (!replayed || int(packet.Seq-s.next) < len(s.window)) {
		r.noteArrival(s, packet, now)
		r.accept(s, packet, now)
	}
}

func (r *Receiver) slotOf(ssrc uint32) (index int, repair bool) {
	place := r.ssrcs.Find(ssrc)
	return place >> 1, place&1 != 0
}

// describe fills in what packet carries, and reports false if that is no media.
func (r *Receiver) describe(packet *Packet, view *rtpView) bool {
	origin := protocol.Origin(view.origin)
	if len(view.payload) == 0 || view.csrc == 0 || !view.hasOrigin || origin.Layer() >= protocol.LayerCount {
		return false
	}
	i := slices.IndexFunc(r.config.Formats, func(format Format) bool {
		return view.payloadType == format.PayloadType || packet.Repair && view.payloadType == format.RTX
	})
	if i < 0 {
		return false
	}
	packet.Codec = r.config.Formats[i].Codec
	info, _ := codec.Inspect(packet.Codec, view.payload) // a malformed payload starts nothing
	packet.Payload, packet.Timestamp, packet.Copy, packet.Colour = view.payload, view.timestamp, protocol.Copy(view.copy), view.colour
	packet.Source, packet.Origin = protocol.SourceID(view.csrc), origin
	packet.First, packet.Key, packet.Last = info.MayStart, info.MayStart && info.Key, view.marker || info.Whole
	return true
}
