package signalling

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

var everyKind = []protocol.Publication{{Kind: protocol.Camera}, {Kind: protocol.Screen}, {Kind: protocol.Microphone}}

// endEarlier ends the sources of a session's earlier connections that do not go on here. It goes by kind,
// since the last publications may not have been saved. Call it only for a resume that is known not to be given up.
func (s *clientSession) endEarlier() {
	if !s.mayHaveSent || s.node.config.EndEarlier == nil {
		return
	}
	end := func(room string, p protocol.Publication) {
		s.node.config.EndEarlier(feed.Source{
			Meeting: room, ID: p.Source, Incarnation: p.Incarnation, Participant: s.claims.Subject, FullName: s.node.fullNameToList(s.claims),
		})
	}
	s.mayHaveSent = false
	var continued []protocol.Publication
	if !s.leaving {
		continued = allowed(s.standing, s.state.Publications)
	}
	kinds := everyKind
	if len(s.uplinks) > len(kinds) || s.sentScreenSound {
		kinds = append(slices.Clip(kinds), protocol.Publication{Kind: protocol.ScreenSound})
	}
	for _, p := range s.identify(kinds) {
		if !slices.ContainsFunc(continued, func(q protocol.Publication) bool { return q.Kind == p.Kind }) {
			end(s.room(), p)
		}
		for _, room := range [...]string{s.claims.Meeting, media.BackstageOf(s.claims.Meeting)} {
			if room != s.room() && s.standing.MayHaveMoved() {
				end(room, p)
			}
		}
	}
}
