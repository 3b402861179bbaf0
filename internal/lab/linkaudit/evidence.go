package linkaudit

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
)

// Evidence is what the links showed that bears on the suspicions of the clients' audit.
type Evidence struct {
	Decodable []Decodable
	Keyframes []Keyframe
	Higher    []audit.Spans // by relay: when it sent higher layers to other relays
}

// Decodable is a time in which a source's base layer reached a relay whole, and in time to play.
type Decodable struct {
	Source media.SourceKey
	Relay  int
	audit.Span
}

// Keyframe is the start of one of a base layer, as it reached a relay.
type Keyframe struct {
	Source media.SourceKey
	Relay  int
	At     mono.Time
	Sent   mono.Time // to that relay
}

// Evidence is complete once Finish has been called.
func (a *Auditor) Evidence() Evidence {
	for _, lost := range a.unrepaired {
		a.evidence.leaveOut(lost)
	}
	return a.evidence
}

// endStretch notes a stretch that is over, if it is long enough to hold a judged second.
func (a *Auditor) endStretch(s *source, relay int, over stretch) {
	if over.last.Sub(over.since) > maxStall {
		a.evidence.Decodable = append(a.evidence.Decodable, Decodable{s.key, relay, audit.Span{From: over.since, To: over.last}})
	}
}

// forget drops the sources that are of no more use.
func (a *Auditor) forget(unused func(*source) bool) {
	a.ordered = slices.DeleteFunc(a.ordered, func(s *source) bool {
		if !unused(s) {
			return false
		}
		a.endStretch(s, s.home, s.sending)
		for relay, c := range s.chains {
			a.endStretch(s, relay, c.whole.stretch)
		}
		delete(a.sources, s.key)
		return true
	})
}
