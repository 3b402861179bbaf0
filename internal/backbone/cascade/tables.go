package cascade

import (
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/feed"
)

// tables are what all parts of a Node work on.
type tables struct {
	// Mesh takes the packets from the link socket.
	Mesh *mesh.Mesh
	emit func(Tap, feed.Event)

	neighbours []*neighbour
	retired    []*neighbour // are told of demand and needs, and of nothing else
	meetings   ordered.Map[string, *meeting]
	tended     ordered.Map[string, *meeting] // all but those that are nothing but interest
	sources    ordered.Map[media.SourceKey, *source]
	pins       map[string]pin // by meeting

	// What Advance has to look at.
	staleMeetings ordered.Map[string, *meeting]
	staleEntries  ordered.Map[*entry, struct{}]
	staleSources  ordered.Map[media.SourceKey, *source]
}

// meeting finds or adds a meeting, and has it tended until it is idle.
func (t *tables) meeting(name string) *meeting {
	m := t.meetings.Get(name)
	if m == nil {
		m = &meeting{name: name, gone: map[entryKey]remains{}}
		t.meetings.Set(name, m)
	}
	t.tended.Set(name, m)
	return m
}

func (t *tables) tell(m *meeting, event feed.Event) {
	for _, w := range m.watches {
		t.emit(w.tap, event)
	}
}

func (t *tables) restale(meetings *ordered.Map[string, *meeting]) {
	for name, m := range meetings.All() {
		t.staleMeetings.Set(name, m)
	}
}

func (t *tables) neighbour(peer *mesh.Peer) *neighbour {
	for _, candidates := range [...][]*neighbour{t.neighbours, t.retired} {
		for _, candidate := range candidates {
			if candidate.Peer == peer {
				return candidate
			}
		}
	}
	return nil
}

func (t *tables) source(key media.SourceKey) *source {
	s := t.sources.Get(key)
	if s == nil {
		s = &source{key: key}
		t.sources.Set(key, s)
	}
	return s
}

func (t *tables) touch(s *source) { t.staleSources.Set(s.key, s) }

func (t *tables) ownEntry(key media.SourceKey) *entry {
	if s := t.sources.Get(key); s != nil && s.entry != nil && s.entry.home == t.Mesh.Self() {
		return s.entry
	}
	return nil
}

func (t *tables) isHome(s *source) bool { return s.entry != nil && s.entry.home == t.Mesh.Self() }

func (t *tables) senderAbsent(e *entry) bool { return e.state == lost || !t.Mesh.Reachable(e.home) }
