package receive

import (
	"trunkline/internal/base/media"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// hear hands up an audio slot's packet at once, after the one before it if it carries that and that was lost. A missing one is neither asked for nor awaited: the
// application's jitter buffer conceals it.
func (r *Receiver) hear(s *slot, packet *Packet, view *rtpView) {
	var earlier codec.Earlier
	for _, format := range r.config.Formats {
		if format.RED != 0 && view.payloadType == format.RED {
			earlier, view.payload = codec.ParseRED(view.payload)
			view.payloadType = format.PayloadType
		}
	}
	if !r.describe(packet, view) || packet.Codec != media.Opus {
		return
	}
	s.record(view, packet)
	packet.Level, packet.Decodable = media.Level(view.level)&media.Silence, true
	packet.Date = view.date
	p := r.playout
	if !s.stream.holds(packet) {
		s.stream = p.streamOf(packet)
	}
	if len(earlier.Payload) > 0 {
		present := *packet
		packet.Origin, packet.Seq, packet.Repair = protocol.NewOrigin(protocol.Low, uint32(packet.Origin)>>24, uint32(packet.Origin)-1), packet.Seq-1, true
		packet.Timestamp, packet.Date, packet.Payload = packet.Timestamp-earlier.By, 0, earlier.Payload
		p.playSound(s.stream, packet)
		*packet = present
	}
	p.playSound(s.stream, packet)
}

func (p *Playout) playSound(voice *stream, packet *Packet) {
	if voice.had(packet) {
		return
	}
	voice.last, voice.at = packet.Origin, packet.At
	if p.hooks.Sound != nil {
		p.hooks.Sound(packet)
	}
}
