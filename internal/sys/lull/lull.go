// Package lull times the work that can wait until a change of speaker is over.
//
// A change of speaker in a large meeting keeps a relay busy for some hundreds of milliseconds. Where
// cores are short, whatever else runs then holds the new picture up, and freezes the others.
package lull

import (
	"math/rand/v2"
	"time"

	"trunkline/internal/sys/mono"
)

// window is when a kind of work is done, counted from a change of speaker. Relays draw their instants
// within it, so that they do not make a machine busy again.
type window struct{ from, to time.Duration }

// delay is how long work that is due now waits. switchedAt is zero if no speaker has changed.
func (w window) delay(now, switchedAt mono.Time) time.Duration {
	if opens := switchedAt.Add(w.from); switchedAt != 0 && now < opens {
		return opens.Sub(now) + rand.N(w.to-w.from)
	}
	return 0
}
