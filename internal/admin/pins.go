package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

func (s *Service) pin(r *http.Request, change moderation.Request) any {
	source, err := strconv.ParseUint(r.PathValue("source"), 10, 32)
	if err != nil || source == 0 {
		return &Problem{code: http.StatusBadRequest, Message: "the source is the id of a camera or a screen, as GET /meetings/{meeting} lists it"}
	}
	return s.setPin(r, change, protocol.SourceID(source))
}

func (s *Service) unpin(r *http.Request, change moderation.Request) any {
	return s.setPin(r, change, 0)
}

// setPin asks every relay, since only a source's home is sure to know it.
func (s *Service) setPin(r *http.Request, change moderation.Request, source protocol.SourceID) any {
	answers, coverage := s.askAll(r.Context(), question{About: aboutMeetings, Meeting: change.Meeting})
	serving := slices.DeleteFunc(answers, func(a *answer) bool { return len(a.Presences) == 0 || a.Presences[0].Clients == 0 })
	var sources []inspect.Source
	for _, a := range serving {
		sources = append(sources, a.Presences[0].Sources...)
	}
	if !choose(&change, source, sources) {
		return notFound(fmt.Sprintf("the meeting has no camera or screen with source %d", source), coverage.Unreached)
	}
	if len(serving) == 0 {
		if reading, _, problem := s.readDecided(r, protocol.PinFloor); problem == nil && !reading.Stands {
			return notFound("nobody is in this meeting", coverage.Unreached)
		}
	}
	reply, _ := s.rule("set the pin", change)
	return reply
}

// choose makes a change a pin of a source, or with zero an unpin. It reports whether the source is a live camera or screen.
func choose(change *moderation.Request, id protocol.SourceID, sources []inspect.Source) bool {
	change.Message = &protocol.Message{Type: protocol.UnpinFloor}
	for _, source := range sources {
		if source.ID == id && source.Kind != protocol.Microphone && !source.Lost {
			change.Type, change.Pin = protocol.PinFloor, media.PinOf(id, source.Kind, source.Participant, source.Since)
			return true
		}
	}
	return id == 0
}
