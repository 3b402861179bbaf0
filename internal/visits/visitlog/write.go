package visitlog

import (
	"hash/fnv"
	"math"
	"slices"
	"sort"
	"time"

	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits"
	"trunkline/internal/visits/trouble"
)

const (
	// A meeting's two topics are its name after these.
	visitsOf, erasuresOf = "v", "e"
	// heartbeat is the longest that a relay with open connections writes nothing. It writes at every sweep if it has
	// a crowd of them, or the store's Fullness is under roomy.
	heartbeat, crowd, roomy = 30 * time.Second, 10, 0.25
	// batchSize entries fit a record, with the longest names and every cause.
	batchSize = 32
	// closingSpan is how far apart the closings of one batch may be. A request to erase takes longer.
	closingSpan = 100 * time.Millisecond
)

// writer is this boot's stream of one meeting.
type writer struct {
	open      map[uint64]*connection
	first     stream.Cursor
	cutoff    time.Time
	writtenAt mono.Time
	date      time.Time // of its last batch
	refused   int
	stuck     bool // its last batch was refused
	// These gather during a sweep.
	entries []Entry
	trouble trouble.Sum
}

type connection struct {
	// arrivalEnd is the cursor after the batch that has its Arrival, and arrivalAt that batch's date.
	arrivalEnd stream.Cursor
	arrivalAt  time.Time
	// counted is in the batches' sums, and written is the Score of its last entry.
	counted trouble.Sum
	written float64
}

// Mark is how far a running relay has written of a meeting.
type Mark struct {
	Boot     uint64        `json:"boot"`
	Visits   stream.Cursor `json:"visits,omitempty"`
	Erasures stream.Cursor `json:"erasures,omitempty"`
	// Stuck says that it has no room to write.
	Stuck bool `json:"stuck,omitempty"`
	// Open is the date of the oldest batch that an open connection needs.
	Open time.Time `json:"open,omitzero"`
	// Region is what a replica holds of its own region's streams. Their writers may have stopped, and give no Mark.
	Region []stream.Head `json:"region,omitempty"`
}

// Flush writes what the relay knows of a meeting now.
func (l *Log) Flush(meeting string) (mark Mark) {
	l.do(func() {
		l.sweep(mono.Now(), meeting)
		if meeting != "" { // or only the Boot is wanted
			l.streams.Hurry(mono.Now().Add(fetchPatience))
		}
		mark = Mark{Boot: l.self.Boot, Visits: l.unread(visitsOf + meeting), Erasures: l.unread(erasuresOf + meeting), Region: l.streams.RegionHeads(visitsOf + meeting)}
		if w := l.writers[meeting]; w != nil {
			mark.Stuck, mark.Open = w.stuck, w.oldestArrival()
		}
	})
	return mark
}

func (w *writer) oldestArrival() (date time.Time) {
	for _, c := range w.open {
		if date.IsZero() || c.arrivalAt.Before(date) {
			date = c.arrivalAt
		}
	}
	return date
}

// unread is the end of this boot's stream, or zero if there is nothing in it.
func (l *Log) unread(topic string) stream.Cursor {
	if head := l.ownHead(topic); head.End > head.First {
		return head.End
	}
	return 0
}

// ownHead gives a stream that is unknown as wholly trimmed.
func (l *Log) ownHead(topic string) stream.Head {
	for _, head := range l.streams.Heads(topic) {
		if head.Relay == l.self.Relay && head.Boot == l.self.Boot {
			return head
		}
	}
	return stream.Head{First: math.MaxUint64}
}

// gather has the writers note their connections, and returns the date.
func (l *Log) gather(onlyNews bool, flushed string) time.Time {
	date, current := l.config.Date(), map[string]bool{}
	l.config.Sweep(onlyNews, func(s visits.Sample) {
		w := l.writers[s.Meeting]
		if w == nil {
			w = &writer{open: map[uint64]*connection{}}
			l.writers[s.Meeting] = w
			l.follow(s.Meeting)
		} else if !current[s.Meeting] {
			w.first, w.cutoff = l.ownHead(visitsOf+s.Meeting).First, l.cutoff(s.Meeting)
		}
		current[s.Meeting] = true
		l.noteDebt(&s)
		w.note(&s, date, l.last || s.Meeting == flushed, l.last)
	})
	return date
}

// writeNews writes who has come or gone.
func (l *Log) writeNews() {
	date := l.gather(true, "")
	for meeting, w := range l.writers {
		if len(w.entries) > 0 {
			l.write(meeting, w, Batch{At: date, Relay: l.config.Name, Region: l.config.Region, Last: l.last})
		}
	}
}

// sweep writes a batch for each meeting that has news or is due, and for the flushed one.
func (l *Log) sweep(now mono.Time, flushed string) {
	l.noteDelay(now)
	date := l.gather(false, flushed)
	for meeting, w := range l.writers {
		due := len(w.open) >= crowd || l.stood > 0 || len(w.open) > 0 &&
			(l.last || meeting == flushed || now.Sub(w.writtenAt) >= heartbeat || l.streams.Fullness(visitsOf+meeting) < roomy)
		if due || len(w.entries)+len(w.trouble.Causes) > 0 || w.stuck {
			l.write(meeting, w, Batch{At: date, Relay: l.config.Name, Region: l.config.Region, Span: now.Sub(l.sweptAt), Stood: l.stood, Trouble: w.trouble, Last: l.last})
			w.writtenAt, w.trouble = now, trouble.Sum{}
		}
		if len(w.open) == 0 && !w.stuck {
			delete(l.writers, meeting)
		}
		l.follow(meeting)
	}
	l.forgetViewings(now)
	l.sweptAt, l.stood = now, 0
}

// SessionOf is an Arrival's Session.
func SessionOf(id [16]byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(id[:]) // it cannot fail
	return hash.Sum64()
}

// note moves a sample's times to the cluster's clock. With exact, any change of its trouble is written.
func (w *writer) note(s *visits.Sample, date time.Time, exact, last bool) {
	c, e := w.open[s.Serial], Entry{Serial: s.Serial, Void: len(s.Stays) == 0}
	if c == nil && e.Void {
		return
	}
	if c == nil {
		c = new(connection)
		w.open[s.Serial] = c
	}
	if !e.Void {
		stay, skew := s.Stays[len(s.Stays)-1], date.Sub(s.At)
		e.Trouble = s.OwnTrouble()
		if s.Closed {
			e.To = stay.To.Add(skew)
		}
		unwritten := c.arrivalEnd <= w.first || !c.arrivalAt.After(w.cutoff)
		if unwritten && s.Address != "" {
			w.entries = append(w.entries, Note{Participant: s.Participant, Address: s.Address, At: date}.entry())
		}
		if unwritten || s.Closed || last {
			e.Arrival = &Arrival{SessionOf(s.Session), s.Incarnation, s.Participant, s.Name, stay.Office, s.Role, stay.From.Add(skew), s.Joined.Add(skew)}
		}
	}
	w.trouble.Add(e.Trouble)
	w.trouble.Subtract(c.counted)
	c.counted = e.Trouble
	over, score := s.Closed || e.Void, e.Trouble.Score()
	if over || e.Arrival != nil || score > max(2*c.written, 0.5) || score < c.written/2 || exact && score != c.written {
		w.entries, c.written = append(w.entries, e), score
	}
	if over {
		delete(w.open, s.Serial)
	}
}

func (l *Log) write(meeting string, w *writer, batch Batch) {
	wasStuck, refused := w.stuck, w.refused
	for _, batch := range w.split(batch) {
		batch.Refused = w.refused
		end, err := l.streams.Commit(visitsOf+meeting, batch.Encode())
		w.stuck = err != nil
		if w.stuck {
			w.refused++
			continue
		}
		for _, e := range batch.Entries {
			if c := w.open[e.Serial]; c != nil && e.Arrival != nil && !e.Void {
				c.arrivalEnd, c.arrivalAt = end, batch.At.Truncate(time.Millisecond)
			}
		}
	}
	if w.refused > refused && !wasStuck { // a last batch with no entries may still have fitted
		l.config.Log.Warn("there is no room for the records of a meeting's report: delete some reports", "meeting", meeting)
	}
	w.entries, w.date = nil, batch.At
}

// split shares the entries out. Closings come first, in batches of their own dates, so that an erasure takes those from before it.
func (w *writer) split(whole Batch) (batches []Batch) {
	slices.SortStableFunc(w.entries, func(a, b Entry) int { return a.To.Compare(b.To) })
	open := sort.Search(len(w.entries), func(i int) bool { return !w.entries[i].To.IsZero() })
	for _, e := range w.entries[open:] {
		if last := len(batches) - 1; last < 0 || len(batches[last].Entries) == batchSize || e.To.Sub(batches[last].Entries[0].To) >= closingSpan {
			batches = append(batches, Batch{At: w.date, Relay: whole.Relay, Region: whole.Region})
		}
		b := &batches[len(batches)-1]
		b.Entries = append(b.Entries, e)
		if e.To.After(b.At) {
			b.At = e.To
		}
	}
	for first := 0; first == 0 || first < open; first += batchSize {
		whole.Entries = w.entries[first:min(first+batchSize, open)]
		batches, whole.Trouble = append(batches, whole), trouble.Sum{}
	}
	return batches
}
