package witness

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Reader checks what one attendee is shown of its meeting's activity, and records what it does there.
type Reader struct {
	collector *Collector
	script    *cast.Attendee
	meeting   *cast.Meeting
	starts    []int // see totalsOf

	relay    int
	joinedAt mono.Time // on that relay
	complete bool      // that relay has sent all its pages
	since    mono.Time // when its first page came. What was sent before is history.
	seen     Bits
	dates    []uint16 // the low bits of each item's, as the news last had it
	board    Board
	mine     map[protocol.ItemID]int
	votes    []*Deed
	counted  int64
}

// NewReader starts on an attendee.
func NewReader(collector *Collector, script *cast.Attendee) *Reader {
	index, meeting := &collector.messages, &collector.cast.Meetings[script.Meeting]
	if index.totals == nil {
		*index = messageIndex{map[protocol.ItemID]*ShownItem{}, map[string]*Board{}, map[int][]int{}, map[[2]int]protocol.ItemID{}}
	}
	if index.totals[script.Meeting] == nil {
		index.totals[script.Meeting] = totalsOf(meeting)
	}
	count, starts := len(meeting.Items), index.totals[script.Meeting]
	return &Reader{
		collector: collector, script: script, meeting: meeting, starts: starts, relay: Nowhere, seen: make(Bits, count/8+1), dates: make([]uint16, count),
		board: Board{Held: make(Bits, count/8+1), Closed: make(Bits, count/8+1), Totals: make([]int32, starts[count])}, mine: map[protocol.ItemID]int{},
	}
}

func (r *Reader) violate(at mono.Time, format string, args ...any) {
	r.collector.violate(audit.MessagesSurvive, at, r.script.Name, r.relay, format, args...)
}

func describeItem(c *cast.Cast, m *cast.Meeting, item int) string {
	return fmt.Sprintf("%s %d of %s", m.Items[item].Kind, item, c.Attendees[m.Items[item].Author].Name)
}

// Home says that the attendee has media from a relay, or from Nowhere.
func (r *Reader) Home(at mono.Time, relay int) {
	r.relay, r.joinedAt, r.complete = relay, at, r.complete && relay != Nowhere
}

// ID is that of an item which the attendee has been shown, or zero.
func (r *Reader) ID(item int) protocol.ItemID {
	if !r.seen.has(item) {
		return 0
	}
	return r.collector.messages.ids[[2]int{r.script.Meeting, item}]
}

// Hear takes a notice.
func (r *Reader) Hear(at mono.Time, a *protocol.Activity) {
	if a.Begins {
		r.since, r.board.Earlier = cmp.Or(r.since, at), *cmp.Or(a.Earlier, &protocol.Place{})
		clear(r.board.Held)
		clear(r.board.Totals)
		clear(r.mine)
	}
	for i := range a.Items {
		r.take(at, &a.Items[i], a.Older)
	}
	for id, totals := range a.Totals {
		if s := r.collector.messages.sightings[id]; s != nil && s.Meeting == r.script.Meeting && r.board.Held.has(s.Item) {
			r.count(s.Item, totals)
		}
	}
	maps.Copy(r.mine, a.Mine)
	for _, count := range a.Reactions {
		r.counted += int64(count)
	}
	if len(a.Gone) > 0 {
		r.violate(at, "it was told that %v is gone, which nobody has deleted", a.Gone[0])
	}
	r.complete = a.Complete || r.complete && !a.Begins
}

// Earlier is where the attendee's chat begins, if there is more before.
func (r *Reader) Earlier() protocol.Place { return r.board.Earlier }

// HearHistory takes the reply to a request for the chat lines before that.
func (r *Reader) HearHistory(at mono.Time, reply *protocol.Message) {
	page := reply.Activity
	if page == nil {
		if r.collector.mustAgree(at) {
			r.violate(at, "it was refused the earlier chat, as %s", reply.Reason)
		}
		return
	}
	for i := range page.Items {
		r.take(at, &page.Items[i], true)
	}
	r.board.Earlier = *cmp.Or(page.Earlier, &protocol.Place{})
}

// sight finds which of the script's items one is, and checks it against that once for each Collector.
func (r *Reader) sight(at mono.Time, item *protocol.Item) *ShownItem {
	b := r.collector
	if s := b.messages.sightings[item.ID]; s != nil {
		s.At = min(s.At, item.At)
		return s
	}
	s, ok := readText(item.Text)
	if !ok || uint(s.Meeting) >= uint(len(b.cast.Meetings)) || uint(s.Item) >= uint(len(b.cast.Meetings[s.Meeting].Items)) ||
		item.Text != Text(b.cast, s.Meeting, s.Item, s.sent) {
		r.violate(at, "it was shown %q, which nobody has sent", item.Text)
		return nil
	}
	s.Place, b.messages.sightings[item.ID], b.messages.ids[[2]int{s.Meeting, s.Item}] = item.Place, &s, item.ID
	b.records.Messages.Items = append(b.records.Messages.Items, &s)
	return &s
}

// take checks one item. A page of history may repeat what the news has had, and comes from new to old.
func (r *Reader) take(at mono.Time, item *protocol.Item, history bool) {
	c, s := r.collector.cast, r.sight(at, item)
	r.collector.check(audit.MessagesSurvive)
	if s == nil {
		return
	}
	scripted := &c.Meetings[s.Meeting].Items[s.Item]
	if s.Meeting != r.script.Meeting || !maySee(r.script, scripted) {
		r.violate(at, "it was shown %s, which is not for it to see", describeItem(c, &c.Meetings[s.Meeting], s.Item))
		return
	}
	author := c.Attendees[scripted.Author].Name
	if scripted.Anonymous {
		author = ""
	}
	switch {
	case item.Participant != author || item.Name != author || item.Kind != scripted.Kind:
		r.violate(at, "it was shown %s as a %s by %q, and not by %q", describeItem(c, r.meeting, s.Item), item.Kind, item.Participant+item.Name, author)
	case !history && item.Kind != protocol.Poll && r.board.Held.has(s.Item) && r.dates[s.Item] == uint16(item.At)|1<<15:
		r.violate(at, "it was shown %s twice", describeItem(c, r.meeting, s.Item))
	case !r.seen.has(s.Item) && s.sent >= r.since:
		r.handUp(at, s, history)
	}
	r.seen.set(s.Item)
	r.board.Held.set(s.Item)
	r.board.Closed.unset(s.Item)
	if item.State == protocol.ItemClosed {
		r.board.Closed.set(s.Item)
	}
	r.dates[s.Item] = 0
	if !history {
		r.dates[s.Item] = uint16(item.At) | 1<<15
	}
	r.count(s.Item, item.Votes)
}

func maySee(attendee *cast.Attendee, item *cast.Item) bool {
	return !item.Backstage || attendee.Role == protocol.Host
}

func (r *Reader) count(item int, totals []int) {
	own := r.board.Totals[r.starts[item]:r.starts[item+1]]
	for i := range min(len(own), len(totals)) {
		own[i] = int32(totals[i])
	}
}

// isListedBehindCaption leaves it to agreement.learnPlaces whether that caption was free to pass.
func (r *Reader) isListedBehindCaption(s *ShownItem, next int) bool {
	return mayPass(r.meeting, next, s.Item) && r.collector.messages.sightings[r.ID(next)].At < s.At
}

// handUp is for the first sight of an item that was sent while the attendee followed.
func (r *Reader) handUp(at mono.Time, s *ShownItem, history bool) {
	c, items := r.collector.cast, r.meeting.Items
	for next := items[s.Item].Next; !history && next != cast.Nobody && r.collector.instant(items[next].At) <= at; next = items[next].Next {
		if r.seen.has(next) && !r.isListedBehindCaption(s, next) {
			r.violate(at, "it was shown %s after %s", describeItem(c, r.meeting, s.Item), describeItem(c, r.meeting, next))
			break
		}
	}
	if kind := items[s.Item].Kind; kind == protocol.Chat || kind == protocol.Caption {
		author, records := &c.Attendees[items[s.Item].Author], &r.collector.records.Messages
		excess := at.Sub(s.sent) - author.Delay() - c.Delays[author.Region][r.script.Region] - r.script.Delay()
		records.Excess.AddDuration(excess)
		if r.collector.calm(s.sent, at) {
			records.CalmExcess.AddDuration(excess)
		}
	}
}

// Begin records a deed as it is first sent.
func (r *Reader) Begin(at mono.Time, kind protocol.Type, item, choice int) *Deed {
	deed, records := &Deed{Type: kind, Attendee: r.script.Number, Item: item, Choice: choice, Sent: at}, &r.collector.records.Messages
	if kind != protocol.React {
		records.Deeds = append(records.Deeds, deed)
	}
	if kind == protocol.Vote {
		r.votes = append(r.votes, deed)
	}
	return deed
}

// Finish records a deed's reply. repeated says that it may have been sent to another relay before.
func (r *Reader) Finish(at mono.Time, deed *Deed, reply *protocol.Message, repeated bool) {
	switch records := &r.collector.records.Messages; {
	case reply.Type != protocol.Ack:
		deed.Refused, deed.Void = true, !repeated && !reply.Applied
	case deed.Type == protocol.React:
		records.Reactions++
	default:
		deed.Acked = at
		records.Ack.AddDuration(at.Sub(deed.Sent))
	}
}

// Check records the attendee's lists and totals, if all must agree at this instant.
func (r *Reader) Check(at mono.Time) {
	b, settled := r.collector, at.Add(-AgreeWithin)
	if r.relay == Nowhere || !r.complete && r.joinedAt > settled || !b.mustAgree(at) {
		return
	}
	b.check(audit.MessagesSurvive)
	if !r.complete {
		r.violate(at, "it has been there for %v, and does not have the history", at.Sub(r.joinedAt).Round(time.Millisecond))
		return
	}
	unpromised := b.unpromised()
	for _, vote := range r.votes {
		if got := r.mine[r.ID(vote.Item)]; unpromised.owes(vote) && vote.Acked <= settled && got != vote.Choice {
			r.violate(at, "its choice %d on %s was acknowledged, and is now %d", vote.Choice, describeItem(b.cast, r.meeting, vote.Item), got)
			break
		}
	}
	own := &r.board
	key, _ := binary.Append(fmt.Append(slices.Concat(own.Held, own.Closed), at, r.script.Meeting, own.Earlier, r.script.Role), binary.LittleEndian, own.Totals)
	shared := b.messages.boards[string(key)]
	if shared == nil {
		shared = &Board{At: at, Held: slices.Clone(own.Held), Closed: slices.Clone(own.Closed), Earlier: own.Earlier, Totals: slices.Clone(own.Totals)}
		b.messages.boards[string(key)], b.records.Messages.Boards = shared, append(b.records.Messages.Boards, shared)
	}
	shared.Holders = append(shared.Holders, r.script.Number)
}

// Close says that the attendee has left, or the run is over.
func (r *Reader) Close(at mono.Time) {
	r.Check(at)
	if r.since == 0 {
		return
	}
	records, reading := &r.collector.records.Messages, Reading{Attendee: r.script.Number, Span: audit.Span{From: r.since, To: at}}
	for i := range r.meeting.Items {
		item := &r.meeting.Items[i]
		if due := r.collector.instant(item.At); (item.Kind == protocol.Chat || item.Kind == protocol.Caption) && maySee(r.script, item) &&
			!r.seen.has(i) && due >= r.since && due < at.Add(-AgreeWithin) {
			reading.Lacks = append(reading.Lacks, int32(i))
		}
	}
	if len(reading.Lacks) > 0 {
		records.Readings = append(records.Readings, reading)
	}
	if r.script.Founder && r.script.Leaves == 0 {
		records.Counted, records.Counters = records.Counted+r.counted, records.Counters+1
	}
}
