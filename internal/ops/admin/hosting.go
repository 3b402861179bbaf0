package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"trunkline/internal/ops/inspect"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/store/moderation/ledger"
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

// fresh refuses a change that may have waited, in a cut or a stop of this relay. Its caller may have reversed it elsewhere since.
// One that has waited less is dated by when it was sent.
func fresh(handle func(*Service, *http.Request) any) func(*Service, *http.Request) any {
	return func(s *Service, r *http.Request) any {
		age, began := ageOf(r), mono.Now() // reading the body may send a 100 Continue, which would hide the handshake
		ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
		defer cancel()
		_, _ = io.CopyN(io.Discard, r.Body, maxBody) // a failure is a hang-up too
		sent := ledger.Sent{Earliest: began.Add(-min(age, 2*maxAge)), Latest: mono.Now(), Noise: ageNoise}
		if sent.Latest.Sub(sent.Earliest) > maxAge {
			return &Problem{code: http.StatusServiceUnavailable, Message: "the request may have been held up behind a later one, so nothing was done: repeat it"}
		}
		select {
		case <-ctx.Done():
			return &Problem{code: http.StatusServiceUnavailable, Message: "the caller has hung up, so nothing was done"}
		case <-time.After(hangUpWait):
		}
		if s.Signalling.JustWoke() {
			return &Problem{code: http.StatusServiceUnavailable, Message: moderation.ErrStale.Error()}
		}
		return handle(s, r.WithContext(moderation.WithSent(ctx, sent)))
	}
}

// ruling makes a handler that makes a ruling, logs it, and turns its outcome into a reply.
func ruling(what string, kind protocol.Type) func(*Service, *http.Request) any {
	return fresh(func(s *Service, r *http.Request) any {
		meeting, request := r.PathValue("meeting"), &protocol.Message{
			Type: kind, Participant: r.PathValue("participant"), Role: protocol.Role(r.PathValue("role")), Kind: protocol.Kind(r.PathValue("kind")),
		}
		unreached, err := s.Moderation.Rule(r.Context(), meeting, request)
		if errors.Is(err, moderation.ErrInvalid) {
			return &Problem{code: http.StatusBadRequest, Message: err.Error()}
		}
		s.Log.Info("admin request", "to", what, "meeting", meeting, "participant", request.Participant,
			"which", string(request.Role)+string(request.Kind), "saved", err == nil, "unreached", len(unreached))
		switch {
		case err != nil:
			return &Problem{code: http.StatusServiceUnavailable, Message: err.Error()}
		case len(unreached) > 0:
			return &Spreading{unreached}
		}
		return nil
	})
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

func (s *Service) pin(r *http.Request) any {
	source, err := strconv.ParseUint(r.PathValue("source"), 10, 32)
	if err != nil || source == 0 {
		return &Problem{code: http.StatusBadRequest, Message: "the source is the id of a camera or a screen, as GET /meetings/{meeting} lists it"}
	}
	return s.setPin(r, protocol.SourceID(source))
}

func (s *Service) unpin(r *http.Request) any { return s.setPin(r, 0) }

// setPin acts through a relay that has clients in the meeting, since only those know its pin.
func (s *Service) setPin(r *http.Request, source protocol.SourceID) any {
	meeting := r.PathValue("meeting")
	answers, coverage := s.askAll(r.Context(), question{About: aboutMeetings, Meeting: meeting})
	fits := func(src inspect.Source) bool { return src.ID == source && src.Kind != protocol.Microphone && !src.Lost }
	found := slices.IndexFunc(answers, func(a *answer) bool {
		return len(a.Presences) > 0 && a.Presences[0].Clients > 0 && (source == 0 || slices.ContainsFunc(a.Presences[0].Sources, fits))
	})
	switch {
	case found < 0 && source == 0:
		return &Problem{"nobody is in this meeting", coverage.Unreached, http.StatusNotFound}
	case found < 0:
		return &Problem{fmt.Sprintf("the meeting has no camera or screen with source %d", source), coverage.Unreached, http.StatusNotFound}
	}
	through := answers[found].relay
	done := s.ask(r.Context(), through, question{Meeting: meeting, Pin: &source, sent: moderation.SentOf(r.Context()).Earliest})
	s.Log.Info("admin request", "to", "set the pin", "meeting", meeting, "source", source, "saved", done != nil && done.Pinned)
	if done == nil || !done.Pinned {
		return &Problem{code: http.StatusServiceUnavailable, Message: through.Name + " did not confirm it"}
	}
	return nil
}
