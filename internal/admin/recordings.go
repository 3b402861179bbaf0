package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// Archive is the cluster's recordings.
type Archive interface {
	recording.Library
	// NeverHad reports whether the ledger, every relay and the bucket say that a meeting has had no such recording.
	NeverHad(ctx context.Context, meeting, id string) bool
	// Purge removes a deleted recording from the bucket.
	Purge(ctx context.Context, meeting, id string) error
	// Recall has the ledger take the cuts and the hiding that only the bucket has. Mirror gives the bucket the ledger's.
	Recall(ctx context.Context, meeting, id string) error
	Mirror(ctx context.Context, meeting, id string) (unreached []string)
	// RecallCuts has the ledger take those that a restore may have taken from a generation's captions.
	RecallCuts(ctx context.Context, meeting string, generation uint64) error
}

// Recorded says whether a meeting is being recorded.
type Recorded struct {
	Recording bool   `json:"recording"`
	ID        string `json:"id,omitempty"`
}

// Recordings lists a meeting's, oldest first.
type Recordings struct {
	Recordings []recording.Listing `json:"recordings"`
	// Unreached are the relays that have not answered, and "the bucket" if that has not.
	Unreached []string `json:"unreached,omitempty"`
}

// Contents is a recording's index. Times are in seconds.
type Contents struct {
	recording.Listing
	Pieces    []Piece                `json:"pieces"`
	Captions  []Note                 `json:"captions"`
	Chapters  []Note                 `json:"chapters"`
	Scenes    []recording.TimedShots `json:"scenes"`
	Blackouts []recording.Blackout   `json:"blackouts,omitempty"`
	Languages []string               `json:"languages,omitempty"`
}

// Piece is a recording.Piece.
type Piece struct {
	Name      string  `json:"name"`
	Start     float64 `json:"start_s"`
	Recorded  float64 `json:"recorded_s"`
	Duration  float64 `json:"duration_s"`
	KeyPiece  int     `json:"key_piece"`
	FacePiece int     `json:"face_piece"`
}

// Note is a recording.Note.
type Note struct {
	At       float64 `json:"at_s"`
	Text     string  `json:"text"`
	Language string  `json:"language,omitempty"`
}

// octets is a reply that is not JSON.
type octets []byte

func problemOf(err error) *Problem {
	code := http.StatusServiceUnavailable
	if errors.Is(err, recording.ErrNotFound) {
		code = http.StatusNotFound
	} else if errors.Is(err, recording.ErrChanged) {
		code = http.StatusConflict
	}
	return &Problem{code: code, Message: err.Error()}
}

func (s *Service) getRecorded(r *http.Request) any {
	if err := s.Moderation.Sync(r.Context(), r.PathValue("meeting")); err != nil {
		return problemOf(err)
	}
	ruled := s.Moderation.Recording(r.PathValue("meeting"))
	return versioned{ruled.Version, &Recorded{ruled.ID != "", ruled.ID}}
}

func (s *Service) listingOf(info recording.Info) recording.Listing {
	listing := info.Listing()
	listing.Audience, listing.Cuts = s.Moderation.AudienceOf(info), s.Moderation.Cuts(info.Meeting, info.ID).Gaps()
	return listing
}

// hearOfDeletions fails out of touch. Recordings are read there too, as far as the relay knows.
func (s *Service) hearOfDeletions(r *http.Request) error {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	return s.Moderation.Sync(ctx, r.PathValue("meeting"))
}

func (s *Service) getRecordings(r *http.Request) any {
	behind := s.hearOfDeletions(r)
	all, err := s.Recordings.List(r.Context(), r.PathValue("meeting"))
	if len(all.Unheard) == 0 {
		err = cmp.Or(err, behind)
	}
	if err != nil {
		return problemOf(err)
	}
	list := &Recordings{Recordings: []recording.Listing{}, Unreached: all.Unheard}
	for _, info := range all.Recordings {
		if s.Moderation.Cuts(info.Meeting, info.ID) != nil && info.State != recording.Unreached {
			if index, err := s.Recordings.Index(r.Context(), info.Meeting, info.ID); err == nil { // or it is listed at its full length
				info.Duration, info.CutOut = index.Duration, index.CutOut
			}
		}
		list.Recordings = append(list.Recordings, s.listingOf(info))
	}
	return list
}

func (s *Service) getContents(r *http.Request) any {
	meeting, id, behind := r.PathValue("meeting"), r.PathValue("recording"), s.hearOfDeletions(r)
	index, err := s.indexOf(r.Context(), meeting, id)
	if errors.Is(err, recording.ErrNotFound) && !s.Moderation.Deleted(meeting, id) { // it may have been started just now
		err = cmp.Or(behind, err)
	}
	if err != nil {
		return problemOf(err)
	}
	contents := &Contents{s.listingOf(index.Info), []Piece{}, notesOf(index.Captions), notesOf(index.Chapters), index.Scenes(), index.Blackouts, index.Languages}
	contents.Cuts = index.Placed(index.Cuts.Gaps())
	contents.Missing, contents.Interrupted = index.Placed(contents.Missing), index.Placed(contents.Interrupted)
	for _, p := range index.Pieces {
		contents.Pieces = append(contents.Pieces, Piece{p.Name, p.Start.Seconds(), recording.StartOf(p.Window()).Seconds(), p.Duration.Seconds(), p.KeyPiece, p.FacePiece})
	}
	return contents
}

func notesOf(notes []recording.Note) []Note {
	told := []Note{}
	for _, note := range notes {
		told = append(told, Note{note.At.Seconds(), note.Text, note.Language})
	}
	return told
}

func (s *Service) getPiece(r *http.Request) any {
	piece, err := s.pieceOf(r.Context(), r.PathValue("meeting"), r.PathValue("recording"), r.PathValue("piece"))
	if err != nil {
		return problemOf(err)
	}
	return octets(piece)
}

// deleteRecording refuses only a recording that is known not to exist, as under a mistyped name.
func (s *Service) deleteRecording(r *http.Request, change moderation.Request) any {
	id := r.PathValue("recording")
	if s.Recordings.NeverHad(r.Context(), change.Meeting, id) {
		return problemOf(recording.ErrNotFound)
	}
	change.Message = &protocol.Message{Type: moderation.DeleteRecording, Participant: id}
	reply, applied := s.rule("delete a recording", change)
	if !applied {
		return reply
	}
	if err := s.Recordings.Purge(r.Context(), change.Meeting, id); err != nil {
		return &Problem{code: http.StatusServiceUnavailable, Applied: true, Message: "it is deleted, but the bucket still has it or lacks its tombstone, and is tried again: " + err.Error()}
	}
	return reply
}

// publication makes a handler that publishes a recording, or hides it.
func publication(what string, kind protocol.Type) func(*Service, *http.Request) any {
	return fresh(func(s *Service, r *http.Request, change moderation.Request) any {
		change.Message = &protocol.Message{Type: kind, Participant: r.PathValue("recording")}
		if s.Recordings.NeverHad(r.Context(), change.Meeting, change.Participant) || s.Moderation.Deleted(change.Meeting, change.Participant) {
			return problemOf(recording.ErrNotFound)
		}
		reply, _ := s.ruleOnRecording(r.Context(), what, change)
		return reply
	})
}
