package link

import "trunkline/internal/sys/mono"

// SendBy is the latest time for a Flush that keeps a trunk at its rate, or mono.Never. A driver may put Deadline off until then.
func (l *Link) SendBy() mono.Time { return max(l.pacer.SendBy(), l.due) }
