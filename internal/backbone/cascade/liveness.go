package cascade

import (
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Entries and packets can be any time on their way, so a relay cannot tell whether they are newer than
// what a client had from its last relay. It asks the source's home. The answer was given after the
// question was sent, however long either took: that dates it on the asker's own clock. A home that is cut off may
// have missed its sender's move, so it holds the answer until it has heard from the sender again.
const (
	// questionPace is how often open questions are looked at.
	questionPace = 20 * time.Millisecond
	// A crowd that moves shares questions: those for one source are this far apart, if it is watched here or not.
	watchedGap, unwatchedGap = 100 * time.Millisecond, 700 * time.Millisecond
	// questionRetry is added to the round trip before a question counts as lost with a link.
	questionRetry = 200 * time.Millisecond
	// maxTries is how many sendings of one question are remembered.
	maxTries = 128
	// answerLife is how long an answer waits for a word from the sender. Its question is repeated meanwhile.
	answerLife = 3 * time.Second
)

// inquirer puts questions to sources' homes, and answers those of other relays.
type inquirer struct {
	*tables
	directory *directory
	forwarder *forwarder
	vouching  vouching
	inquiries ordered.Map[*mesh.Relay, *inquiry]
}

// vouching is the questions that this relay has open, and those that it has yet to answer.
type vouching struct {
	open ordered.Map[media.SourceKey, *question]
	owed []owedAnswer
	held []heldAnswer // oldest first
	due  mono.Time
}

type question struct {
	since    mono.Time
	answered bool // it is kept to space the next, and for a better answer
	tries    []mono.Time
	// As of the last try.
	via         *neighbour
	incarnation uint32
}

type owedAnswer struct {
	to     *mesh.Relay
	source media.SourceKey
	serial uint32
}

type heldAnswer struct {
	owedAnswer
	letter []byte
	since  mono.Time
}

// serialOf names a try. A process is not likely to have the serials of the one before it.
func serialOf(try mono.Time) uint32 { return uint32(try / mono.Time(time.Microsecond)) }

func (in *inquirer) askHome(request feed.AskHome) {
	q := in.vouching.open.Get(request.Source)
	if q == nil {
		q = new(question)
		in.vouching.open.Set(request.Source, q)
	}
	q.since, q.answered, in.vouching.due = max(q.since, request.Since), false, 0
}

// confirmReturn asks after a source that is back, unless nobody is left here who has seen it go.
func (in *inquirer) confirmReturn(s *source) {
	if e := s.entry; len(e.meeting.watches) > 0 {
		in.askHome(feed.AskHome{Source: s.key, Since: e.backAt})
	} else {
		e.backAt = 0
		in.touch(s)
	}
}

// advanceVouching returns when it must next be called. Answers wait for it because its time was read after
// their questions came: on an earlier reading, a relay that had stalled would make its keyframes too young.
func (in *inquirer) advanceVouching(now mono.Time) mono.Time {
	v := &in.vouching
	defer in.holdAnswers(now)
	if v.open.Len() == 0 {
		return mono.Never
	}
	if now < v.due {
		return v.due
	}
	v.due = now.Add(questionPace)
	for key, q := range v.open.All() {
		switch s := in.sources.Get(key); {
		case s == nil || s.entry == nil || s.entry.state == ended || len(s.entry.meeting.watches) == 0:
			v.open.Delete(key)
		case q.answered: // if that was of a try which was held up, the last one's answer will date a keyframe later
			if len(q.tries) == 0 || now.Sub(q.tries[len(q.tries)-1]) >= max(s.questionGap(), 2*in.Mesh.Delay(s.entry.home)+questionRetry) {
				v.open.Delete(key)
			}
		case s.entry.state == lost || now < q.since:
		default:
			in.tryQuestion(now, s, q)
		}
	}
	return v.due
}

func (in *inquirer) holdAnswers(now mono.Time) {
	v := &in.vouching
	for len(v.held) > 0 && now.Sub(v.held[0].since) > answerLife {
		v.held = v.held[1:]
	}
	for _, owed := range v.owed {
		if e := in.ownEntry(owed.source); e != nil && e.state == live {
			v.held = append(v.held, heldAnswer{owed, e.source.appendStanding(now, letterOf(kindAnswer, owed.source, owed.to, owed.serial)), now})
			in.emit(e.tap, feed.SenderDoubted{Source: owed.source, Incarnation: e.Incarnation, Since: now})
		}
	}
	v.owed = nil
}

func (in *inquirer) releaseAnswers(heard feed.SenderHeard) {
	released := func(held heldAnswer) bool { return held.source == heard.Source && held.since <= heard.At }
	for _, held := range in.vouching.held {
		if released(held) {
			in.post(held.to, held.letter)
		}
	}
	in.vouching.held = slices.DeleteFunc(in.vouching.held, released)
}

func (in *inquirer) tryQuestion(now mono.Time, s *source, q *question) {
	home := s.entry.home
	via, delay := in.neighbour(in.Mesh.NextHop(home)), in.Mesh.Delay(home)
	if len(q.tries) > 0 && via == q.via && s.incarnation == q.incarnation {
		last, wait := q.tries[len(q.tries)-1], 2*delay+questionRetry
		if last < q.since {
			wait = delay
		}
		if now.Sub(last) < max(wait, s.questionGap()) {
			return
		}
	}
	q.via, q.incarnation = via, s.incarnation
	if via != nil || home == in.Mesh.Self() {
		q.tries = append(q.tries[max(0, len(q.tries)+1-maxTries):], now)
		in.post(home, letterOf(kindQuestion, s.key, home, serialOf(now)).Uint32(letterFrom, uint32(in.Mesh.Self().ID)))
	}
}

func (s *source) questionGap() time.Duration {
	if len(s.wants) > 0 || s.isActiveSpeaker() {
		return watchedGap
	}
	return unwatchedGap
}

// letterOf begins a message for a relay that need not be a neighbour. Its second byte is the hops that it has left.
func letterOf(kind byte, key media.SourceKey, to *mesh.Relay, serial uint32) tagged.Writer {
	return writeKey(tagged.Writer{kind, wire.MaxPathHops}, key).Uint32(letterTo, uint32(to.ID)).Uint32(letterSerial, serial)
}

func (in *inquirer) post(to *mesh.Relay, letter []byte) {
	if to == in.Mesh.Self() {
		in.receiveLetter(letter)
	} else if next := in.Mesh.NextHop(to); next != nil && letter[1] > 0 {
		letter[1]--
		next.Link.SendMessage(letter, link.Urgent)
	}
}

func (in *inquirer) receiveLetter(letter []byte) {
	f, _ := tagged.Parse(letter[min(2, len(letter)):])
	kind, to, key, serial := letter[0], in.Mesh.Relay(cluster.RelayID(f.Uint32(letterTo))), readKey(&f), f.Uint32(letterSerial)
	switch from := in.Mesh.Relay(cluster.RelayID(f.Uint32(letterFrom))); {
	case to == nil:
	case to != in.Mesh.Self():
		in.post(to, slices.Clone(letter))
	case from != nil && f.Uint(letterStarted) != 0:
		in.receiveStart(kind, from, serial, f.Uint(letterStarted))
	case kind == kindQuestion:
		if from != nil {
			in.vouching.owed = append(in.vouching.owed, owedAnswer{from, key, serial})
		}
	default:
		s, q := in.sources.Get(key), in.vouching.open.Get(key)
		if s == nil || q == nil {
			return
		}
		if i := slices.IndexFunc(q.tries, func(try mono.Time) bool { return serialOf(try) == serial }); i >= 0 {
			in.confirmLiveness(s, q, q.tries[i], &f)
		}
	}
}

// appendStanding says how far each stream has got at its home, and how old its last keyframe is.
func (s *source) appendStanding(now mono.Time, w tagged.Writer) tagged.Writer {
	w = w.Uint(letterIncarnation, uint64(s.incarnation))
	for layer := range s.streams {
		st := &s.streams[layer]
		key := st.at(st.keyframe)
		standing := tagged.Writer(nil).Uint(standingNewest, uint64(st.newest))
		if key == nil {
			w = w.Item(letterStanding, standing)
			continue
		}
		first := key.at // a later packet may have overtaken it
		for seq := key.Seq; seq <= st.newest; seq++ {
			if c := st.at(seq); c != nil {
				first = min(first, c.at)
			}
		}
		w = w.Item(letterStanding, standing.Uint(standingSinceKeyframe, uint64(st.newest-key.Seq)).
			Uint(standingKeyframeAgeMs, uint64(now.Sub(first)/time.Millisecond+1)))
	}
	return w
}

// confirmLiveness passes on a standing that its home gave after asked.
func (in *inquirer) confirmLiveness(s *source, q *question, asked mono.Time, f *tagged.Fields) {
	event, incarnation := feed.Vouched{Source: s.key, Asked: asked, Cut: in.Mesh.MayBePartitioned()}, uint32(f.Uint(letterIncarnation))
	standings := slices.Collect(f.Messages(letterStanding))
	for layer, standing := range standings[:min(len(standings), protocol.LayerCount)] {
		newest := readSeq(&standing, standingNewest)
		event.Datings[layer][1] = feed.Watermark{From: newest + 1, After: asked}
		if age := time.Duration(uint32(standing.Uint(standingKeyframeAgeMs))) * time.Millisecond; age != 0 {
			event.Datings[layer][0] = feed.Watermark{From: newest - media.Seq(standing.Uint(standingSinceKeyframe)), After: asked.Add(-age)}
		}
	}
	if len(standings) < protocol.LayerCount || s.entry == nil || s.entry.state != live || incarnation != s.incarnation || asked < s.entry.backAt {
		return
	}
	s.entry.backAt = 0
	in.forwarder.announce(s)
	in.tell(s.entry.meeting, event)
	q.answered = q.answered || asked >= q.since
}
