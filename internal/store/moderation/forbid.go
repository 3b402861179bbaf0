package moderation

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// Their order gives the bits of attendance.Attendee.Muted.
var muteTopics = []struct {
	kind  protocol.Kind
	media media.Kind
	topic ledger.Topic
}{
	{protocol.Microphone, media.Microphone, ledger.MicrophoneMuted},
	{protocol.Camera, media.Camera, ledger.CameraMuted},
	{protocol.Screen, media.Screen, ledger.ScreenMuted},
}

// stops reports whether a ruling stops a source that is listed under a name, whoever has issued its sender's token.
// One that is news here may be set aside, lapsed or overruled. Fetched rulings come newest first, so that is known by then.
func (s *Store) stops(r ledger.Ruling, name string, kind media.Kind, host bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	subs := s.subsOf(func() []ledger.Ruling { return s.ledger.Rulings(r.Meeting) })
	for _, holder := range subs.holdersOf(name) {
		holder.Meeting = r.Meeting
		if host {
			holder.Role = protocol.Host
		}
		if !s.ruledOn(holder).stops(r.Topic, kind) {
			return false
		}
	}
	return true
}

// stops reports whether the ruling that stands on a topic stops a kind of source.
func (s Standing) stops(topic ledger.Topic, kind media.Kind) bool {
	for _, mute := range muteTopics {
		if mute.topic == topic {
			return mute.media == kind && slices.Contains(s.Muted, mute.kind)
		}
	}
	return topic == ledger.Removed && s.Barred != "" || topic == ledger.OnStage && (s.SentBack || s.Role == protocol.Guest && kind == media.Screen)
}

// Withheld has the kinds that are not forwarded: those that are muted, and a guest's screen.
func (s Standing) Withheld() []protocol.Kind {
	if s.OffAir {
		return []protocol.Kind{protocol.Microphone, protocol.Camera, protocol.Screen}
	}
	if (s.Role == protocol.Guest || s.Waits) && !slices.Contains(s.Muted, protocol.Screen) {
		return append(slices.Clip(s.Muted), protocol.Screen)
	}
	return s.Muted
}

// MayHaveSent reports whether the holder may send, or could until lately.
func (s Standing) MayHaveSent() bool { return s.Role.MaySend() || s.SentBack || s.Waits }
