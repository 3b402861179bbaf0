package recording

import (
	"math"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
)

// Run is samples of one stream in one piece, of which each follows the one before. Only the first can be a keyframe.
type Run struct {
	Stream
	// Previous and First are the first sample's Previous and Seq.
	Previous, First, Last media.Seq
	// From and To are the At of the first and the last.
	From, To time.Duration
	Key      bool
	Vantage  Vantage
}

// Summary says what a piece holds, in about a hundred bytes.
type Summary struct {
	Window int
	Hash   uint64
	Bytes  int
	Runs   []Run
}

// Summarize reads the first HeadSize bytes of a piece.
func Summarize(window int, head []byte) (Summary, error) {
	t, err := readTable(head)
	if err != nil {
		return Summary{}, err
	}
	var runs []Run
	open := map[Stream]int{}
	for _, s := range t.samples {
		if i, has := open[s.Stream]; has && runs[i].Last == s.Previous && !s.Key && runs[i].Vantage == s.Vantage {
			runs[i].Last, runs[i].To = s.Seq, s.At
			continue
		}
		open[s.Stream] = len(runs)
		runs = append(runs, Run{s.Stream, s.Previous, s.Seq, s.Seq, s.At, s.At, s.Key, s.Vantage})
	}
	return Summary{window, t.hash, t.end + t.dataSize, slices.Clone(runs)}, nil
}

// Manifest has the summaries of a copy's pieces, in order.
type Manifest []Summary

func (m Manifest) search(window int) (int, bool) {
	return slices.BinarySearchFunc(m, window, func(s Summary, window int) int { return s.Window - window })
}

// Find gives the summary of a window's piece.
func (m Manifest) Find(window int) (Summary, bool) {
	i, found := m.search(window)
	if !found {
		return Summary{}, false
	}
	return m[i], true
}

// Put adds a summary, or replaces its window's.
func (m *Manifest) Put(s Summary) {
	if i, found := m.search(s.Window); found {
		(*m)[i] = s
	} else {
		*m = slices.Insert(*m, i, s)
	}
}

// Remove forgets a window's piece.
func (m *Manifest) Remove(window int) {
	if i, found := m.search(window); found {
		*m = slices.Delete(*m, i, i+1)
	}
}

// Totals gives a digest of all pieces, and the Duration and Bytes of Index(end).
func (m Manifest) Totals(end time.Duration) (digest uint64, duration time.Duration, bytes int64) {
	for _, s := range m {
		digest += s.Hash * uint64(2*s.Window+1)
		if left := end - StartOf(s.Window); left > 0 && s.played() {
			duration, bytes = duration+min(left, PieceSpan), bytes+int64(s.Bytes)
		}
	}
	return digest, duration, bytes
}

// Append writes what ReadManifest reads.
func (m Manifest) Append(w pack.Writer) pack.Writer {
	w = w.Uint(uint64(len(m)))
	for _, s := range m {
		w = w.Uint(uint64(s.Window)).Uint64(s.Hash).Uint(uint64(s.Bytes)).Uint(uint64(len(s.Runs)))
		for _, r := range s.Runs {
			w = appendStream(w, r.Stream).Uint(uint64(r.Previous)).Uint(uint64(r.First)).Uint(uint64(r.Last)).
				Uint(uint64(r.From.Microseconds())).Uint(uint64(r.To.Microseconds())).Bool(r.Key).Byte(byte(r.Vantage))
		}
	}
	return w
}

// ReadManifest fails r unless it has a whole one.
func ReadManifest(r *pack.Reader) (m Manifest) {
	for range r.Count() {
		s := Summary{Window: int(r.UintUpTo(math.MaxInt32)), Hash: r.Uint64(), Bytes: int(r.UintUpTo(math.MaxInt32))}
		s.Runs = make([]Run, r.Count())
		for i := range s.Runs {
			s.Runs[i] = Run{readStream(r), readSeq(r), readSeq(r), readSeq(r), readTime(r), readTime(r), r.Bool(), Vantage(r.Byte())}
		}
		m.Put(s)
	}
	return m
}
