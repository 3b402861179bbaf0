package clientcore

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// absence is the least silence that a join tells of.
	absence = 5 * time.Second
	// A silence of sourceLife has ended the client's sources. It lasts until a new home connects, or the old one has been
	// heard for an absence, since a process that wakes first reads what has waited.
	sourceLife = 20 * time.Second
)

// presence is when the client was last in its meeting.
type presence struct{ at, backAt mono.Time }

// note takes the time at which a connected home was last heard.
func (p *presence) note(heard mono.Time) {
	switch {
	case p.at == 0 || heard.Sub(p.at) < sourceLife || p.backAt != 0 && heard.Sub(p.backAt) >= absence:
		p.at, p.backAt = max(p.at, heard), 0
	case p.backAt == 0:
		p.backAt = heard
	}
}

func (p *presence) awayMs(now mono.Time) uint64 {
	if p.at == 0 || now.Sub(p.at) < absence {
		return 0
	}
	return uint64(now.Sub(p.at).Milliseconds())
}
