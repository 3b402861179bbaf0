package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// SequenceHeader carries moderation.Request.Sequence.
const SequenceHeader = "Trunkline-Sequence"

// catchUpEvery is how often a read looks for a later version that another relay has.
const catchUpEvery = 20 * time.Millisecond

// versioned is a reply with an ETag.
type versioned struct {
	version uint64
	body    any
}

// Register is a ruling or a pin that stands. Only the field that was asked for is set.
type Register struct {
	Removed *bool             `json:"removed,omitempty"`
	Muted   *bool             `json:"muted,omitempty"`
	Role    protocol.Role     `json:"role,omitempty"`
	Source  protocol.SourceID `json:"source,omitempty"`
	// Unreached may have a later ruling.
	Unreached []string `json:"unreached,omitempty"`
}

// Generation rises each time that a meeting is ended.
type Generation struct {
	Coverage
	Generation uint64 `json:"generation"`
}

// takeIfMatch also takes a weak tag, which is what a proxy that compresses makes of a strong one.
func takeIfMatch(r *http.Request, change *moderation.Request) *Problem {
	tags := r.Header.Values("If-Match")
	if len(tags) == 0 || len(tags) == 1 && tags[0] == "*" {
		return nil
	}
	seen, err := strconv.ParseUint(strings.Trim(strings.TrimPrefix(tags[0], "W/"), `"`), 10, 64)
	if err != nil || len(tags) > 1 {
		return &Problem{code: http.StatusBadRequest, Message: "If-Match takes one ETag that this API has given"}
	}
	change.Seen, change.IfSeen = seen, true
	return nil
}

func registerOf(r *http.Request, kind protocol.Type) *protocol.Message {
	subject := subjectOf(r, kind)
	subject.Role = protocol.Speaker // any names the same register
	return subject
}

func (s *Service) read(r *http.Request, kind protocol.Type) (moderation.Reading, *Problem) {
	var reading moderation.Reading
	err := s.Moderation.Await(r.Context(), r.PathValue("meeting"))
	if err == nil {
		reading, err = s.Moderation.Read(r.PathValue("meeting"), registerOf(r, kind))
	}
	switch {
	case errors.Is(err, moderation.ErrInvalid):
		return reading, &Problem{code: http.StatusBadRequest, Message: err.Error()}
	case err != nil:
		return reading, &Problem{code: http.StatusServiceUnavailable, Message: err.Error()}
	}
	return reading, nil
}

// addVersions reports false if the relay cannot tell.
func (s *Service) addVersions(ctx context.Context, q question, a *answer) bool {
	if q.About&aboutGeneration != 0 {
		a.Generation = s.Moderation.Generation(q.Meeting)
	}
	if q.Register != nil {
		reading, _ := s.Moderation.Read(q.Meeting, q.Register) // the asker has checked it
		a.Version, a.Under = reading.Version, reading.Name
	}
	var err error
	if q.Kept {
		a.Kept, err = s.generations(ctx, q.Meeting)
	}
	return err == nil
}

// readLatest is read, once this relay has the latest version that any in reach has: it may be back from a cut or a pause, or they may be.
// It gives their answers to a question, and names the relays that gave none.
func (s *Service) readLatest(r *http.Request, kind protocol.Type, q question) (moderation.Reading, []*answer, Coverage, *Problem) {
	reading, problem := s.read(r, kind)
	if problem != nil {
		return reading, nil, Coverage{}, problem
	}
	q.Meeting, q.Register = r.PathValue("meeting"), registerOf(r, kind)
	answers, coverage := s.askAll(r.Context(), q)
	for began := time.Now(); ; time.Sleep(catchUpEvery) {
		reading, problem = s.read(r, kind)
		ahead := slices.DeleteFunc(slices.Clone(answers), func(a *answer) bool { return a.Version <= reading.Version || s.hasRulingOf(q, a) })
		switch {
		case problem != nil || len(ahead) == 0:
			return reading, answers, coverage, problem
		case time.Since(began) > patience:
			return reading, nil, coverage, &Problem{code: http.StatusServiceUnavailable, Message: ahead[0].relay.Name + " has a later ruling, which has yet to come here: ask again"}
		}
		s.Moderation.Fetch(q.Meeting, ahead[0].relay.ID)
	}
}

// hasRulingOf looks under the name that another relay has given, which may be of an issuer that only it remembers.
func (s *Service) hasRulingOf(q question, a *answer) bool {
	theirs := *q.Register
	if a.Under == "" || a.Under == theirs.Participant {
		return false
	}
	theirs.Participant = a.Under
	reading, err := s.Moderation.Read(q.Meeting, &theirs)
	return err == nil && reading.Version >= a.Version
}

// register makes a handler that reads what requests of a kind change.
func register(kind protocol.Type) func(*Service, *http.Request) any {
	return func(s *Service, r *http.Request) any {
		reading, _, coverage, problem := s.readLatest(r, kind, question{})
		if problem != nil {
			return problem
		}
		body := &Register{Source: reading.Pin.Source, Role: reading.Role, Unreached: coverage.Unreached}
		switch kind {
		case protocol.Remove:
			body.Removed = &reading.Yes
		case protocol.Mute:
			body.Muted = &reading.Yes
		}
		return versioned{reading.Version, body}
	}
}

// getGeneration asks every relay, since a token that claims an old generation is void.
func (s *Service) getGeneration(r *http.Request) any {
	reading, problem := s.read(r, protocol.EndMeeting)
	if problem != nil {
		return problem
	}
	answers, coverage := s.askAll(r.Context(), question{About: aboutGeneration, Meeting: r.PathValue("meeting")})
	generation := reading.Version
	for _, a := range answers {
		generation = max(generation, a.Generation)
	}
	return versioned{generation, &Generation{coverage, generation}}
}

// mayHide gives the unreached if they are enough to have acknowledged something that no other relay has.
func (c Coverage) mayHide() []string {
	if len(c.Unreached) < 2 {
		return nil
	}
	return c.Unreached
}

// beyondReach is mayHide for the relays that no path leads to.
func (s *Service) beyondReach() []string {
	_, coverage := s.gather(func(cluster.Relay) *answer { return new(answer) })
	return coverage.mayHide()
}
