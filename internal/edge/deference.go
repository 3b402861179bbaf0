package edge

import (
	"time"

	"trunkline/internal/mono"
)

// A change of speaker changes tiles too. In a crowd somebody then needs a keyframe of nearly every camera,
// and all who watch that camera get it. Together those are as large as the speaker's, and would go out with it.
const (
	crowdFrom = 1000 // clients in the whole meeting
	// Such a tile asks speakerFirst after the change, and up to askSpread later, by its source.
	speakerFirst = 250 * time.Millisecond
	askSpread    = 250
)

// defersToSpeaker reports whether a tile that has just changed its source is to wait before it asks for a keyframe.
// One request is enough to bring it to everybody, so the answer depends on nothing that differs between relays.
func (s *slot) defersToSpeaker(now mono.Time) bool {
	m := s.client.meeting
	if s.stage || s.playing != noLayer || s.sentAt == 0 || s.seatedAt < m.floorSince || m.toldCount < crowdFrom {
		return false
	}
	return now.Sub(m.floorSince) < speakerFirst+time.Duration(s.source.key.ID%askSpread)*time.Millisecond
}
