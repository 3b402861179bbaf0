package receive

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// hear hands up an audio slot's packet at once. A missing one is neither asked for nor awaited: the
// application's jitter buffer conceals it.
func (r *Receiver) hear(s *slot, packet *Packet, view *rtpView, arrived mono.Time) {
	if !r.describe(packet, view) || packet.Codec != media.Opus {
		return
	}
	s.record(view, packet)
	packet.Level, packet.Decodable = media.Level(view.level)&media.Silence, true
	p := r.playout
	if !s.stream.holds(packet) {
		s.stream = p.streamOf(packet)
	}
	voice := s.stream
	if voice.had(packet) {
		return
	}
	if voice.last, voice.at = packet.Origin, arrived; p.hooks.Sound != nil {
		p.hooks.Sound(packet)
	}
}
