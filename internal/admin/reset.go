package admin

import (
	"net/http"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// reset makes an event as it was before its rehearsals. Recordings cannot be replaced, so they are only hidden.
// A repeat goes on where a failure has left off, unless the event has gone live or been ended since.
func (s *Service) reset(r *http.Request, change moderation.Request) any {
	meeting := change.Meeting
	if err := s.Moderation.Sync(r.Context(), meeting); err != nil {
		return unavailable(err)
	} else if s.Moderation.Overview(meeting).Event == nil {
		return notFound("this meeting has no event", nil)
	}
	change.Message = &protocol.Message{Type: protocol.EndMeeting}
	ending, done := s.rule("reset an event", change)
	if !done {
		return ending
	} else if err := s.Moderation.Sync(r.Context(), meeting); err != nil {
		return halfDone(unavailable(err))
	}
	is := s.Moderation.Overview(meeting)
	if is.Event == nil || is.Live && !is.Event.Open || ending.(versioned).version != s.Moderation.Generation(meeting) {
		return &Problem{code: http.StatusPreconditionFailed, Message: "the event has gone live, or been ended or deleted since this request, so nothing more was done"}
	}
	for _, next := range []func() any{
		func() any { return s.hideRecordings(r, change) },
		func() any { return s.eraseActivity(r) },
		func() any { return s.eraseReport(r) },
		func() any { return s.reopen(change) },
	} {
		if problem := problemIn(next()); problem != nil {
			return halfDone(problem)
		}
	}
	return ending
}

func problemIn(reply any) *Problem {
	if v, is := reply.(versioned); is {
		reply = v.body
	}
	problem, _ := reply.(*Problem)
	return problem
}

func halfDone(cause *Problem) *Problem {
	return &Problem{code: http.StatusGatewayTimeout, Message: "the meeting has ended, but is not wholly reset, so repeat this: " + cause.Message}
}

func (s *Service) hideRecordings(r *http.Request, change moderation.Request) any {
	all, err := s.Recordings.List(r.Context(), change.Meeting)
	if err != nil {
		return unavailable(err)
	}
	for _, info := range all.Recordings {
		if s.Moderation.AudienceOf(info) == recording.Hosts {
			continue
		}
		if reply, done := s.ruleOnRecording(r.Context(), "hide a recording", step(change, change.Meeting, &protocol.Message{Type: moderation.HideRecording, Participant: info.ID})); !done {
			return reply
		}
	}
	return nil
}

// reopen saves an event that counts as held once more, with no start if that has passed.
func (s *Service) reopen(change moderation.Request) any {
	reading, _ := s.Moderation.Read(change.Meeting, &protocol.Message{Type: protocol.SetEvent}) // its name has been checked
	is := s.Moderation.Overview(change.Meeting)
	if !is.Over {
		return nil
	}
	event := *is.Event
	event.Starts = time.Time{}
	again := step(change, change.Meeting, &protocol.Message{Type: protocol.SetEvent, Event: &event})
	again.Seen, again.IfSeen = reading.Version, true
	reply, _ := s.rule("set the event", again)
	return reply
}
