package recording

import (
	"encoding/base64"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/protocol"
)

// State is how far a recording has got.
type State string

// The states.
const (
	Live       State = "live"
	Finishing  State = "finishing" // it has stopped, and its copies are being made into one
	Ready      State = "ready"
	Incomplete State = "incomplete" // it has stopped, and no copy in reach has what is Missing
	Unreached  State = "unreached"  // no copy is in reach, and some relay or the bucket has not answered
)

// Over reports whether a recording has stopped, and no copy in reach has anything to add.
func (s State) Over() bool { return s == Ready || s == Incomplete }

// Info describes a recording.
type Info struct {
	ID      string `json:"id"`
	Meeting string `json:"meeting"`
	// Generation was the meeting's when it began. A token that was void then does not open it.
	Generation uint64 `json:"generation"`
	// Private says that it is for everybody only once it is published. An earlier release's was from the start.
	Private bool `json:"private,omitempty"`
	// Region is the one whose audience's stage is kept, where regions saw different ones.
	Region  string    `json:"region"`
	Started time.Time `json:"started"`
	State   State     `json:"state"`
	// Duration is how long it plays.
	Duration time.Duration `json:"duration_ns"`
	Bytes    int64         `json:"bytes"`
	// Holders names the relays in reach that record it, or whose copies lack nothing that another has, the best first.
	Holders  []string `json:"-"`
	InBucket bool     `json:"-"`
	// Missing has the windows that cannot be played, and may not have been silent.
	Missing Windows `json:"-"`
	// Interrupted has those in which no relay recorded, or not to their end.
	Interrupted Windows   `json:"-"`
	Unheard     []Unheard `json:"-"`
	// Cuts has the windows that its organiser has cut out, and CutOut is by how much that has shortened Duration. Only an Index has them.
	Cuts   Windows       `json:"-"`
	CutOut time.Duration `json:"-"`
	// Resumed is for the webhook: the version of its last start, unless that was its first.
	Resumed uint64 `json:"-"`
}

// Index is what a player needs to play and seek. Its times count from zero, and leave out the windows that have no piece.
type Index struct {
	Info
	Pieces   []Piece
	Captions []Note
	Chapters []Note
	// Languages are those of its interpreters, in the order of their tags.
	Languages []string
	// Framings are none if the stage is all, throughout.
	Framings []Framing
	// Blackouts follow cuts.
	Blackouts []Blackout
}

// Piece is an entry of an Index.
type Piece struct {
	// Name never means other bytes. It has only letters, digits, '-', '_' and '.'.
	Name            string
	Start, Duration time.Duration
	// Bytes is its size at most.
	Bytes int
	// KeyPiece is the place in Pieces of the last keyframe before Start, or its own place if there is none or a panel needs none.
	KeyPiece int
	// FacePiece is the same for the earliest of the faces' last keyframes.
	FacePiece int
}

// Note is a caption, or the name of whoever takes the floor.
type Note struct {
	At             time.Duration
	Text, Language string
	// Unseen is for how long after a chapter's start the stage still has the last speaker.
	Unseen time.Duration
}

// Index leaves out what lies after end, on the recording's clock, and deleted captions. Of the Info it sets Duration and Bytes.
func (m Manifest) Index(end time.Duration, ledger Ledger) *Index {
	return m.IndexWithout(nil, end, ledger)
}

// IndexWithout leaves out some passages too, and also sets Cuts and CutOut.
func (m Manifest) IndexWithout(cuts Windows, end time.Duration, ledger Ledger) *Index {
	index, muted, lastKey := &Index{Info: Info{Cuts: cuts}}, m.withheld(ledger), -1
	retracted := m.retractions(ledger.Retracted)
	stage, faces := m.cut(muted), m.cutFaces(muted)
	edits, keyed := m.edits(stage, faces, muted, retracted)
	if cuts != nil {
		m.cutOut(cuts, edits, keyed)
	}
	framer := newFramer(m.directions(), stage, faces, muted)
	var cutBefore time.Duration
	var unheard Index // has the chapters of a passage, whose last speaker goes on after it
	for i, s := range m {
		edit := &edits[i]
		edit.Window, edit.Hash, edit.end = s.Window, s.Hash, min(end-StartOf(s.Window), PieceSpan)
		if edit.end <= 0 || !s.played() {
			continue
		}
		piece := Piece{Name: edit.name(), Start: index.Duration, Duration: edit.end, Bytes: s.Bytes, KeyPiece: lastKey}
		if cuts.Has(s.Window) {
			unheard.addNotes(piece, s, stage, muted, retracted)
			framer.places[i], index.CutOut = len(index.Pieces), index.CutOut+edit.end
			continue
		}
		if panel := framer.frame(index, &piece, i, StartOf(s.Window)); panel || lastKey < 0 {
			piece.KeyPiece, lastKey = len(index.Pieces), -1
		}
		if keyed[i] {
			lastKey = len(index.Pieces)
		}
		index.addNotes(piece, s, stage, muted, retracted)
		if index.CutOut > cutBefore {
			index.addBlackout(piece, edit, stage, end)
		}
		cutBefore = index.CutOut
		if n, own := len(unheard.Chapters), len(index.Chapters); n > 0 {
			if name := unheard.Chapters[n-1].Text; own == 0 || index.Chapters[own-1].At < piece.Start && index.Chapters[own-1].Text != name {
				index.Chapters = append(index.Chapters, Note{At: piece.Start, Text: name})
			}
			unheard.Chapters = nil
		}
		index.Pieces, index.Duration, index.Bytes = append(index.Pieces, piece), index.Duration+edit.end, index.Bytes+int64(s.Bytes)
	}
	return index
}

// edits says which runs of each piece are played, and whether they have a keyframe.
func (m Manifest) edits(stage []*gop, faces map[protocol.SourceID][]*gop, muted Mutes, retracted func(*Run) bool) (edits []Edit, keyed []bool) {
	edits, keyed = make([]Edit, len(m)), make([]bool, len(m))
	show := func(g *gop) {
		for _, p := range g.parts {
			if s := &m[p.piece]; p.from < g.until {
				edits[p.piece].shown = append(edits[p.piece].shown, shownRun{p.run, min(g.until-StartOf(s.Window), muted.limit(s.Window, &s.Runs[p.run]))})
			}
		}
	}
	for i, g := range stage {
		if place, at, is := m.takenDown(stage[i:], muted); is {
			edits[place].shown, keyed[place] = append(edits[place].shown, shownRun{addedBlank, at}), true
		}
		keyed[g.parts[0].piece] = keyed[g.parts[0].piece] || g.from < g.until
		show(g)
	}
	for _, source := range slices.Sorted(maps.Keys(faces)) {
		for _, g := range faces[source] {
			show(g)
		}
	}
	for i, s := range m {
		for j, r := range s.Runs {
			switch from, limit := muted.resumption(s.Window, &r), muted.limit(s.Window, &r); {
			case r.Track.IsSound() && from > 0:
				edits[i].shown = append(edits[i].shown, shownRun{j, limit}, shownRun{j, from})
			case r.Track.IsSound() && limit < PieceSpan:
				edits[i].shown = append(edits[i].shown, shownRun{j, limit})
			case retracted(&r):
				edits[i].shown = append(edits[i].shown, shownRun{run: j})
			}
		}
	}
	return edits, keyed
}

func (x *Index) addNotes(piece Piece, s Summary, stage []*gop, muted Mutes, retracted func(*Run) bool) {
	for _, r := range s.Runs {
		note := Note{At: piece.Start + r.From, Text: r.Text, Language: r.Language}
		switch {
		case r.From >= min(piece.Duration, muted.limit(s.Window, &r)) || retracted(&r):
		case r.Track.quotes() && x.Cuts.Quoted().Has(s.Window):
		case r.Track == Interpretation:
			if i, known := slices.BinarySearch(x.Languages, r.Language); !known {
				x.Languages = slices.Insert(x.Languages, i, r.Language)
			}
		case r.Track == Caption:
			x.Captions = append(x.Captions, note)
		case r.Track == Chapter && (len(x.Chapters) == 0 || x.Chapters[len(x.Chapters)-1].Text != r.Text):
			note.Unseen = waitFor(r.Source, stage, StartOf(s.Window)+r.From)
			x.Chapters = append(x.Chapters, note)
		}
	}
}

// waitFor is how soon after a time a source comes on the stage. It is zero unless that is within a piece's span.
func waitFor(source protocol.SourceID, stage []*gop, at time.Duration) time.Duration {
	if g := shownAt(stage, at); g == nil || g.Source != source {
		for _, g := range stage[begunBy(stage, at):begunBy(stage, at+PieceSpan)] {
			if g.Source == source {
				return g.from - at
			}
		}
	}
	return 0
}

// Edit is what the Name of a Piece says: which stored piece it is made from, and how much of that is played.
type Edit struct {
	Window int
	Hash   uint64
	end    time.Duration
	shown  []shownRun
}

// shownRun is how much of a run is played. With none, a voice's is played whole, and a picture's not at all.
// A second one for the same run says from when.
type shownRun struct {
	run   int
	until time.Duration
}

// These stand in place of a run.
const (
	addedBlank = math.MaxInt32  // puts a blank at that time
	bridged    = addedBlank - 1 // says that the piece lacks pictures which follow from a cut
)

func (e *Edit) name() string {
	w := pack.Writer{}.Uint64(e.Hash).Uint(uint64(e.end.Microseconds()))
	for _, s := range e.shown {
		w = w.Uint(uint64(s.run)).Uint(uint64(s.until.Microseconds()))
	}
	return strconv.Itoa(e.Window) + "." + base64.RawURLEncoding.EncodeToString(w)
}

func windowOfName(name string) int {
	number, _, _ := strings.Cut(name, ".")
	window, _ := strconv.Atoi(number) // a relay has made it
	return window
}

// ParseName fails with ErrNotFound.
func ParseName(name string) (Edit, error) {
	number, rest, _ := strings.Cut(name, ".")
	window, badNumber := strconv.ParseUint(number, 10, 31)
	fields, badFields := base64.RawURLEncoding.DecodeString(rest)
	r := pack.NewReader(fields)
	e := Edit{Window: int(window), Hash: r.Uint64(), end: readTime(&r)}
	for r.OK() && r.More() {
		e.shown = append(e.shown, shownRun{int(r.UintUpTo(math.MaxInt32)), readTime(&r)})
	}
	if badNumber != nil || badFields != nil || !r.OK() {
		return Edit{}, ErrNotFound
	}
	return e, nil
}

// Apply makes the piece that is played from the stored one.
func (e *Edit) Apply(stored []byte) ([]byte, error) {
	samples, err := Parse(stored)
	if err != nil {
		return nil, err
	}
	summary, _ := Summarize(e.Window, stored) // it has been parsed
	if summary.Hash != e.Hash {
		return nil, ErrChanged
	}
	if slices.ContainsFunc(e.shown, func(s shownRun) bool { return s.run >= len(summary.Runs) && s.run < bridged }) {
		return nil, ErrNotFound
	}
	played := slices.DeleteFunc(samples, func(s Sample) bool {
		i := slices.IndexFunc(e.shown, func(shown shownRun) bool {
			if shown.run >= bridged {
				return false
			}
			r := &summary.Runs[shown.run]
			return r.Stream == s.Stream && r.First <= s.Seq && s.Seq <= r.Last
		})
		early := i >= 0 && i+1 < len(e.shown) && e.shown[i+1].run == e.shown[i].run && s.At < e.shown[i+1].until
		return early || s.isMedia() && s.Data == nil || s.At >= e.end || s.Track >= Sender && !s.Track.IsPicture() && !s.Track.IsSound() || i < 0 && s.Track.IsPicture() || i >= 0 && s.At >= e.shown[i].until
	})
	whole := len(played) == len(samples)
	for _, s := range e.shown {
		if s.run == addedBlank {
			blank := BlankAfter(Sample{Seq: 1})
			blank.At = s.until
			played, whole = append(played, blank), false
		}
	}
	if whole {
		return stored, nil
	}
	return Encode(played), nil
}
