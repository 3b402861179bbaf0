package directory

import (
	"cmp"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// maxDatings is how many are kept for a stream. Without an older one, a client waits for a later keyframe.
const maxDatings = 8

// omitted is when each of some listed sources was dropped from a client's list. It took them
// to have ended then, as they may have, so a word from before that cannot list them again.
type omitted map[protocol.SourceID]mono.Time

// bareEnds is the sources that a client has seen end in an incarnation that it does not name. The one that is listed here
// may be earlier, with a home that has yet to hear of the end. So its word counts only once that news could have come,
// which is the time that is kept for each. That is set at the first word, by when the meeting knows how far news has to come.
type bareEnds map[protocol.SourceID]mono.Time

// vouching is what a source's home has said, and has been asked.
type vouching struct {
	liveAfter mono.Time                      // in any incarnation, since it was listed
	askedFor  mono.Time                      // the last move, for this incarnation
	next      [protocol.LayerCount]media.Seq // of each stream, by the last word
}

// NoteMove has the homes of all sources asked again, since a client has come from another relay.
func (m *Meeting) NoteMove(now mono.Time) {
	m.movedAt = now
	for _, e := range m.Listed {
		e.markChanged()
	}
}

// Omit precedes the removal of a source that is not known to have ended. The present members are told of it again only on a new word of its home.
func (e *Entry) Omit(now mono.Time) {
	for _, mb := range e.meeting.members {
		mb.omitted[e.Key.ID] = now
	}
	e.meeting.movedAt = now
}

func (e *Entry) askHome() {
	if m := e.meeting; e.Listed && e.vouching.askedFor < m.movedAt && len(m.members) > 0 {
		e.vouching.askedFor = m.movedAt
		m.demand.request(feed.AskHome{Source: e.Key, Since: m.movedAt})
	}
}

// ConfirmLiveness takes the answer of the source's home, and lists the source for the members that were waiting for it.
func (e *Entry) ConfirmLiveness(now mono.Time, event feed.Vouched) {
	before := e.vouching
	for layer, datings := range e.Datings {
		e.vouching.next[layer] = event.Datings[layer][1].From
		datings = append(datings, event.Datings[layer][:]...)
		e.Datings[layer] = slices.Delete(datings, 0, max(0, len(datings)-maxDatings))
	}
	m := e.meeting
	e.vouching.liveAfter = max(before.liveAfter, event.Asked)
	var listing *notice.Notice
	for _, mb := range m.members {
		if mb.doubtsUntil(e) <= before.liveAfter {
			continue
		}
		if before.liveAfter >= mb.ArrivedAt && before.next != e.vouching.next { // it has sent since, so its sender has not left
			delete(mb.bareEnds, e.Key.ID)
		}
		mb.awaitNewsOfEnd(e, event.Cut)
		if !mb.mayKnowOf(e) || !mb.Sees(e) {
			continue
		}
		if !mb.listOwed || !mb.tellWholeList(now) {
			if listing == nil {
				listing = e.listing()
			}
			mb.Outbox.Send(listing)
		}
		if m.ActiveSpeaker == e.Key.ID {
			mb.Outbox.Send(m.speakerNotice)
		}
		mb.View.Vouched(now, e.Key.ID)
	}
}

// awaitNewsOfEnd asks a source's home again, if its word has come too soon for one of bareEnds.
// No news crosses a partition, so the wait begins again for as long as there may be one.
func (mb *Member) awaitNewsOfEnd(e *Entry, cut bool) {
	newsBy, bare := mb.bareEnds[e.Key.ID]
	if e.vouching.liveAfter < mb.ArrivedAt || !bare {
		return
	}
	newsBy = cmp.Or(newsBy, mb.ArrivedAt.Add(mb.meeting.Farthest))
	if cut {
		newsBy = (e.vouching.liveAfter + 1).Add(mb.meeting.Farthest)
	}
	mb.bareEnds[e.Key.ID] = newsBy
	if e.vouching.liveAfter < newsBy {
		mb.meeting.demand.request(feed.AskHome{Source: e.Key, Since: e.vouching.liveAfter + 1})
	}
}

// doubtsUntil is the last time at which the client may have heard that a source has ended, and its home not.
func (mb *Member) doubtsUntil(e *Entry) mono.Time {
	if e.Incarnation < mb.GoneIn[e.Key.ID] {
		return mono.Never // this one is over, though its home may not know
	}
	return max(mb.ArrivedAt, mb.omitted[e.Key.ID], mb.bareEnds[e.Key.ID])
}

// doubtAnew has a source vouched for again if it has reached the incarnation in which a client saw it end. The word so far was of an earlier one.
func (e *Entry) doubtAnew(now mono.Time, earlier uint32) {
	for _, mb := range e.meeting.members {
		if goneIn := mb.GoneIn[e.Key.ID]; earlier < goneIn && goneIn <= e.Incarnation {
			mb.omitted[e.Key.ID] = now
			e.meeting.NoteMove(now)
		}
	}
}

// mayKnowOf reports whether a source is sure not to have ended before that. Nil is nobody.
func (mb *Member) mayKnowOf(e *Entry) bool {
	return e == nil || mb.doubtsUntil(e) <= e.vouching.liveAfter
}

// MayKnowSpeaker is false only while the client goes by its last relay's list. It is always true of a sender,
// which would take the floor back unless it heard at once that another has it.
func (mb *Member) MayKnowSpeaker(id protocol.SourceID) bool {
	return !mb.listOwed || mb.Sender || mb.mayKnowOf(mb.meeting.sources[id])
}
