package cascade

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// An encoder cannot ask for the floor, so its home asks for it: when nobody is the active speaker, or another
// encoder has it and cannot use it. That makes every further encoder in a meeting a backup.
// A holder that is out of reach may be dead or only cut off, so such a claim stands only if the holder's home lets it.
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
		heard = max(heard, e.source.streams[layer].madeAt)
	}
	if yields := a.Mesh.Draining() || now.Sub(heard) > silentAfter; yields != e.yields {
		says := e.listing
		says.yields = yields
		a.directory.originate(now, e.meeting, e.key, says)
	}
	if !e.yields && now.Sub(e.born) >= newsLag && a.speakerIsFreeFor(now, e) {
		a.claimSpeaker(now, now.Add(-newsLag), e.source.key) // so a person's claim that is on its way here wins
	}
}

func (a *arbiter) speakerIsFreeFor(now mono.Time, e *entry) bool {
	m := e.meeting
	holder := m.holder()
	switch {
	case m.activeSpeaker == 0 || holder == nil:
		return true
	case holder == e || !holder.Encoder:
		return false
	}
	unreachable := holder.doubt.since != 0 && now.Sub(holder.doubt.since) >= newsLag
	restarted := holder.Participant == e.Participant && e.outranks(holder) && e.speakerAt == 0
	return holder.yields || holder.state == lost || unreachable || restarted
}

// outranks reports whether a source that can use the floor has it before an encoder. Of one subject's encoders that is the later, and otherwise the earlier.
func (e *entry) outranks(encoder *entry) bool {
	later := choice{e.Since, e.ID}.after(choice{encoder.Since, encoder.ID})
	return !e.Encoder || later == (e.Participant == encoder.Participant)
}

// noteStandIn takes the entry that has brought the newest claim.
func (m *meeting) noteStandIn(e *entry) {
	if e.standsIn {
		m.standIn = m.claim
	}
}

func (m *meeting) claimStandsIn() bool { return m.claim.at != 0 && m.claim == m.standIn }

// defendSpeaker gives the floor back to the source that had it, if this is its home and an encoder stands in for it needlessly.
// The new claim is only just above the encoder's, so a person's that was made since still wins.
func (a *arbiter) defendSpeaker(now mono.Time, m *meeting, had protocol.SourceID) {
	if m.activeSpeaker == had || !m.claimStandsIn() {
		return
	}
	own, holder := a.ownEntry(media.KeyOf(m.name, had)), m.holder()
	if own == nil || holder != nil && !own.outranks(holder) {
		return
	}
	if !own.Encoder || !own.yields && !a.Mesh.Stranded(now) {
		a.writeClaim(now, own, m.claim.at+1)
	}
}
