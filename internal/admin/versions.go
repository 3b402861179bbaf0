package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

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

// read gives a register as this relay has it.
func (s *Service) read(r *http.Request, kind protocol.Type) (moderation.Reading, *Problem) {
	return s.readAfter(s.Moderation.Await, r, kind)
}

// readDecided is linearizable: it misses no decision that was made before the request.
// During an upgrade the log is idle, and it names the relays that may have one.
func (s *Service) readDecided(r *http.Request, kind protocol.Type) (_ moderation.Reading, unreached []string, _ *Problem) {
	if len(s.Moderation.Older()) > 0 {
		reading, _, coverage, problem := s.readLatest(r, kind, question{})
		return reading, coverage.Unreached, problem
	}
	reading, problem := s.readAfter(s.Moderation.Sync, r, kind)
	return reading, []string{}, problem
}

func (s *Service) readAfter(wait func(context.Context, string) error, r *http.Request, kind protocol.Type) (moderation.Reading, *Problem) {
	reading, err := s.Moderation.Read(r.PathValue("meeting"), registerOf(r, kind)) // bad input waits for nothing
	if !errors.Is(err, moderation.ErrInvalid) {
		err = wait(r.Context(), r.PathValue("meeting"))
	}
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

// readLatest needs no leader. It is read, once this relay has the latest version that any in reach has.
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
		ahead := slices.DeleteFunc(slices.Clone(answers), func(a *answer) bool { return a.Version <= reading.Version })
		switch {
		case problem != nil || len(ahead) == 0:
			return reading, answers, coverage, problem
		case time.Since(began) > patience:
			return reading, nil, coverage, &Problem{code: http.StatusServiceUnavailable, Message: ahead[0].relay.Name + " has a later ruling, which has yet to come here: ask again"}
		}
		s.Moderation.Fetch(q.Meeting, ahead[0].relay.ID)
	}
}

// register makes a handler that reads what requests of a kind change.
func register(kind protocol.Type) func(*Service, *http.Request) any {
	return func(s *Service, r *http.Request) any {
		reading, unreached, problem := s.readDecided(r, kind)
		if problem != nil {
			return problem
		}
		body := &Register{Source: reading.Pin.Source, Role: reading.Role, Unreached: unreached}
		switch kind {
		case protocol.Remove:
			body.Removed = &reading.Yes
		case protocol.Mute:
			body.Muted = &reading.Yes
		}
		return versioned{reading.Version, body}
	}
}

func (s *Service) getGeneration(r *http.Request) any {
	reading, unreached, problem := s.readDecided(r, protocol.EndMeeting)
	if problem != nil {
		return problem
	}
	generation := max(reading.Version, s.Moderation.Generation(r.PathValue("meeting")))
	return versioned{generation, &Generation{Coverage{s.Name, unreached}, generation}}
}
