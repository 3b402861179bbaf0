package congestion

import "trunkline/internal/sys/mono"

// SendBy is when a backlog must be served, or the Pacer will soon have saved up all that it may and leave the link idle.
// It is mono.Never with no backlog.
func (p *Pacer) SendBy() mono.Time {
	if !p.backlog || p.nanosPerByte == 0 {
		return mono.Never
	}
	return p.paidUntil.Add(max(leastCatchUp, p.catchUp) * 3 / 4)
}
