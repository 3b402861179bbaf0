package signalling

import (
	"slices"

	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// withheld is all that rulings have ever withheld on one connection. A packet that is sent during a mute may arrive
// after it, and a browser cannot say which those are. So it resumes at an unmute, under keys that no such packet has.
type withheld struct {
	lasts bool // the client has said that it does so
	all   bool
	kinds []protocol.Kind
	// A rehearsal ends like a mute of the screen, whose late packets no timestamp tells apart.
	rehearses, rehearsed bool
}

func (w *withheld) note(standing moderation.Standing) {
	w.all = w.all || !standing.Role.MaySend()
	for _, kind := range standing.Withheld() {
		if !slices.Contains(w.kinds, kind) {
			w.kinds = append(w.kinds, kind)
		}
	}
}

// noteTold goes by what the client is told, since it resumes only after a rehearsal that it has heard of.
func (w *withheld) noteTold(standing moderation.Standing) {
	w.rehearsed = w.rehearsed || w.rehearses && !standing.Rehearses()
	w.rehearses = standing.Rehearses()
}

func (w *withheld) holds(p protocol.Publication) bool {
	return w.lasts && (w.all || p.Kind.StoppedBy(w.kinds) || w.rehearsed && p.Kind == protocol.Screen)
}

// forward has those of the client's publications forwarded that may be.
func (s *clientSession) forward(publications []protocol.Publication) {
	s.media.Publish(s.forwardable(publications))
}

func (s *clientSession) forwardable(publications []protocol.Publication) []protocol.Publication {
	return slices.DeleteFunc(allowed(s.standing, s.identify(publications)), s.withheld.holds)
}
