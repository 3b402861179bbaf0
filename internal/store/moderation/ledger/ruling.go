package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"trunkline/internal/base/pack"
)

// MaxText bounds a meeting's name and a participant's, as a token does.
const MaxText = 128

// Topic is what a ruling decides.
type Topic uint8

// The topics. Their numbers are on disk.
const (
	Ended Topic = iota // of the whole meeting, so it has no participant
	Removed
	OnStage
	MicrophoneMuted
	CameraMuted
	ScreenMuted
	Voided  // of the whole meeting: its ending also bars the tokens that are dated up to this ruling
	Cleared // of the whole meeting: its ending also sets aside the rulings that are dated up to this one
)

const (
	// maxTopic leaves room for later releases' topics, whose rulings are kept and passed on.
	maxTopic = 127
	// lastDate leaves room to add to it.
	lastDate = 1 << 48
)

// Question is what at most one ruling stands on.
type Question struct {
	Meeting, Participant string
	Topic                Topic
}

// Ruling answers a Question. Of two answers the later stands, whichever is heard first.
type Ruling struct {
	Question
	Yes bool
	At  Date
	// Name is what the participant was called, if the host said.
	Name string
}

// Date is milliseconds since 1970.
type Date uint64

// DateOf takes any time before 1970 as 1970.
func DateOf(t time.Time) Date { return Date(max(0, t.UnixMilli())) }

// append writes all but the name. A ruling's hash is of these bytes on every release.
func (r *Ruling) append(w pack.Writer) pack.Writer {
	return w.Text(r.Meeting).Text(r.Participant).Byte(byte(r.Topic)).Bool(r.Yes).Uint(uint64(r.At))
}

func readRuling(r *pack.Reader) Ruling {
	return Ruling{
		Question: Question{
			Meeting: string(r.BytesUpTo(MaxText)), Participant: string(r.BytesUpTo(MaxText)), Topic: Topic(r.UintUpTo(maxTopic)),
		},
		Yes: r.Bool(), At: Date(r.UintUpTo(lastDate)),
	}
}

// position orders all rulings, the same on every relay.
type position struct {
	at   Date
	hash uint64
}

var pastTheEnd = position{at: 1 << 62}

func (r *Ruling) position() position {
	sum := sha256.Sum256(r.append(nil))
	return position{r.At, binary.BigEndian.Uint64(sum[:])}
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.at, q.at), cmp.Compare(p.hash, q.hash))
}
