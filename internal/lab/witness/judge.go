package witness

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// judge decides the suspicions in the records of a whole run.
type judge struct {
	*Collector
	homes      [][]Home      // by sender, in order
	spent      []audit.Spans // see spentTimes
	decodable  map[sourceAt]audit.Spans
	keyframes  map[sourceAt][]mono.Time
	stills     map[int][]*Standstill // by attendee
	withheld   map[[2]int]mono.Time  // by attendee and sender: the end of the last second that broke base_last
	unanswered int64                 // see Figures.SessionsOutOfReach
}

type sourceAt struct {
	source media.SourceKey
	relay  int
}

// Judge decides the suspicions in the merged records of all clients, adds the violations among them
// to records.Promises, and returns the figures of a run that ended at an instant. Call it once.
func Judge(c *cast.Cast, timeline audit.Timeline, end mono.Time, records *Records) Figures {
	j := judge{Collector: &Collector{cast: c, records: records}, homes: make([][]Home, len(c.Senders))}
	j.decodable, j.keyframes = map[sourceAt]audit.Spans{}, map[sourceAt][]mono.Time{}
	j.SetTimeline(timeline)
	slices.SortStableFunc(records.Homes, func(a, b Home) int { return cmp.Compare(a.From, b.From) })
	for _, home := range records.Homes {
		j.homes[home.Sender] = append(j.homes[home.Sender], home)
	}
	for _, d := range records.Decodable {
		at := sourceAt{d.Source, d.Relay}
		j.decodable[at] = append(j.decodable[at], d.Span).Union()
	}
	for _, key := range records.Keyframes {
		at := sourceAt{key.Source, key.Relay}
		j.keyframes[at] = append(j.keyframes[at], key.At)
	}
	j.spent = j.spentTimes()

	j.stills = map[int][]*Standstill{}
	for i, still := range records.Standstills {
		j.stills[still.Attendee] = append(j.stills[still.Attendee], &records.Standstills[i])
	}
	for i := range records.Standstills {
		j.standstill(&records.Standstills[i])
	}
	for _, lost := range records.LostSessions {
		j.lostSession(lost)
	}
	for _, ack := range records.HastyAcks {
		j.hastyAck(ack)
	}
	for _, request := range records.Unanswered {
		j.givenUp(request)
	}
	for _, late := range records.Latecomers {
		j.latecomer(late)
	}
	j.withheld = map[[2]int]mono.Time{}
	for _, starved := range records.Starved {
		j.starved(starved)
	}
	j.overflowedLines()
	j.copiesOnLines()
	j.strays()
	return j.figures(end)
}

// givenUp breaks explicit_refusal unless the relay was stopped, which is as good as a dead connection.
func (j *judge) givenUp(request Exchange) {
	if !slices.ContainsFunc(j.changes(request.From, request.To), func(at mono.Time) bool { return j.conditions(at).down[request.Relay] }) {
		j.violate(audit.ExplicitRefusal, request.From, request.Client, request.Relay, "it hung up after %v with no answer to a %s", patience, request.Request)
	}
}

// latecomer breaks acks_survive unless the source may be of a later session, whose news is slow.
func (j *judge) latecomer(late Latecomer) {
	if !slices.Contains(j.records.Rejoined, j.cast.Senders[late.Sender].Name) {
		j.violate(audit.AcksSurvive, late.At, j.cast.Attendees[late.Attendee].Name, late.Relay, "%s had ended, and is listed again as a new source", j.describe(late.Sender))
	}
}

// starved is a violation if the source could be decoded at the relay, as its links or its other attendees show.
func (j *judge) starved(s Starved) {
	if office := j.cast.Attendees[s.Attendee].Office; office != nil && !j.starvedInOffice(office, s) {
		return
	}
	until := s.From.Add(time.Second)
	track := j.records.Track(s.Relay, s.Sender)
	// An attendee that had a higher layer can decode the base layer only from a keyframe on.
	here := sourceAt{s.Source, s.Relay}
	keyframeSince := func(since mono.Time) bool {
		return s.From.Sub(since) > keyframeWait || slices.ContainsFunc(j.keyframes[here], func(at mono.Time) bool { return since <= at && at <= s.From })
	}
	if !keyframeSince(s.WantedAt) { // nor can one to whom the source is new
		return
	}
	canBegin := s.Had == protocol.Low || keyframeSince(s.HadAt)
	if (!canBegin || !j.decodable[here].Covers(s.From, until)) && (track == nil || !track.Played[s.Asked].Covers(s.From, until)) {
		return
	}
	whose := [2]int{s.Attendee, s.Sender}
	if s.From < j.withheld[whose] {
		return
	}
	j.withheld[whose] = until
	had := "none of it"
	if s.HadAt != 0 {
		had = fmt.Sprintf("%s until %s", s.Had, j.timeline.Stamp(s.HadAt))
	}
	j.violate(audit.BaseLast, s.From, j.cast.Attendees[s.Attendee].Name, s.Relay,
		"for a second it was offered higher layers and nothing of %s, which its relay could decode; it asked for %s at %s, and had %s and %s",
		j.describe(s.Sender), s.Asked, j.timeline.Stamp(s.AskedAt), had, cmp.Or(string(s.Notice), "no notice"))
}

// strays breaks ordered_once for each that was not meant for a connection which had hung up. Such a
// one reaches whoever has its port next.
func (j *judge) strays() {
	retired := map[uint32]mono.Time{}
	for _, hangup := range j.records.Hangups {
		for _, ssrc := range hangup.SSRCs {
			retired[ssrc] = min(cmp.Or(retired[ssrc], mono.Never), hangup.At)
		}
	}
	for _, stray := range j.records.Strays {
		if at, known := retired[stray.SSRC]; !known || at > stray.At {
			j.violate(audit.OrderedOnce, stray.At, j.cast.Attendees[stray.Attendee].Name, stray.Relay,
				"was sent packets of SSRC %d, which is neither in its answer nor of a connection that had hung up", stray.SSRC)
		}
	}
}

// homeOf returns the relay that a sender was on at an instant, or Nowhere before its first and after its last.
func (j *judge) homeOf(sender int, at mono.Time) int {
	for _, home := range slices.Backward(j.homes[sender]) {
		if home.From <= at {
			return home.Relay
		}
	}
	return Nowhere
}
