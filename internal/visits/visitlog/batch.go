package visitlog

import (
	"errors"
	"math"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/visits/trouble"
	"trunkline/protocol"
)

// format is the first byte of a record. Its date follows in every format, so that any release can expire it.
const format = 1

// Batch is what one relay notes of one meeting at one time.
type Batch struct {
	At            time.Time
	Relay, Region string
	// Trouble is what all its connections have had in the Span before At. It can take back some of an earlier one.
	Span    time.Duration
	Trouble trouble.Sum
	// Stood is the least time for which the relay stood still in that Span, if that was a second or more.
	Stood time.Duration
	// Last says that the relay is stopping, so connections that are still open end here.
	Last bool
	// Refused counts the earlier batches of this stream for which there was no room.
	Refused int
	Entries []Entry
}

// Entry is the state of one connection. It replaces earlier ones of the stream with the same Serial.
type Entry struct {
	Serial uint64
	// Arrival is in the first entry and the last, and again once the first has been erased.
	Arrival *Arrival
	// To is zero while it is open. Void says that it has turned out to be no visit.
	To      time.Time
	Void    bool
	Trouble trouble.Sum
}

// Arrival is what never changes of a connection.
type Arrival struct {
	Session                   uint64
	Incarnation               uint32
	Participant, Name, Office string
	Role                      protocol.Role
	// From is when the connection began, and Joined when its session did.
	From, Joined time.Time
}

func dated(at time.Time) pack.Writer { return pack.Writer{format}.Int(at.UnixMilli()) }

func dateOf(record []byte) time.Time {
	r := pack.NewReader(record)
	r.Byte()
	return time.UnixMilli(r.Int())
}

// Encode keeps milliseconds.
func (b *Batch) Encode() []byte {
	w := dated(b.At).Text(b.Relay).Text(b.Region).Int(b.Span.Milliseconds()).Int(b.Stood.Milliseconds()).Bool(b.Last).Int(int64(b.Refused))
	w = appendSum(w, b.Trouble)
	for _, e := range b.Entries {
		w = appendSum(w.Uint(e.Serial).Bool(e.Void), e.Trouble).Bool(!e.To.IsZero())
		if !e.To.IsZero() {
			w = w.Int(b.At.Sub(e.To).Milliseconds())
		}
		w = w.Bool(e.Arrival != nil)
		if a := e.Arrival; a != nil {
			w = w.Uint64(a.Session).Uint(uint64(a.Incarnation)).Text(a.Participant).Text(a.Name).Text(a.Office).Text(string(a.Role)).
				Int(b.At.Sub(a.From).Milliseconds()).Int(a.From.Sub(a.Joined).Milliseconds())
		}
	}
	return w
}

// Decode reads what Encode wrote.
func Decode(record []byte) (Batch, error) {
	r := pack.NewReader(record)
	if r.Byte() != format {
		return Batch{}, errors.New("a later release has written this record")
	}
	span := func() time.Duration { return time.Duration(r.Int()) * time.Millisecond }
	b := Batch{At: time.UnixMilli(r.Int()).UTC(), Relay: r.Text(), Region: r.Text(), Span: span(), Stood: span(), Last: r.Bool(), Refused: int(r.Int()), Trouble: readSum(&r)}
	for r.More() && r.OK() {
		e := Entry{Serial: r.Uint(), Void: r.Bool(), Trouble: readSum(&r)}
		if r.Bool() {
			e.To = b.At.Add(-span())
		}
		if r.Bool() {
			e.Arrival = &Arrival{
				Session: r.Uint64(), Incarnation: uint32(r.UintUpTo(math.MaxUint32)), Participant: r.Text(), Name: r.Text(), Office: r.Text(),
				Role: protocol.Role(r.Text()), From: b.At.Add(-span()),
			}
			e.Arrival.Joined = e.Arrival.From.Add(-span())
		}
		b.Entries = append(b.Entries, e)
	}
	return b, r.Err()
}

func appendSum(w pack.Writer, sum trouble.Sum) pack.Writer {
	ms := func(seconds float64) int64 { return int64(math.Round(1000 * seconds)) }
	w = w.Int(ms(sum.Frozen)).Int(ms(sum.Downgraded)).Uint(uint64(len(sum.Causes)))
	for _, c := range sum.Causes {
		w = w.Bool(c.Kind == trouble.Freeze).Text(string(c.Reason)).Int(ms(c.Seconds))
	}
	return w
}

func readSum(r *pack.Reader) trouble.Sum {
	seconds := func() float64 { return float64(r.Int()) / 1000 }
	sum := trouble.Sum{Frozen: seconds(), Downgraded: seconds()}
	for range r.Count() {
		kind := trouble.Downgrade
		if r.Bool() {
			kind = trouble.Freeze
		}
		sum.Causes = append(sum.Causes, trouble.Cause{Kind: kind, Reason: protocol.Reason(r.Text()), Seconds: seconds()})
	}
	return sum
}
