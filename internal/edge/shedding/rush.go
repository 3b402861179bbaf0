package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

// pardonEvery bounds how often a relay that is really short tries all layers again.
const pardonEvery = 30 * time.Second

// rush follows the arrival of many clients. Their handshakes and first keyframes cost several times what they will from then on.
type rush struct {
	lasts      bool
	pardonedAt mono.Time
}

// followRush judges a contended relay anew when a rush has ended. It would else keep a cut through several changes of speaker,
// or make one at the first. A relay that has had to give up more than the high layer is short whatever the rush.
func (g *Governor) followRush(lasts bool) {
	r, now := &g.rush, g.last.at
	ended := r.lasts && !lasts
	r.lasts = lasts
	if ended && g.Contended() && !g.Overloaded() && (g.given > 0 || g.lateFor > burstLength/4) && now.Sub(r.pardonedAt) > pardonEvery {
		r.pardonedAt, g.lateFor = now, 0
		g.deal(All)
	}
}
