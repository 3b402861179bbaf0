// Package replay serves recordings to the meeting page, from a cache that each region shares.
//
// Each request has a token of the meeting, as "Authorization: Bearer". Any relay gives the same answers, so a player that
// loses its relay asks the next for the same thing.
//
//	GET /v1/recordings                 those that the token opens, how many more are unreached, whether one is starting, and a relay of each region
//	GET /v1/recordings/ID              its pieces, captions and chapters
//	GET /v1/recordings/ID/PLACE?tag=T  a piece as a segment, or 409 if the piece at that place now has another tag
//	PUT, DELETE /v1/recordings/ID/published?version=V   a host publishes it, or hides it; 409 if the list has another version by now
//
// A segment is the length of its header in four bytes, the header in JSON, a WebM head, a WebM cluster with the mixed
// voices, and the frames. The page plays the sound through Media Source, and decodes the frames with WebCodecs.
package replay

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"trunkline/internal/recording"
)

const (
	// Path is where a relay serves them.
	Path = "/v1/recordings"
	// unsettled is how many of a live recording's newest pieces are held back, since its copies are still being compared.
	unsettled = 2
	// seekSlack covers a browser's rounding of its position.
	seekSlack = 20 * time.Millisecond
	// Mixed sound is small, and costs far more to make than to keep. All of an interpreter's is mixed, at 29 MB an hour.
	soundLife, soundBudget = time.Hour, 192 << 20
)

// Viewer is the holder of a genuine token.
type Viewer struct {
	Meeting string
	// Title and Language are its event's.
	Title, Language string
	// May reports whether the token opens a recording of the meeting.
	May func(recording.Info) bool
	// Cuts gives a recording's, as they are now.
	Cuts func(id string) recording.Windows
	// Assure fails unless the relay has every decision that May and Cuts go by.
	Assure func(context.Context) error
	// Watched is told of each segment that is sent.
	Watched func(recording.Info)
	// Host is nil unless the token is a host's.
	Host Host
}

// Host decides who may watch the recordings that their token opens.
type Host interface {
	AudienceOf(recording.Info) (_ recording.Audience, version uint64)
	// Publish names the relays that have yet to hear. It fails with ErrOutdated if a version is given, and is no longer the recording's.
	Publish(id string, published bool, version *uint64) (unreached []string, err error)
}

// ErrOutdated keeps a request that the network has held up from undoing a later one.
var ErrOutdated = errors.New("this has changed since it was listed, so nothing was done")

// BarredError says that no relay would take a token.
type BarredError struct{ Why error }

func (e BarredError) Error() string { return e.Why.Error() }

// Config is what a Server needs of its relay.
type Config struct {
	Region *Region
	Admit  func(ctx context.Context, token string) (Viewer, error)
	// Relays gives the URL of one relay in each region.
	Relays func() []string
}

// Server answers players.
type Server struct {
	config   Config
	contents memo[[]byte]
	sounds   memo[[]byte]
	// mixing leaves all cores but one to live media.
	mixing *semaphore.Weighted
}

// Register adds a Server under Path.
func Register(mux *http.ServeMux, config Config) {
	s := &Server{
		config: config, mixing: semaphore.NewWeighted(1), contents: memo[[]byte]{life: listLife / 2},
		sounds: memo[[]byte]{life: soundLife, budget: soundBudget, size: func(sound []byte) int { return len(sound) }},
	}
	for pattern, handle := range map[string]func(http.ResponseWriter, *http.Request, Viewer) error{
		"GET " + Path: s.list, "GET " + Path + "/{id}": s.describe, "GET " + Path + "/{id}/{place}": s.segment,
		"PUT " + Path + "/{id}/published": s.publish, "DELETE " + Path + "/{id}/published": s.publish,
	} {
		mux.HandleFunc(pattern, s.guard(handle))
	}
	for _, path := range []string{Path, Path + "/"} {
		mux.HandleFunc("OPTIONS "+path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Header().Set("Access-Control-Allow-Headers", "Authorization")
			w.Header().Set("Access-Control-Allow-Methods", "PUT, DELETE")
			w.WriteHeader(http.StatusNoContent)
		})
	}
}

func (s *Server) guard(handle func(http.ResponseWriter, *http.Request, Viewer) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for name, value := range map[string]string{
			"Access-Control-Allow-Origin": "*", "Cache-Control": "no-store", "X-Content-Type-Options": "nosniff", "Content-Type": "application/json",
		} {
			w.Header().Set(name, value)
		}
		_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		viewer, err := s.config.Admit(r.Context(), token)
		if err == nil && (r.Method == http.MethodGet || r.Method == http.MethodHead) && r.URL.Path != Path {
			err = viewer.Assure(r.Context())
		}
		if err == nil {
			err = handle(w, r, viewer)
		}
		switch _, barred := errors.AsType[BarredError](err); {
		case err == nil:
		case barred:
			http.Error(w, err.Error(), http.StatusForbidden)
		case errors.Is(err, recording.ErrNotFound):
			http.Error(w, err.Error(), http.StatusGone) // an older relay says 404
		case errors.Is(err, recording.ErrChanged), errors.Is(err, ErrOutdated):
			http.Error(w, err.Error(), http.StatusConflict)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// summary and the rest have their times in seconds.
type summary struct {
	ID          string          `json:"id"`
	Started     time.Time       `json:"started"`
	Duration    float64         `json:"duration"`
	Live        bool            `json:"live"`
	Missing     []recording.Gap `json:"missing,omitempty"`
	Interrupted []recording.Gap `json:"interrupted,omitempty"`
	// Audience and its Version are in a host's list.
	Audience recording.Audience `json:"audience,omitempty"`
	Version  uint64             `json:"version,omitempty"`
}

func summarize(info recording.Info) summary {
	if info.State == recording.Finishing { // the player takes it for one that still grows
		info.Missing = nil
	}
	return summary{info.ID, info.Started, info.Duration.Seconds(), !info.State.Over(), info.Missing.Gaps(), info.Interrupted.Gaps(), "", 0}
}

func (s *Server) list(w http.ResponseWriter, r *http.Request, viewer Viewer) error {
	all, err := s.config.Region.List(r.Context(), viewer.Meeting)
	if err == nil && len(all.Recordings) > 0 { // or there is nothing to withhold, and a lobby need not wait for the voters
		err = viewer.Assure(r.Context())
	}
	if err != nil {
		return err
	}
	open, unreached, starting := []summary{}, 0, false
	for _, info := range all.Recordings {
		if viewer.May(info) && viewer.Cuts(info.ID) != nil && info.State != recording.Unreached {
			index, err := s.index(r.Context(), viewer, info.ID)
			if errors.Is(err, recording.ErrNotFound) {
				continue
			} else if err != nil {
				return err
			}
			info = index.Info
		}
		switch {
		case !viewer.May(info):
		case info.State == recording.Unreached:
			unreached++
		case info.Duration > 0 || info.CutOut > 0 && viewer.Host != nil:
			told := summarize(info)
			if viewer.Host != nil {
				told.Audience, told.Version = viewer.Host.AudienceOf(info)
			}
			open = append(open, told)
		case !info.State.Over():
			starting = true
		}
	}
	if len(open) == 0 && (unreached > 0 || slices.Contains(all.Unheard, recording.TheBucket)) {
		return errors.New("this meeting's recordings are out of reach")
	}
	reply := map[string]any{"title": viewer.Title, "language": viewer.Language, "recordings": open, "unreached": unreached, "starting": starting, "relays": s.config.Relays()}
	_ = json.NewEncoder(w).Encode(reply) // fails only when the reader has gone
	return nil
}

func (s *Server) index(ctx context.Context, viewer Viewer, id string) (*recording.Index, error) {
	index, err := s.config.Region.indexWith(ctx, viewer.Meeting, id, viewer.Cuts(id))
	if err == nil {
		err = viewer.check(ctx, index)
	}
	return index, err
}

// check comes after each wait, during which the recording may have been cut or hidden.
func (v *Viewer) check(ctx context.Context, index *recording.Index) error {
	switch err := v.Assure(ctx); {
	case err != nil:
		return err
	case !v.May(index.Info):
		return recording.ErrNotFound
	case !slices.Equal(index.Cuts, v.Cuts(index.ID)):
		return recording.ErrChanged
	}
	return nil
}

// publish goes by the list, so that a recording which is out of reach can be hidden.
func (s *Server) publish(w http.ResponseWriter, r *http.Request, viewer Viewer) error {
	if viewer.Host == nil {
		return BarredError{errors.New("only a host may publish or hide a recording")}
	}
	all, err := s.config.Region.List(r.Context(), viewer.Meeting)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(all.Recordings, func(info recording.Info) bool { return info.ID == r.PathValue("id") && viewer.May(info) }) {
		return recording.ErrNotFound
	}
	var version *uint64
	if query := r.URL.Query(); query.Has("version") {
		named, err := strconv.ParseUint(query.Get("version"), 10, 64)
		if err != nil {
			return ErrOutdated
		}
		version = &named
	}
	unreached, err := viewer.Host.Publish(r.PathValue("id"), r.Method == http.MethodPut, version)
	if err == nil {
		_ = json.NewEncoder(w).Encode(map[string]any{"unreached": append([]string{}, unreached...)}) // fails only when the reader has gone
	}
	return err
}

// contents is what a player is told of an Index.
type contents struct {
	summary
	Span float64 `json:"span"`
	// Each piece has a tag, and its start needs the keyframe that is so many pieces back.
	Tags     []uint32 `json:"tags"`
	Back     []int    `json:"back"`
	Captions []note   `json:"captions"`
	Chapters []note   `json:"chapters"`
	// Languages are those in which a segment can be asked for.
	Languages []string `json:"languages,omitempty"`
	// Windows are the pieces' places on the recording's own clock, which a cut does not move.
	Windows   []int                `json:"windows"`
	Blackouts []recording.Blackout `json:"blackouts,omitempty"`
	// FacesBack is Back for the faces.
	FacesBack []int                  `json:"faces_back"`
	Scenes    []recording.TimedShots `json:"scenes"`
}

type note struct {
	At       float64 `json:"at"`
	Text     string  `json:"text"`
	Language string  `json:"language,omitempty"`
	// Seen is when a chapter's speaker has come on the stage, if that is later. A paused player goes there.
	Seen float64 `json:"seen,omitempty"`
}

func tagOf(piece recording.Piece) uint32 { return uint32(xxh3.HashString(piece.Name)) }

func contentsOf(index *recording.Index) contents {
	c := contents{summary: summarize(index.Info), Span: recording.PieceSpan.Seconds(), Tags: []uint32{}, Back: []int{}, Windows: []int{}, FacesBack: []int{}, Scenes: index.Scenes()}
	c.Missing, c.Interrupted = index.Placed(c.Missing), index.Placed(c.Interrupted)
	c.Blackouts, c.Languages = index.Blackouts, index.Languages
	pieces := index.Pieces
	if c.Live {
		pieces = pieces[:max(0, len(pieces)-unsettled)]
		c.Duration = c.Span * float64(len(pieces))
	}
	for i, piece := range pieces {
		c.Tags, c.Back = append(c.Tags, tagOf(piece)), append(c.Back, i-piece.KeyPiece)
		c.Windows, c.FacesBack = append(c.Windows, piece.Window()), append(c.FacesBack, i-piece.FacePiece)
	}
	notes := func(all []recording.Note) []note {
		told := []note{}
		for _, n := range all {
			if at := n.At.Round(time.Millisecond).Seconds(); at < c.Duration {
				told = append(told, note{At: at, Text: n.Text, Language: n.Language})
				if n.Unseen > 0 {
					told[len(told)-1].Seen = (n.At + n.Unseen + seekSlack).Seconds()
				}
			}
		}
		return told
	}
	c.Captions, c.Chapters = notes(index.Captions), notes(index.Chapters)
	return c
}

func (s *Server) describe(w http.ResponseWriter, r *http.Request, viewer Viewer) error {
	index, err := s.index(r.Context(), viewer, r.PathValue("id"))
	if err != nil {
		return err
	}
	packed, err := s.contents.get(r.Context(), s.config.Region.life, keyOf(index.Meeting, index.ID, fmt.Sprintf("%p", index)), func(context.Context) ([]byte, error) {
		var out bytes.Buffer
		packer := gzip.NewWriter(&out)
		err := errors.Join(json.NewEncoder(packer).Encode(contentsOf(index)), packer.Close())
		return out.Bytes(), err
	})
	if err == nil {
		w.Header().Set("Content-Encoding", "gzip")
		_, _ = w.Write(packed) // fails only when the reader has gone
	}
	return err
}
