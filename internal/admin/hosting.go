package admin

import (
	"errors"
	"io"
	"net/http"
	"time"

	"trunkline/internal/hold"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Spreading is the reply to a ruling that is saved, and not yet in force on every relay.
type Spreading struct {
	Unreached []string `json:"unreached"`
}

// People is the list that a meeting's hosts have.
type People struct {
	Coverage
	People []protocol.Person `json:"people"`
	// Full says that nobody is left out but hands.
	Full      bool            `json:"full"`
	Hands     []protocol.Hand `json:"hands"`
	HandCount int             `json:"hand_count"`
}

const (
	// answerWithin covers fetching a meeting's rulings and saving one.
	answerWithin = 5 * time.Second
	// hangUpWait is for the hang-up behind a request that a cut has held up. TCP sends it at most a round trip later.
	hangUpWait = 100 * time.Millisecond
	// maxBody is how much of a body is skipped. None is needed, and net/http looks for a hang-up only behind it.
	maxBody = 64 << 10
)

// fresh drops a change whose caller has hung up, and refuses one that may have waited out a stop of this relay.
// If the caller names no version, it also notes since when the network may have held the change up.
func fresh(handle func(*Service, *http.Request, moderation.Request) any) func(*Service, *http.Request) any {
	return func(s *Service, r *http.Request) any {
		arrived := mono.Now()
		change := moderation.Request{Meeting: r.PathValue("meeting"), Sequence: r.Header.Get(SequenceHeader), Arrived: arrived, By: arrived.Add(answerWithin)}
		if problem := takeIfMatch(r, &change); problem != nil {
			return problem
		}
		if !change.IfSeen {
			change.HeldSince, change.Idle = s.heldSince(r, arrived)
		}
		_, _ = io.CopyN(io.Discard, r.Body, maxBody) // a failure is a hang-up too
		select {
		case <-r.Context().Done():
			return &Problem{code: http.StatusServiceUnavailable, Message: "the caller has hung up, so nothing was done"}
		case <-time.After(hangUpWait):
		}
		if s.Signalling.JustWoke() {
			return &Problem{code: http.StatusServiceUnavailable, Message: moderation.ErrStale.Error()}
		}
		outcome := handle(s, r, change)
		if problem, is := outcome.(*Problem); is && problem.overtaken && change.Idle {
			return s.askAgain(r, problem)
		}
		return outcome
	}
}

// subjectOf is a request of a kind about what the path names.
func subjectOf(r *http.Request, kind protocol.Type) *protocol.Message {
	return &protocol.Message{Type: kind, Participant: r.PathValue("participant"), Role: protocol.Role(r.PathValue("role")), Kind: protocol.Kind(r.PathValue("kind"))}
}

// ruling makes a handler for one kind of ruling.
func ruling(what string, kind protocol.Type) func(*Service, *http.Request) any {
	return fresh(func(s *Service, r *http.Request, change moderation.Request) any {
		change.Message = subjectOf(r, kind)
		reply, _ := s.rule(what, change)
		return reply
	})
}

// rule makes a change and logs it.
func (s *Service) rule(what string, change moderation.Request) (reply any, done bool) {
	o := s.decide(what, change)
	return replyTo(o), o.Err == nil
}

func (s *Service) decide(what string, change moderation.Request) moderation.Outcome {
	o := s.Moderation.Do(change)
	if errors.Is(o.Err, moderation.ErrInvalid) {
		return o
	}
	s.Log.Info("admin request", "to", what, "meeting", change.Meeting, "participant", change.Participant,
		"which", string(change.Role)+string(change.Kind), "source", change.Pin.Source, "saved", o.Err == nil, "unreached", len(o.Unreached))
	return o
}

// replyTo gives one of three replies: done, not done, or with 504 unknown. A hold is not done, but applied.
func replyTo(o moderation.Outcome) any {
	switch lifted := errors.Is(o.Err, hold.ErrLifted); {
	case errors.Is(o.Err, moderation.ErrInvalid):
		return &Problem{code: http.StatusBadRequest, Message: o.Err.Error()}
	case errors.Is(o.Err, moderation.ErrChanged) || errors.Is(o.Err, moderation.ErrUndone) || errors.Is(o.Err, moderation.ErrSuperseded):
		return versioned{o.Version, &Problem{code: http.StatusPreconditionFailed, Message: o.Err.Error()}}
	case errors.Is(o.Err, hold.ErrHeld):
		return &Problem{code: http.StatusServiceUnavailable, Message: o.Err.Error(), Unreached: o.Unreached, Applied: true, Held: true}
	case o.Unknown():
		return &Problem{code: http.StatusGatewayTimeout, Message: o.Err.Error(), Lifted: lifted}
	case o.Err != nil:
		return &Problem{code: http.StatusServiceUnavailable, Message: o.Err.Error(), Lifted: lifted, overtaken: errors.Is(o.Err, moderation.ErrOvertaken)}
	case len(o.Unreached) > 0:
		return versioned{o.Version, &Spreading{o.Unreached}}
	}
	return versioned{version: o.Version}
}

func (s *Service) getPeople(r *http.Request) any {
	meeting := r.PathValue("meeting")
	answers, coverage := s.askAll(r.Context(), question{About: aboutPeople, Meeting: meeting})
	var statements []attendance.Statement
	for _, a := range answers {
		statements = append(statements, a.People)
	}
	list, err := s.Moderation.HostList(r.Context(), meeting, statements)
	if err != nil {
		return &Problem{code: http.StatusServiceUnavailable, Message: err.Error()}
	}
	return &People{coverage, append([]protocol.Person{}, list.People...), list.Full, append([]protocol.Hand{}, list.Hands...), list.HandCount}
}
