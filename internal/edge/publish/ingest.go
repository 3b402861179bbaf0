package publish

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	// leastCharge is the least that a packet, or a unit of an H.264 aggregate, counts towards MaxSendRate.
	leastCharge    = 400
	overRateNotice = 5 * time.Second
	// replacedAfter is how long an uplink's SSRC must be silent before another may take its place.
	replacedAfter = 200 * time.Millisecond

	hasBFrames = "browsers cannot play H.264 with B-frames: turn them off in the encoder"
)

// ReceiveRTP takes an authentic packet in the clear, and hands its payload to the cascade.
func (pub *Publisher) ReceiveRTP(now mono.Time, plain []byte) {
	packet := &pub.pool.inbound
	if pub.Conn.Link == nil || packet.Unmarshal(plain) != nil {
		return
	}
	if !pub.rate.Take(now, media.MaxSendRate.Time(max(len(plain), leastCharge)), media.SendBurst) {
		pub.warnOverRate(now)
		return
	}
	if number := transport.Extension(packet, pub.Formats.TransportCC); len(number) >= 2 {
		pub.arrivals.Record(binary.BigEndian.Uint16(number), now)
		if pub.noteNumber(binary.BigEndian.Uint16(number)) {
			pub.wake(now)
		}
		pub.lastSSRC, pub.feedbackAt = packet.SSRC, min(pub.feedbackAt, now.Add(feedbackInterval))
	}
	pub.wake(min(pub.feedbackAt, pub.reportAt))

	format, ok := pub.formatOf(packet.PayloadType)
	if !ok {
		return
	}
	pub.sends = true
	resent := format.RTX != 0 && packet.PayloadType == format.RTX
	pub.pads, pub.repeats = pub.pads || len(packet.Payload) == 0, pub.repeats || resent
	t, u := pub.route(now, packet, format.Codec, resent)
	if t == nil {
		pub.strayed = pub.strayed || !resent && slices.ContainsFunc(pub.tracks, func(t *track) bool { return t.source.ID == 0 || t.unanswered > 0 || t.unchecked })
		return
	}
	u.noteFresh(now, packet, resent)
	if t.withholds(now, u, packet, format.Codec, resent) {
		if !resent {
			t.noteWithheld(now, u, packet, format.Codec)
		}
		return
	}
	u.clock.startFrom(packet, pub.Formats.CaptureTime)
	switch {
	case resent && len(packet.Payload) < transport.RTXPrefix: // a probe
		return
	case resent:
		packet.SequenceNumber, packet.Payload = binary.BigEndian.Uint16(packet.Payload), packet.Payload[transport.RTXPrefix:]
	case packet.PayloadType != format.PayloadType:
		var earlier codec.Earlier
		earlier, packet.Payload = codec.ParseRED(packet.Payload)
		if earlier.Adjacent() {
			again := *packet
			again.SequenceNumber, again.Timestamp, again.Payload = packet.SequenceNumber-1, packet.Timestamp-earlier.By, earlier.Payload
			u.ingest(now, &again, format.Codec, true)
		}
	}
	if !resent && len(packet.Payload) > 0 {
		pub.mediaAt = now
		u.pace.note(now, packet.Timestamp, t.source.Kind, pub.keepsPace())
		pub.settleDoubts(now, func(media.SourceKey) bool { return true })
	}
	u.ingest(now, packet, format.Codec, resent)
}

func (t *track) withholds(now mono.Time, u *uplink, packet *rtp.Packet, format media.Codec, resent bool) bool {
	if t.pub.keepsPace() && !resent && len(packet.Payload) > 0 {
		u.pace.followReport(packet.Timestamp, kindOf(format))
	}
	if t.returning && t.pub.Encoder { // its bound is not set yet
		t.bringBack(now)
	}
	return t.withheld() || u.madeUnseen(now, packet, resent)
}

// charge counts bytes that a packet has cost beyond its own. Later packets pay for them.
func (pub *Publisher) charge(bytes int) { pub.rate.Charge(media.MaxSendRate.Time(max(bytes, 0))) }

func (pub *Publisher) warnOverRate(now mono.Time) {
	pub.overRateAt = now
	if !pub.warnings.Take(now, overRateNotice, overRateNotice) {
		return
	}
	for _, t := range pub.tracks {
		if t.source.ID != 0 && !t.refused {
			t.warned = protocol.RateLimited
			pub.Outbox.Tell(t.source.ID, notice.Status{Layer: media.NoLayer, Reason: t.warned})
		}
	}
}

// endWarning takes back what a sender was told of its own source, once that is listed and has been within its rate for a while.
func (t *track) endWarning(now mono.Time) {
	if t.warned == "" || !t.announced || t.warned == protocol.RateLimited && now.Sub(t.pub.overRateAt) < overRateNotice {
		return
	}
	t.warned = ""
	t.pub.Outbox.Tell(t.source.ID, notice.Status{Layer: protocol.Low})
	t.pub.Restate(t.source.ID)
}

func (pub *Publisher) formatOf(payloadType uint8) (transport.Format, bool) {
	for _, f := range pub.Formats.Codecs {
		if payloadType != 0 && (payloadType == f.PayloadType || payloadType == f.RTX || payloadType == f.RED) {
			return f, true
		}
	}
	return transport.Format{}, false
}

// route finds a packet's uplink by its SSRC, or else learns the SSRC.
func (pub *Publisher) route(now mono.Time, packet *rtp.Packet, format media.Codec, resent bool) (*track, *uplink) {
	for _, t := range pub.tracks {
		for _, u := range t.uplinks {
			if resent && u.RTX == packet.SSRC && u.RTX != 0 {
				return t, u
			}
			if !resent && u.SSRC == packet.SSRC && u.SSRC != 0 {
				u.packetAt = now
				return t, u
			}
		}
	}
	t, u := pub.named(packet, format, resent)
	switch {
	case u == nil || resent && u.RTX != 0:
		return nil, nil
	case resent:
		u.RTX = packet.SSRC
		return t, u
	case u.SSRC != 0 && (packet.SSRC == 0 || now.Sub(u.packetAt) < replacedAfter):
		return nil, nil
	case u.losses.highest != 0: // its encoder has started anew
		u.restart()
		u.gate.want(now, 0)
		u.RTX = 0
	}
	if u.SSRC != 0 || !u.past.stated {
		u.past = past{}
	}
	u.SSRC, u.packetAt, u.pace = packet.SSRC, now, pace{}
	return t, u
}

// named returns the one uplink that fits a packet's MID, RID and kind, as far as it states them, or nil.
func (pub *Publisher) named(packet *rtp.Packet, format media.Codec, resent bool) (found *track, uplink *uplink) {
	mid, rid := transport.Extension(packet, pub.Formats.MID), transport.Extension(packet, pub.Formats.RID)
	if repaired := transport.Extension(packet, pub.Formats.RepairedRID); resent && repaired != nil {
		rid = repaired
	}
	for _, t := range pub.tracks {
		if t.mid != string(mid) && (mid != nil || t.source.ID == 0 || (t.source.Kind == media.Microphone) != (format == media.Opus)) {
			continue
		}
		for _, u := range t.uplinks {
			if u.RID != string(rid) {
				continue
			}
			if uplink != nil {
				return nil, nil
			}
			found, uplink = t, u
		}
	}
	return found, uplink
}

func (u *uplink) ingest(now mono.Time, packet *rtp.Packet, format media.Codec, resent bool) {
	t := u.track
	number, payload := packet.SequenceNumber, packet.Payload
	info, ok := codec.Inspect(format, payload)
	if len(payload) == 0 || ok && info.Filler && !packet.Marker {
		payload = nil
	} else if !ok {
		return
	}
	if format == media.H264 && payload != nil {
		t.pub.charge(codec.CountUnits(payload)*leastCharge - max(len(payload), leastCharge))
	}
	u.renumberIfDue(now, number, format, payload != nil)
	if t.pub.Conn.Err() != nil || u.mayBeWithheld(packet, resent) {
		return
	}
	if !t.announced {
		if payload == nil || !t.findsRoom(now) {
			return
		}
		t.announce(now, format)
	}
	if format != t.source.Codec {
		return
	}
	awaited := len(u.losses.missing)
	seq, fresh := u.losses.arrive(now, number, resent)
	newest := fresh && seq == u.losses.highest
	t.pub.noteOrder(t, newest)
	if !fresh {
		return
	}
	if newest && t.source.MayRest() {
		t.pub.noteTally(u, packet, info.Key)
		t.pub.noteNewest(now, u, packet, payload != nil)
	}
	if u.passMuteBoundary(now, seq, packet.Marker) {
		t.pub.wake(now)
	}
	t.pub.skipped -= max(0, len(u.losses.missing)-awaited)
	if len(u.losses.missing) > awaited || seq == u.losses.first && u.gate.tries > 0 {
		t.pub.wake(now)
	}
	header := media.Header{
		Source: t.key, Incarnation: t.source.Incarnation, Seq: seq, Timestamp: packet.Timestamp,
		Kind: t.source.Kind, Codec: format,
	}
	if !resent {
		u.reception.Record(number, packet.Timestamp, codec.ClockRate(format), now)
		if payload != nil {
			u.transit.note(now, u.reception.SenderReportAt(), u.clock, packet.Timestamp, int64(codec.ClockRate(format)))
		}
	}
	if t.microphone != nil {
		header.Seq = t.layers[protocol.Low].number(seq)
		t.microphone.ingestSound(now, header, packet, payload)
		return
	}
	u.ingestVideo(now, arrival{Header: header, payload: payload}, packet, info)
}

func (u *uplink) ingestVideo(now mono.Time, a arrival, packet *rtp.Packet, info codec.Info) {
	if a.payload != nil && u.startKey && packet.Timestamp == u.startTimestamp {
		u.gate.keyAt = now
	}
	a.Last, a.notes = a.payload != nil && packet.Marker, u.notesOf(a.Seq, packet, &u.track.pub.Formats)
	u.cuts = u.cuts || len(a.payload) > codec.FitsEverywhere
	switch {
	case a.Codec == media.Opus: // it was published as video
	case a.Codec == media.H264 && a.payload != nil && codec.OpensBFrame(a.payload):
		u.track.refuse(hasBFrames)
	case a.Codec == media.H264 || u.cuts:
		u.ingestInOrder(now, a, info)
	default:
		u.ingestVP8(now, a, info)
	}
}
