package signalling

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A client with no marks can start only from keyframes that are newer than the last packet that it may have had. Those that a crash
// calls for are made while it is still on its way here. But its resume token names its last relay's process, which has sent nothing since it died.

// deathSpan is how long a death is remembered. A client that comes later finds no keyframe from that time.
const deathSpan = 3 * time.Second

type death struct {
	process uint64
	by      mono.Time
}

// NoteDeath takes the news that another relay's process was dead by an instant.
func (n *Node) NoteDeath(process uint64, by mono.Time) {
	for len(n.deaths) > 0 && by.Sub(n.deaths[0].by) > deathSpan {
		n.deaths = n.deaths[1:]
	}
	n.deaths = append(n.deaths, death{process, by})
}

// deadForMs is how long a process is known to have been dead at an instant.
func (n *Node) deadForMs(process uint64, at mono.Time) uint32 {
	for _, d := range n.deaths {
		if span := at.Sub(d.by); d.process == process && 0 < span && span < deathSpan {
			return uint32(span.Milliseconds())
		}
	}
	return 0
}

// soleSender is this process, or zero if the client's media could outlast it: from an office relay, or from the relay that it is leaving.
func (s *clientSession) soleSender() uint64 {
	if s.conn.office != nil || s.overlapsUntil != 0 && s.node.now < s.overlapsUntil.Add(moveSpan) {
		return 0
	}
	return s.node.config.Process
}
