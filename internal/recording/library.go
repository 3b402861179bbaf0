package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Why a Library gives nothing. Any other error may pass if the call is repeated.
var (
	ErrNotFound = errors.New("there is no such recording, or it has been deleted")
	ErrChanged  = errors.New("that piece has been replaced: get the index again")
)

// ErrWithheld says that the bucket may know of cuts or a hiding that the ledger has lost.
var ErrWithheld = errors.New("the bucket's record of what is cut or hidden is not in force yet")

// Catalogue lists a meeting's recordings, oldest first.
type Catalogue struct {
	Recordings []Info
	// Unheard names the relays that have not answered, and TheBucket if that has not. They may have more.
	Unheard []string
}

// TheBucket is no relay's name.
const TheBucket = "the bucket"

// Library is the cluster's recordings, as any relay reads them. What it fetches from other relays waits behind live media.
// Any goroutine may call it.
type Library interface {
	// List includes the recordings of which no copy is in reach.
	List(ctx context.Context, meeting string) (Catalogue, error)
	// Index is cheap enough to call every second. Callers share it, and must not change it. It grows while the recording is
	// live. A repair can rename a piece, and the end of a cut can insert some, which moves the Start of the rest.
	Index(ctx context.Context, meeting, id string) (*Index, error)
	// Piece gives bytes for Parse, and nothing that has been cut. They have one picture at a time, whose stream changes only at a keyframe, and every voice.
	// Each picture can be decoded from the piece's KeyPiece on.
	Piece(ctx context.Context, meeting, id, name string) ([]byte, error)
}

// Listing is an Info as the API and the webhook give it.
type Listing struct {
	ID          string    `json:"id"`
	State       State     `json:"state"`
	Started     time.Time `json:"started"`
	Seconds     float64   `json:"duration_s"`
	Bytes       int64     `json:"bytes"`
	Region      string    `json:"region"`
	Holders     []string  `json:"holders,omitempty"`
	InBucket    bool      `json:"in_bucket"`
	Missing     []Gap     `json:"missing,omitempty"`
	Interrupted []Gap     `json:"interrupted,omitempty"`
	Unheard     []Unheard `json:"unheard,omitempty"`
	// Audience and Cuts are left out for the webhook.
	Audience Audience `json:"audience,omitempty"`
	Cuts     []Gap    `json:"cuts,omitempty"`
}

// Gap is a stretch that is missing, in seconds since the recording began. With no To, it goes on to the end.
type Gap struct {
	From float64 `json:"from_s"`
	To   float64 `json:"to_s,omitempty"`
	// At is its place in what is played, which skips such stretches, and those with no source. Only an Index can tell.
	At float64 `json:"at_s,omitempty"`
}

func (g Gap) String() string {
	from := time.Duration(g.From) * time.Second
	if g.To == 0 {
		return fmt.Sprintf("%v to the end", from)
	}
	return fmt.Sprintf("%v to %v", from, time.Duration(g.To)*time.Second)
}

// Gaps puts the set in those terms.
func (w Windows) Gaps() (gaps []Gap) {
	for _, r := range w {
		gaps = append(gaps, Gap{From: StartOf(r[0]).Seconds(), To: StartOf(r[1] % endless).Seconds()})
	}
	return gaps
}

// Placed gives some gaps their At.
func (x *Index) Placed(gaps []Gap) (placed []Gap) {
	for i, windows := range WindowsOf(gaps) {
		gap := gaps[i]
		gap.At = x.Duration.Round(time.Millisecond).Seconds()
		if next := slices.IndexFunc(x.Pieces, func(p Piece) bool { return windowOfName(p.Name) >= windows[0] }); next >= 0 {
			gap.At = x.Pieces[next].Start.Seconds()
		}
		placed = append(placed, gap)
	}
	return placed
}

// Listing is the Info's, with its gaps Placed.
func (x *Index) Listing() Listing {
	l := x.Info.Listing()
	l.Missing, l.Interrupted = x.Placed(l.Missing), x.Placed(l.Interrupted)
	return l
}

// WindowsOf undoes Gaps.
func WindowsOf(gaps []Gap) (w Windows) {
	for _, g := range gaps {
		w = append(w, [2]int{int(g.From / PieceSpan.Seconds()), cmp.Or(int(g.To/PieceSpan.Seconds()), endless)})
	}
	return w
}

// Lack says in words what is Missing.
func (l *Listing) Lack() string {
	return fmt.Sprintf("the recording %s lacks %s", l.ID, inWords(l.Missing))
}

// Interruption says in words when it was Interrupted.
func (l *Listing) Interruption() string {
	return fmt.Sprintf("the recording %s was interrupted: no relay recorded %s", l.ID, inWords(l.Interrupted))
}

// Doubt says in words what is Unheard.
func (l *Listing) Doubt() string {
	var words []string
	for _, stretch := range l.Unheard {
		words = append(words, fmt.Sprintf("%s from %v", strings.Join(stretch.Relays, ", "), stretch.Gap))
	}
	return fmt.Sprintf("the recording %s lacks whatever was said only at %s", l.ID, strings.Join(words, ", and at "))
}

func inWords(gaps []Gap) string {
	var words []string
	for _, gap := range gaps {
		words = append(words, gap.String())
	}
	return strings.Join(words, ", and ")
}

// Listing puts the Info in those terms.
func (i *Info) Listing() Listing {
	return Listing{
		ID: i.ID, State: i.State, Started: i.Started, Seconds: i.Duration.Round(time.Millisecond).Seconds(), Bytes: i.Bytes, Region: i.Region,
		Holders: i.Holders, InBucket: i.InBucket, Missing: i.Missing.Gaps(), Interrupted: i.Interrupted.Gaps(), Unheard: i.Unheard, Cuts: i.Cuts.Gaps(),
	}
}
