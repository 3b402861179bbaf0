package cascade

import (
	"time"

	"trunkline/internal/sys/mono"
)

// An encoder cannot ask for the floor, so its home asks for it: when nobody has the floor, or another
// encoder has it and cannot use it. That makes every further encoder in a meeting a backup.
const (
	// newsLag is how far behind a relay may be. One that is new to a meeting needs a round trip across the
	// cluster to hear who speaks, and a trunk that changes hands hides the speaker about as long.
	newsLag = 700 * time.Millisecond
	// An encoder that has sent no picture for silentAfter gives way to one that does.
	silentAfter = 1500 * time.Millisecond
)

// tendEncoder is called at each tick for a live encoder whose home this is.
func (a *arbiter) tendEncoder(now mono.Time, e *entry) {
	heard := e.born
	for layer := range e.source.streams {
		heard = max(heard, e.source.streams[layer].newestAt)
	}
	if yields := a.Mesh.Draining() || now.Sub(heard) > silentAfter; yields != e.yields {
		says := e.listing
		says.yields = yields
		a.directory.originate(now, e.meeting, e.key, says)
	}
	if !e.yields && now.Sub(e.born) >= newsLag && !a.Mesh.Stranded(now) && a.floorIsFreeFor(now, e) {
		a.claimFloor(now, now.Add(-newsLag), e.source.key) // so a person's claim that is on its way here wins
	}
}

func (a *arbiter) floorIsFreeFor(now mono.Time, e *entry) bool {
	m := e.meeting
	holder := m.entries.Get(entryKey{id: uint32(m.floor)})
	switch {
	case m.floor == 0 || holder == nil:
		return true
	case holder == e || !holder.Encoder:
		return false
	}
	unreachable := holder.doubt.since != 0 && now.Sub(holder.doubt.since) >= newsLag
	restarted := holder.Participant == e.Participant && holder.born < e.born && e.floorAt == 0
	return holder.yields || holder.state == lost || unreachable || restarted
}
