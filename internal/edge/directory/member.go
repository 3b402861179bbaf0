package directory

import (
	"slices"
	"time"

	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// View is the part of a client that shows sources.
type View interface {
	// Follows reports whether its stage follows the floor.
	Follows() bool
	// HeardAt is when its last packet came.
	HeardAt() mono.Time
	// Vouched says that the client has only now been told of a source, which it may be showing already.
	Vouched(now mono.Time, id protocol.SourceID)
}

// Client describes a Member.
type Client struct {
	Outbox *notice.Outbox
	View   View
	Head   feed.Head
	Sender bool
	// Crew says that it also has what is off air.
	Crew bool
	// ArrivedAt is when it came from another relay or room, or zero.
	ArrivedAt mono.Time
	// GoneIn has the incarnations in which it has seen sources end.
	GoneIn map[protocol.SourceID]uint32
}

// Member is one client's part in a meeting: what it has been told, and may be.
type Member struct {
	Client
	meeting  *Meeting
	listOwed bool // it has not had the full list of sources yet
	omitted  omitted
	bareEnds bareEnds
	unnamed  protocol.SourceID // the last speaker in whose place it was told of nobody
	pins     []pinRequest
}

// Admit tells a client of the meeting. One that resumes keeps its old list until this shard's can
// be whole: an empty one would make it drop its view.
func (m *Meeting) Admit(now mono.Time, client Client, gone []protocol.SourceID) *Member {
	mb := &Member{Client: client, meeting: m, listOwed: client.ArrivedAt != 0, bareEnds: bareEnds{}}
	for _, id := range gone {
		if mb.GoneIn[id] == 0 {
			mb.bareEnds[id] = 0
		}
	}
	if mb.listOwed {
		m.resumed++
	} else {
		mb.Outbox.Send(mb.list())
	}
	m.add(now, mb)
	return mb
}

// AdmitFrom admits the member of another room, which has yet to leave that. It may have seen any source go,
// so its list is emptied, and is filled as homes vouch for their sources.
func (m *Meeting) AdmitFrom(now mono.Time, other *Member) *Member {
	mb := &Member{Client: other.Client, meeting: m, bareEnds: other.bareEnds}
	mb.ArrivedAt = now
	mb.Outbox.Send(mb.listOf(mb.mayKnowOf))
	m.add(now, mb)
	m.NoteMove(now)
	return mb
}

func (m *Meeting) add(now mono.Time, mb *Member) {
	if len(m.members) == 0 {
		m.openedAt = now
	}
	mb.omitted = omitted{}
	m.members = append(m.members, mb)
	m.heads.Count(mb.Head, +1)
	m.tellWatch() // at once, since a Publish must follow its Watch
	if m.speakerNotice != nil && mb.MayKnowSpeaker(m.ActiveSpeaker) {
		mb.Outbox.Send(m.speakerNotice)
	}
	if m.countNotice != nil {
		mb.Outbox.Send(m.countNotice)
	}
}

// Leave ends the membership, for good or so that it may resume. The last to leave ends the meeting's watch.
func (mb *Member) Leave(forGood bool) {
	m := mb.meeting
	if !forGood {
		m.dropped++
	}
	m.members = slices.DeleteFunc(m.members, func(other *Member) bool { return other == mb })
	m.heads.Count(mb.Head, -1)
	if len(m.members) > 0 {
		m.markChanged()
	} else {
		m.tellWatch()
	}
}

// Review gives a client that has moved its list of sources, once that can be whole. Call it a few times a second.
func (mb *Member) Review(now mono.Time) {
	if mb.listOwed {
		mb.tellWholeList(now)
	}
}

// gatherFor is how long the sources of far regions, and those that are moving too, take to be listed, unless a trunk lags.
const gatherFor = 2500 * time.Millisecond

// tellWholeList gives a client that has moved the list that replaces its own, and reports whether that could be whole yet.
// A sender that is moving too has until gatherFor to be vouched for.
func (mb *Member) tellWholeList(now mono.Time) bool {
	defer mb.tendPins(now)
	m := mb.meeting
	if m.speakerNotice == nil && now.Sub(mb.ArrivedAt) >= notice.UnknownAfter { // or it would go on believing its last relay
		m.speakerNotice = notice.New(protocol.Message{Type: protocol.Floor})
		m.tellAll(m.speakerNotice)
	}
	if mb.View.Follows() && now.Sub(mb.ArrivedAt) >= notice.StalledAfter { // its stage has left the last speaker that it knows
		mb.tellOfNobody()
	}
	gather := max(gatherFor, 2*m.Farthest+gatherFor/2) // a round trip for the entries, and one for their homes' word
	switch {
	case now.Sub(m.openedAt) < gather:
		return false
	case !slices.ContainsFunc(m.Listed, func(e *Entry) bool { return mb.Sees(e) && !mb.mayKnowOf(e) }):
		mb.Outbox.Send(mb.list())
	case now.Sub(mb.ArrivedAt) < gather:
		return false
	default:
		mb.Outbox.Send(mb.listOf(mb.mayKnowOf))
		mb.noteOmitted(now)
		mb.tellOfNobody()
	}
	mb.listOwed = false
	return true
}

// tellOfNobody says that nobody is the active speaker, if the client may not be told who has.
func (mb *Member) tellOfNobody() {
	if activeSpeaker := mb.meeting.ActiveSpeaker; activeSpeaker != mb.unnamed && !mb.MayKnowSpeaker(activeSpeaker) {
		mb.unnamed = activeSpeaker
		mb.Outbox.Send(notice.New(protocol.Message{Type: protocol.Floor}))
	}
}

func (mb *Member) noteOmitted(now mono.Time) {
	for _, e := range mb.meeting.Listed {
		if !mb.mayKnowOf(e) {
			mb.omitted[e.Key.ID] = now
		}
	}
	mb.meeting.NoteMove(now)
}
