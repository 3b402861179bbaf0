package backfill

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// MostSpans fit a Question.
const MostSpans = 10

// Voice is one incarnation of a microphone.
type Voice struct {
	Source      protocol.SourceID
	Incarnation uint32
}

// Span is a voice's packets from one Seq to another.
type Span struct {
	Voice
	First, Last media.Seq
}

// Question asks for the Packets of some spans, or with none for a Listing of those that are between two ages.
type Question struct {
	Meeting        string
	Oldest, Newest time.Duration
	Spans          []Span
}

// Listing has all that a home took in of a meeting from one time to another. The times are by its own clock, as is Now.
type Listing struct {
	Now, From, To mono.Time
	Runs          []Run
}

// Run is a Span with no gap, and when its first and last packets came.
type Run struct {
	Span
	From, To mono.Time
}

// Packet is a microphone's, and when it came to its home. Its payload is a media.Sound.
type Packet struct {
	Voice
	Seq       media.Seq
	Timestamp uint32
	At        mono.Time
	Payload   []byte
}

// Shift puts its times on another clock.
func (l *Listing) Shift(by time.Duration) {
	l.Now, l.From, l.To = l.Now.Add(by), l.From.Add(by), l.To.Add(by)
	for i, r := range l.Runs {
		l.Runs[i].From, l.Runs[i].To = r.From.Add(by), r.To.Add(by)
	}
}

// TimeOf is about when one of its packets came.
func (r Run) TimeOf(seq media.Seq) mono.Time {
	return r.From.Add(r.To.Sub(r.From) / time.Duration(max(1, r.Last-r.First)) * time.Duration(seq-r.First))
}

func (v Voice) append(w pack.Writer) pack.Writer {
	return w.Uint32(uint32(v.Source)).Uint(uint64(v.Incarnation))
}

func readVoice(r *pack.Reader) Voice { return Voice{protocol.SourceID(r.Uint32()), uint32(r.Uint())} }

func (s Span) append(w pack.Writer) pack.Writer {
	return s.Voice.append(w).Uint32(uint32(s.First)).Uint32(uint32(s.Last))
}

func readSpan(r *pack.Reader) Span {
	return Span{readVoice(r), media.Seq(r.Uint32()), media.Seq(r.Uint32())}
}

// Encode is for Cache.Answer. A later release may add fields at the end of each message.
func (q Question) Encode() []byte {
	w := pack.Writer{}.Text(q.Meeting).Int(int64(q.Oldest)).Int(int64(q.Newest)).Uint(uint64(len(q.Spans)))
	for _, s := range q.Spans {
		w = s.append(w)
	}
	return w
}

func parseQuestion(data []byte) (Question, error) {
	r := pack.NewReader(data)
	q := Question{Meeting: r.Text(), Oldest: time.Duration(r.Int()), Newest: time.Duration(r.Int())}
	for range r.UintUpTo(MostSpans) {
		q.Spans = append(q.Spans, readSpan(&r))
	}
	return q, r.Err()
}

func (l Listing) encode() []byte {
	w := pack.Writer{}.Int(int64(l.Now)).Int(int64(l.From)).Int(int64(l.To)).Uint(uint64(len(l.Runs)))
	for _, r := range l.Runs {
		w = r.append(w).Int(int64(r.From - l.From)).Int(int64(r.To - r.From))
	}
	return w
}

// ParseListing reads the answer to a Question with no spans.
func ParseListing(data []byte) (Listing, error) {
	r := pack.NewReader(data)
	l := Listing{Now: mono.Time(r.Int()), From: mono.Time(r.Int()), To: mono.Time(r.Int())}
	for range r.Count() {
		span, from := readSpan(&r), l.From+mono.Time(r.Int())
		l.Runs = append(l.Runs, Run{span, from, from + mono.Time(r.Int())})
	}
	return l, r.Err()
}

func encodePackets(packets []Packet) []byte {
	w := pack.Writer{}.Uint(uint64(len(packets)))
	for _, p := range packets {
		w = p.append(w).Uint32(uint32(p.Seq)).Uint32(p.Timestamp).Int(int64(p.At)).Bytes(p.Payload)
	}
	return w
}

// ParsePackets reads the answer to a Question with spans, and shifts its times as a Listing's.
func ParsePackets(data []byte, shift time.Duration) (packets []Packet, _ error) {
	r := pack.NewReader(data)
	for range r.Count() {
		packets = append(packets, Packet{readVoice(&r), media.Seq(r.Uint32()), r.Uint32(), mono.Time(r.Int()).Add(shift), r.Bytes()})
	}
	return packets, r.Err()
}
