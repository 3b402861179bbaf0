package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// Cuts are the passages that are left out of a recording, in seconds since it began.
type Cuts struct {
	Cuts []recording.Gap `json:"cuts"`
}

// Check implements what readBody needs. A body without the list must not undo every cut.
func (c *Cuts) Check() error {
	if c.Cuts == nil {
		return errNoCuts
	}
	_, err := recording.CutsOf(c.Cuts)
	return err
}

var errNoCuts = errors.New(`it needs "cuts", which is [] for none`)

func (s *Service) lacksRecording(r *http.Request) bool {
	meeting, id := r.PathValue("meeting"), r.PathValue("recording")
	return s.Recordings.NeverHad(r.Context(), meeting, id) || s.Moderation.Deleted(meeting, id)
}

func (s *Service) getCuts(r *http.Request) any {
	meeting, id := r.PathValue("meeting"), r.PathValue("recording")
	if err := s.Moderation.Sync(r.Context(), meeting); err != nil {
		return problemOf(err)
	} else if s.lacksRecording(r) {
		return problemOf(recording.ErrNotFound)
	} else if err := s.Recordings.Recall(r.Context(), meeting, id); errors.Is(err, recording.ErrWithheld) { // a bucket that is down stops no cut
		return problemOf(err)
	}
	reading, _ := s.Moderation.Read(meeting, &protocol.Message{Type: moderation.CutRecording, Participant: id}) // the id is valid
	return versioned{reading.Version, &Cuts{append([]recording.Gap{}, s.Moderation.Cuts(meeting, id).Gaps()...)}}
}

func (s *Service) putCuts(r *http.Request) any {
	var body Cuts
	if problem := readBody(r, "list of cuts", &body); problem != nil {
		return problem
	}
	return fresh(func(s *Service, r *http.Request, change moderation.Request) any {
		if s.lacksRecording(r) {
			return problemOf(recording.ErrNotFound)
		}
		change.Message = &protocol.Message{Type: moderation.CutRecording, Participant: r.PathValue("recording")}
		change.Cuts, _ = recording.CutsOf(body.Cuts) // it has been checked
		reply, _ := s.ruleOnRecording(r.Context(), "cut a recording", change)
		return reply
	})(s, r)
}

// ruleOnRecording is rule for what the bucket keeps too.
func (s *Service) ruleOnRecording(ctx context.Context, what string, change moderation.Request) (reply any, done bool) {
	o := s.decide(what, change)
	if o.Err == nil {
		o.Unreached = slices.Concat(o.Unreached, s.Recordings.Mirror(ctx, change.Meeting, change.Participant))
	}
	return replyTo(o), o.Err == nil
}

// assured reads a recording, and gives the result only if no cut or deletion has come since.
func assured[T any](ctx context.Context, s *Service, meeting, id string, read func() (T, error)) (none T, _ error) {
	for {
		if err := s.Moderation.Assure(ctx, meeting); err != nil {
			return none, err
		}
		cuts := s.Moderation.Cuts(meeting, id)
		result, err := read()
		if err == nil {
			err = s.Moderation.Assure(ctx, meeting)
		}
		switch {
		case err != nil:
			return none, err
		case s.Moderation.Deleted(meeting, id):
			return none, recording.ErrNotFound
		case slices.Equal(cuts, s.Moderation.Cuts(meeting, id)):
			return result, nil
		}
	}
}

// assureCaptions returns nil when the ledger has every cut that a generation's captions may quote.
func (s *Service) assureCaptions(ctx context.Context, meeting string, generation uint64) error {
	if err := s.Recordings.RecallCuts(ctx, meeting, generation); err != nil {
		return err
	}
	return s.Moderation.Assure(ctx, meeting)
}

func (s *Service) indexOf(ctx context.Context, meeting, id string) (*recording.Index, error) {
	return assured(ctx, s, meeting, id, func() (*recording.Index, error) { return s.Recordings.Index(ctx, meeting, id) })
}

func (s *Service) pieceOf(ctx context.Context, meeting, id, name string) ([]byte, error) {
	return assured(ctx, s, meeting, id, func() ([]byte, error) { return s.Recordings.Piece(ctx, meeting, id, name) })
}
