package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// After a silent fault links end one by one, and the first that is replaced calls for keyframes. One that went into a link that is
// about to end would lose its tickets, and have shut the gate for a second. So it waits in the cache for that link or the next.

// holdsBack reports whether a packet that a branch takes is to wait.
func (b *branch) holdsBack(now mono.Time, c *cached) bool {
	m := &b.marks[c.Layer]
	if m.held == 0 && (!c.Key || c.Kind == media.Microphone) || !b.peer.Link.Quiet(now) {
		return false
	}
	if m.held == 0 || c.Seq < m.held {
		m.held = c.Seq
	}
	return true
}

// release sends what has waited to each branch that has been heard again.
func (fw *forwarder) release(now mono.Time, s *source, layer protocol.Layer) {
	for _, b := range s.branches {
		m := &b.marks[layer]
		if m.held == 0 || b.peer.Link.Quiet(now) {
			continue
		}
		if (b.carried(s.isActiveSpeaker()) & b.passes()).Has(layer) {
			fw.replay(now, s, layer, b, m.held)
		}
		m.held = 0
	}
}
