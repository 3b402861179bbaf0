package subscribe

import (
	"time"

	"trunkline/internal/congestion"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

// A slide's mean rate does not show a last mile's limit, and its keyframe would overflow a slow one beyond repair.
// So a connection's first large frame opens with one burst, and only trickles on until the client has reported that.
const (
	// Either enough of the burst arrives to prove a rate, or enough is cut off to show a limit.
	proofPackets = 2 * congestion.ProofBytes / codec.FitsEverywhere
	// The trickle reveals a loss at the end of the burst.
	trickleStep = 25 * time.Millisecond
)

// firstLarge is that frame.
type firstLarge struct {
	slot *slot
	at   mono.Time
}

// noteLargeFrame is called as a slot's frame begins to leave.
func (d *downlink) noteLargeFrame(now mono.Time, s *slot) {
	if d.mile.large.at == 0 && s.Frame.Bytes >= feed.LargeFrame && d.out.HasTWCC() {
		d.mile.large = firstLarge{s, now}
	}
}

func (m *lastMile) awaitsProof(now mono.Time) bool {
	s, waited := m.large.slot, now.Sub(m.large.at)
	return s != nil && waited < muteAfter && s.Frame != nil && s.Sent >= proofPackets+int(waited/trickleStep) &&
		!m.limited && m.estimator.BurstRate() == 0
}
