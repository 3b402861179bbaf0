package ledger

import (
	"errors"

	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
)

var errMalformed = errors.New("a malformed message about rulings")

// kind says which fields a message uses. A relay ignores a kind that it does not know.
type kind uint64

const (
	kindPush kind = iota + 1 // rulings: save these; with unsaved, though you are no replica
	kindHave                 // hash: that ruling, or a later one, is on my disk; or with unsaved, in my memory. rulings: that later one, if the first was conditional
	kindPull                 // nonce, meeting or without, before, digest: what do you have of those before it, if that differs from mine?
	kindPage                 // nonce, last, past, unsure, without, rulings, newest first
	kindDate                 // asked: what is your date? echo: this is mine
)

// message is one datagram.
type message struct {
	kind        kind
	nonce, hash uint64
	digest      digest
	before      position
	last        bool
	past        Past
	rulings     []Ruling

	date     Date // its sender's, by its own clock
	steady   Date // that by which its sender's rulings lapse
	provenAt Date // its sender's
	proven   Date // in a kindDate: the date that its sender deletes by, if that is ahead of steady
	// asked is its sender's monotonic time, which the answer has as echo.
	asked, echo mono.Time
	unsaved     bool
	meeting     string
	// without has the partitions that a pull is not about, or that a page's sender does not hold. Its past does not hold for the unsure ones.
	without, unsure partitions
	// offer, in a pull, asks the other to fetch what it lacks. In a page it says that its disk has the same as the asker.
	offer bool
	// leaving, in a pull, asks for the last page once all is on disk. In a page it says that its offer covers the whole walk.
	leaving bool
	// topics is the last that its sender acts on, or zero from a release before Backstage.
	topics Topic
	roster uint64 // of the layout of a pull's sender, or the newest that a receipt's knows of
}

// The tags of a message, and then of a ruling.
const (
	tagKind = iota + 1
	tagNonce
	tagDigest
	tagHash
	tagBeforeDate
	tagBeforeHash
	tagLast
	tagPast
	tagRuling
	tagUnsaved
	tagOfMeeting
	tagWithout
	tagUnsure
	// tagPartialPast replaces tagPast if some partitions are unsure.
	tagPartialPast
	tagOffer
	tagSenderDate
	tagSteadyDate
	tagAsked
	tagEcho
	tagProvenAt
	tagTopics
	tagRoster
	tagLeaving
	tagProven
	tagPlaces
)

const (
	tagMeeting = iota + 1
	tagParticipant
	tagTopic
	tagYes
	tagDate
	tagValue
	tagStamp
)

func (m *message) encode() []byte {
	w := tagged.Writer{}.Uint(tagKind, uint64(m.kind)).Uint64(tagNonce, m.nonce).Uint64(tagDigest, m.digest.decisions).Uint64(tagHash, m.hash)
	w = w.Uint(tagBeforeDate, uint64(m.before.at)).Uint64(tagBeforeHash, m.before.hash).Bool(tagLast, m.last)
	if m.unsure == 0 {
		w = w.Uint(tagPast, uint64(m.past))
	} else {
		w = w.Uint64(tagUnsure, uint64(m.unsure)).Uint(tagPartialPast, uint64(m.past))
	}
	w = w.Bool(tagUnsaved, m.unsaved).Text(tagOfMeeting, m.meeting).Uint64(tagWithout, uint64(m.without)).Bool(tagOffer, m.offer)
	w = w.Uint(tagSenderDate, uint64(m.date)).Uint(tagSteadyDate, uint64(m.steady)).Uint(tagAsked, uint64(m.asked)).Uint(tagEcho, uint64(m.echo))
	w = w.Uint(tagTopics, uint64(m.topics)).Uint(tagRoster, m.roster).Bool(tagLeaving, m.leaving).Uint(tagProven, uint64(m.proven)).Uint64(tagPlaces, m.digest.places)
	if m.steady < m.provenAt {
		w = w.Uint(tagProvenAt, uint64(m.provenAt))
	}
	for _, r := range m.rulings {
		item := tagged.Writer{}.Text(tagMeeting, r.Meeting).Text(tagParticipant, r.Participant).Uint(tagTopic, uint64(r.Topic))
		item = item.Bool(tagYes, r.Yes).Uint(tagDate, uint64(r.At)).Text(tagValue, r.Value)
		w = w.Item(tagRuling, item.Text(tagStamp, r.Stamp.encode()))
	}
	return w
}

// encodedSize is at least what a ruling takes in a message.
func (r *Ruling) encodedSize() int {
	return 27 + len(r.Stamp.encode()) + len(r.Meeting) + len(r.Participant) + len(r.Value)
}

func decode(packet []byte) (message, error) {
	f, whole := tagged.Parse(packet)
	if !whole {
		return message{}, errMalformed
	}
	m := message{
		kind: kind(f.Uint(tagKind)), nonce: f.Uint64(tagNonce), digest: digest{f.Uint64(tagDigest), f.Uint64(tagPlaces)}, hash: f.Uint64(tagHash),
		before: position{Date(f.Uint(tagBeforeDate)), f.Uint64(tagBeforeHash)}, last: f.Bool(tagLast), past: Past(f.Uint(tagPast) | f.Uint(tagPartialPast)),
		unsaved: f.Bool(tagUnsaved), meeting: f.Text(tagOfMeeting), offer: f.Bool(tagOffer),
		without: partitions(f.Uint64(tagWithout)), unsure: partitions(f.Uint64(tagUnsure)), date: min(Date(f.Uint(tagSenderDate)), lastDate),
		steady: min(Date(f.Uint(tagSteadyDate)), lastDate), asked: mono.Time(f.Uint(tagAsked)), echo: mono.Time(f.Uint(tagEcho)),
		provenAt: min(Date(f.Uint(tagProvenAt)), lastDate), topics: Topic(f.Uint(tagTopics)), roster: f.Uint(tagRoster), leaving: f.Bool(tagLeaving),
		proven: min(Date(f.Uint(tagProven)), lastDate),
	}
	for item := range f.Messages(tagRuling) {
		r := Ruling{
			Question: Question{Meeting: item.Text(tagMeeting), Participant: item.Text(tagParticipant), Topic: Topic(item.Uint(tagTopic))},
			Yes:      item.Bool(tagYes), At: Date(item.Uint(tagDate)), Value: item.Text(tagValue),
			Stamp: decodeStamp(item.Text(tagStamp)),
		}
		if !r.Valid() || item.Uint(tagTopic) > maxTopic {
			return message{}, errMalformed
		}
		m.rulings = append(m.rulings, r)
	}
	return m, nil
}
