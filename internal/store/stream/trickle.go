package stream

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// The regions next to a writer's fetch at full speed, so its records outlast its region. Further copies can wait.
const (
	trickleRate = 200 * units.Kbps
	// trickleBurst lets a request be a full one.
	trickleBurst = 50 * time.Millisecond
)

// Hurry lifts Config.Trickles for a time.
func (n *Node) Hurry(until mono.Time) { n.hurryUntil = max(n.hurryUntil, until) }

// trickles reports whether a copy is to come slowly from a peer. A replica that has yet to catch up takes all at full speed.
func (n *Node) trickles(now mono.Time, r *localCopy, from *peer) bool {
	if n.config.Trickles == nil || from.local || !n.whole || now < n.hurryUntil || !n.config.Trickles(r.id.Topic) {
		return false
	}
	writer, listed := n.place.layout.Find(r.id.Relay)
	return listed && len(n.place.regions[writer.Region]) == 0
}

// trickle notes bytes that have been asked for so.
func (p *peer) trickle(now mono.Time, bytes int) {
	p.trickleAt = max(p.trickleAt, now.Add(-trickleBurst)).Add(trickleRate.Time(bytes))
}
