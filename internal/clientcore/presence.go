package clientcore

import (
	"time"

	"trunkline/internal/sys/mono"
)

// absence is the least silence that a join tells of. It ends once a home has been heard for as long, since a
// process that wakes first reads what has waited.
const absence = 5 * time.Second

// presence is when the client was last in its meeting.
type presence struct{ at, backAt mono.Time }

// note takes the time at which a connected home was last heard.
func (p *presence) note(heard mono.Time) {
	switch {
	case p.at == 0 || heard.Sub(p.at) < absence || p.backAt != 0 && heard.Sub(p.backAt) >= absence:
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
