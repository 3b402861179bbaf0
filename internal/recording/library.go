package recording

import (
	"context"
	"errors"
	"time"
)

// Why a Library gives nothing. Any other error may pass if the call is repeated.
var (
	ErrNotFound = errors.New("there is no such recording, or it has been deleted")
	ErrChanged  = errors.New("that piece has been replaced: get the index again")
)

// Library is the cluster's recordings, as any relay reads them. What it fetches from other relays waits behind live media.
// Any goroutine may call it.
type Library interface {
	// List gives a meeting's recordings, oldest first.
	List(ctx context.Context, meeting string) ([]Info, error)
	// Index is cheap enough to call every second. Callers share it, and must not change it. It grows while the recording is
	// live. A repair can rename a piece, and the end of a cut can insert some, which moves the Start of the rest.
	Index(ctx context.Context, meeting, id string) (*Index, error)
	// Piece gives bytes for Parse. They have one picture at a time, whose stream changes only at a keyframe, and every voice.
	// Each picture can be decoded from the piece's KeyPiece on.
	Piece(ctx context.Context, meeting, id, name string) ([]byte, error)
}

// Listing is an Info as the API and the webhook give it.
type Listing struct {
	ID       string    `json:"id"`
	State    State     `json:"state"`
	Started  time.Time `json:"started"`
	Seconds  float64   `json:"duration_s"`
	Bytes    int64     `json:"bytes"`
	Region   string    `json:"region"`
	Holders  []string  `json:"holders,omitempty"`
	InBucket bool      `json:"in_bucket"`
}

// Listing puts the Info in those terms.
func (i *Info) Listing() Listing {
	return Listing{i.ID, i.State, i.Started, i.Duration.Round(time.Millisecond).Seconds(), i.Bytes, i.Region, i.Holders, i.InBucket}
}
