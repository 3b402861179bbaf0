package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"time"

	"trunkline/internal/base/pack"
)

// MaxText bounds a meeting's name and a participant's, as a token does, and a register's value.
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
	Pinned  // of the whole meeting: its value is a media.Pin
	// Occupied is of the whole meeting: its value is a lease, under which nothing lapses.
	Occupied
	Backstage   // of the whole meeting: no is live
	HandLowered // hands that were raised up to its version are down; with no participant, everybody's
	Event       // of the whole meeting: a document. Yes says that the meeting begins backstage
	Access      // of the whole meeting: a document
	Part        // of a document
	Recording   // of the whole meeting: its value names the one that is live
	RecordingDeleted
	Continued // of the whole meeting: the ending of its version has not ended the generation that is its value
	Reused    // of the whole meeting: its name was in use at this version, so its ending does not lapse
	WentLive  // of the whole meeting: it outlasts the ruling of its version on Backstage, and those which that has overruled
	Missed    // only release 0e3df26c writes and reads these
	Cast      // of a participant's mark in a scene: its value is that participant
)

func (r *Ruling) onMute() bool { return r.Topic >= MicrophoneMuted && r.Topic <= ScreenMuted }

// OnParticipant reports whether a question is about somebody: their removal, role or mutes.
func (q Question) OnParticipant() bool { return q.Topic >= Removed && q.Topic <= ScreenMuted }

// brief says that a ruling lapses after StageSpan, and not after Retention.
func (r *Ruling) brief() bool {
	t := r.Topic
	return t >= OnStage && t <= ScreenMuted || t == Pinned || t == Cast || t == Occupied || t == HandLowered || t == Recording || t == Backstage && !r.Yes
}

const (
	// maxTopic leaves room for later releases' topics, whose rulings are kept and passed on.
	maxTopic = 127
	// lastDate leaves room to add to it.
	lastDate = 1 << 48
)

// Question is the key of a register. At most one ruling stands on it.
type Question struct {
	Meeting, Participant string
	Topic                Topic
}

// Ruling answers a Question. Of two answers the same one stands, whichever is heard first.
type Ruling struct {
	Question
	Yes bool
	// At is the version. It is the date of the write, unless that would not be above every version that its writer knew.
	At Date
	// Value is any bytes. For a participant it is what they were called, if the host said.
	Value string
	Stamp Stamp
}

// Valid reports whether other relays would take the ruling.
func (r *Ruling) Valid() bool {
	return r.Meeting != "" && max(len(r.Meeting), len(r.Participant), len(r.Value)) <= MaxText && r.At <= lastDate
}

// Date is milliseconds since 1970.
type Date uint64

// DateOf takes any time before 1970 as 1970.
func DateOf(t time.Time) Date { return Date(max(0, t.UnixMilli())) }

// append writes all but the value and the stamp. A ruling's hash is of these bytes on every release.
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

// digest sums up some rulings. Tables are compared by it.
type digest struct {
	decisions uint64
	// places has the meetings that they belong to, which an earlier release drops from its copies. It sends none.
	places uint64
}

func (r *Ruling) digest(p position) digest {
	d := digest{decisions: p.hash, places: p.hash * uint64(crc32.ChecksumIEEE([]byte(r.Stamp.placeOnly().encode())))}
	if r.Topic >= Pinned {
		d.decisions ^= uint64(crc32.ChecksumIEEE([]byte(r.Value)))
	}
	return d
}

// with adds some rulings, or takes them out again.
func (d digest) with(other digest) digest {
	return digest{d.decisions ^ other.decisions, d.places ^ other.places}
}

// sent has places that are not zero.
func (d digest) sent() digest { return digest{d.decisions, d.places | 1} }

func (d digest) matches(sent digest) bool {
	return sent == d.sent() || sent == digest{decisions: d.decisions}
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.at, q.at), cmp.Compare(p.hash, q.hash))
}
