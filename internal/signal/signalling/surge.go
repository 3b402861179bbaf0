package signalling

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// When a neighbour dies, its clients come all at once, and a relay learns what CPU it has only by running out. So it
// lets a surge in at a pace, and if it falls behind meanwhile, it sends the rest on before it has spent anything on them.
const (
	// The pace doubles the relay's attendees in surgeSpan, as if it had at least leastAttendees. A quarter of those need not wait.
	surgeSpan, leastAttendees = time.Second, 256
	// longestPace leaves a client the time to resume elsewhere.
	longestPace = 750 * time.Millisecond
	// Its turns are late when they are over turnSlack so, and it has fallen behind when that adds up to mostBehind.
	turnSlack, mostBehind = 10 * time.Millisecond, 60 * time.Millisecond
)

// surge paces resumes.
type surge struct {
	freeAt mono.Time // when all so far have had their place. Nobody waits while that is past.
	behind time.Duration
}

// pace returns when a request may be served. It counts a resume that could go elsewhere, and that nobody else waits for.
func (n *Node) pace(m *protocol.Message) mono.Time {
	if m.Type != protocol.Join || m.Resume == "" || m.LastResort || m.Overlap || len(m.Publish) > 0 {
		return n.now
	}
	s, idle := &n.surge, n.now.Add(-surgeSpan/4)
	if s.freeAt <= idle {
		*s = surge{freeAt: idle}
	}
	s.freeAt = min(s.freeAt.Add(surgeSpan/time.Duration(max(n.watchers, leastAttendees))), n.now.Add(longestPace))
	return s.freeAt
}

// noteTurn is told how late a sweep is.
func (s *surge) noteTurn(late time.Duration) { s.behind += max(0, late-turnSlack) }
