package witness

import (
	"cmp"
	"fmt"
	"slices"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// MessageFigures are those of questions, polls, chat, captions and reactions.
type MessageFigures struct {
	// MessageExcess has a sample for each chat line or caption and each attendee that followed when it was sent.
	// One that was acknowledged and never handed up is a miss.
	MessageExcess     audit.Summary `json:"message_excess_ms"`
	MessageCalmExcess audit.Summary `json:"message_calm_excess_ms"`
	// These are of posts and votes.
	MessageAck      audit.Summary `json:"message_ack_ms"`
	MessagesRefused int64         `json:"messages_refused"`
	// ReactionsCounted is the share of the acknowledged Reactions that an attendee was told of, on average.
	Reactions        int64    `json:"reactions"`
	ReactionsCounted *float64 `json:"reactions_counted_share"`
}

// truth is what is known of one item from outside.
type truth struct {
	post, closing *Deed
	place         protocol.Place
	// For each choice, in order: when each voter's first vote that may count was sent, and the first that must was acknowledged.
	sent, acked [cast.PollOptions][]mono.Time
}

// agreement judges the attendees' boards.
type agreement struct {
	*judge
	truths     [][]truth // by meeting and item
	unpromised unpromised
	// broken has when each author first sent a post that need not have survived. Their later ones may wait for that.
	broken map[int]mono.Time
}

func (j *judge) messageFigures() MessageFigures {
	records, a := &j.records.Messages, &agreement{judge: j, unpromised: j.unpromised(), broken: map[int]mono.Time{}}
	for _, meeting := range j.cast.Meetings {
		a.truths = append(a.truths, make([]truth, len(meeting.Items)))
	}
	figures := MessageFigures{MessagesRefused: a.learnDeeds(), Reactions: records.Reactions}
	a.learnPlaces()
	for _, board := range records.Boards {
		if wrong := a.flawOf(board); wrong != "" {
			holder := &j.cast.Attendees[board.Holders[0]]
			j.records.Promises[audit.MessagesSurvive].Violate("%s %s of %s, and %d more: %s",
				j.timeline.Stamp(board.At), holder.Name, j.cast.Scenario.Regions[holder.Region].Name, len(board.Holders)-1, wrong)
		}
	}
	for _, reading := range records.Readings {
		for _, item := range reading.Lacks {
			post := a.truths[j.cast.Attendees[reading.Attendee].Meeting][item].post
			if post != nil && post.Acked != 0 && post.Acked <= reading.To.Add(-AgreeWithin) {
				records.Excess.Miss()
			}
		}
	}
	figures.MessageExcess, figures.MessageCalmExcess, figures.MessageAck = records.Excess.Summary(), records.CalmExcess.Summary(), records.Ack.Summary()
	if all := records.Reactions * records.Counters; all > 0 {
		figures.ReactionsCounted = new(float64(records.Counted) / float64(all))
	}
	return figures
}

func (a *agreement) learnDeeds() (refused int64) {
	type ballot struct {
		attendee, item int
		acked          bool
	}
	counted, deeds := map[ballot]bool{}, a.records.Messages.Deeds
	slices.SortStableFunc(deeds, func(a, b *Deed) int { return cmp.Compare(a.Sent, b.Sent) })
	for _, deed := range deeds {
		t := &a.truths[a.cast.Attendees[deed.Attendee].Meeting][deed.Item]
		note := func(acked bool, list *[]mono.Time, at mono.Time) {
			if b := (ballot{deed.Attendee, deed.Item, acked}); !counted[b] {
				i, _ := slices.BinarySearch(*list, at)
				counted[b], *list = true, slices.Insert(*list, i, at)
			}
		}
		if deed.Refused {
			refused++
		}
		switch {
		case deed.Type == protocol.Post:
			t.post = deed
			if deed.Acked != 0 && !a.unpromised.owes(deed) {
				a.broken[deed.Attendee] = cmp.Or(a.broken[deed.Attendee], deed.Sent)
			}
		case deed.Type == protocol.SetState:
			t.closing = deed
		case !deed.Void:
			note(false, &t.sent[deed.Choice-1], deed.Sent)
			if a.unpromised.owes(deed) {
				note(true, &t.acked[deed.Choice-1], deed.Acked)
			}
		}
	}
	return refused
}

// learnPlaces wants each item under one id, and each author's in their order.
func (a *agreement) learnPlaces() {
	tally := a.records.Promises[audit.MessagesSurvive]
	for _, s := range a.records.Messages.Items {
		t, what := &a.truths[s.Meeting][s.Item], describeItem(a.cast, &a.cast.Meetings[s.Meeting], s.Item)
		switch {
		case t.post == nil || t.post.Void:
			tally.Violate("%s was shown, though it was refused", what)
		case t.place.ID != 0 && t.place.ID != s.ID:
			tally.Violate("%s was shown twice, as %v and %v", what, t.place.ID, s.ID)
		case t.place.ID == 0 || s.At < t.place.At:
			t.place = s.Place
		}
	}
	for number, truths := range a.truths {
		m := &a.cast.Meetings[number]
		heldUp := a.heldUp(m, truths)
		for i, t := range truths {
			for next := m.Items[i].Next; next != cast.Nobody; next = m.Items[next].Next {
				later := &truths[next]
				passed := mayPass(m, next, i) && heldUp[i] && later.post != nil && (t.post.Acked == 0 || later.post.Acked < t.post.Acked)
				if later.place.ID != 0 && t.place.Compare(later.place) > 0 && !passed {
					tally.Violate("%s is listed after %s", describeItem(a.cast, m, i), describeItem(a.cast, m, next))
				}
				if isCaption(m, next) == isCaption(m, i) {
					break
				}
			}
		}
	}
}

// heldUp marks the posts that awaited their ack during a fault, and those that queued behind such a one.
func (a *agreement) heldUp(m *cast.Meeting, truths []truth) []bool {
	held, busyUntil := make([]bool, len(truths)), map[int]mono.Time{} // by author
	for i, t := range truths {
		if item := &m.Items[i]; t.post != nil && !item.Anonymous && item.Kind != protocol.Poll && !isCaption(m, i) {
			from, until := t.post.Sent, t.post.Acked
			if until == 0 { // the fault may have begun long before
				from, until = a.timeline.Launch, mono.Never
			}
			held[i] = t.post.Sent < busyUntil[item.Author] || !a.calm(from, until)
			if held[i] {
				busyUntil[item.Author] = max(busyUntil[item.Author], t.post.Acked)
			}
		}
	}
	return held
}

func isCaption(m *cast.Meeting, item int) bool { return m.Items[item].Kind == protocol.Caption }

// mayPass reports whether an author's later item goes on while an earlier one waits out a partition.
func mayPass(m *cast.Meeting, later, earlier int) bool {
	return isCaption(m, later) && !isCaption(m, earlier)
}

// flawOf says what is wrong with a board, if anything. It must have all that was acknowledged AgreeWithin before, and may have what was sent since.
func (a *agreement) flawOf(board *Board) string {
	holder, settled := &a.cast.Attendees[board.Holders[0]], board.At.Add(-AgreeWithin)
	m, totals := &a.cast.Meetings[holder.Meeting], board.Totals
	owed := func(deed *Deed) bool { return deed != nil && a.unpromised.owes(deed) && deed.Acked <= settled }
	for i := range m.Items {
		item, t := &m.Items[i], &a.truths[holder.Meeting][i]
		own := totals[:choicesOf(item)]
		totals = totals[len(own):]
		if !board.Held.has(i) {
			listed := item.Kind != protocol.Caption && (item.Kind != protocol.Chat || t.place.ID == 0 || t.place.Compare(board.Earlier) >= 0)
			due := owed(t.post) && t.post.Sent < cmp.Or(a.broken[item.Author], mono.Never)
			if listed && maySee(holder, item) && (due || a.othersHave(board, i)) {
				return fmt.Sprintf("it lacks %s, which was acknowledged at %s", describeItem(a.cast, m, i), a.timeline.Stamp(t.post.Acked))
			}
			continue
		}
		if closed := board.Closed.has(i); closed && t.closing == nil || !closed && owed(t.closing) {
			return fmt.Sprintf("it has %s as closed: %t", describeItem(a.cast, m, i), closed)
		}
		for choice, total := range own {
			least, _ := slices.BinarySearch(t.acked[choice], settled+1)
			most, _ := slices.BinarySearch(t.sent[choice], board.At+1)
			if int(total) < least || int(total) > most {
				return fmt.Sprintf("it has %d votes for choice %d of %s, where there are %d to %d", total, choice+1, describeItem(a.cast, m, i), least, most)
			}
		}
	}
	return ""
}

// othersHave reports whether another board of the same instant has an item that was acknowledged AgreeWithin before.
func (a *agreement) othersHave(board *Board, item int) bool {
	meeting := a.cast.Attendees[board.Holders[0]].Meeting
	if post := a.truths[meeting][item].post; post == nil || post.Acked == 0 || post.Acked > board.At.Add(-AgreeWithin) {
		return false
	}
	return slices.ContainsFunc(a.records.Messages.Boards, func(other *Board) bool {
		return other.At == board.At && a.cast.Attendees[other.Holders[0]].Meeting == meeting && other.Held.has(item)
	})
}

func choicesOf(item *cast.Item) int {
	switch item.Kind {
	case protocol.Question:
		return 1
	case protocol.Poll:
		return cast.PollOptions
	default:
		return 0
	}
}
