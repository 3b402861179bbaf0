package directory

import (
	"trunkline/internal/edge/notice"
	"trunkline/protocol"
)

// A source that is off air is for the crew and for its own participant. To all others it has ended.

// Sees reports whether the client may have a source, and hear of it. Nil is one that is not listed.
func (mb *Member) Sees(e *Entry) bool { return e == nil || !e.OffAir || mb.SeesOffAir(e) }

// SeesOffAir reports whether it may have what a source sends off air.
func (mb *Member) SeesOffAir(e *Entry) bool { return mb.Crew || e.Participant == mb.Head.Participant }

// SetCrew tells the client of the sources that it gains or loses by that, and reports whether there are any.
func (mb *Member) SetCrew(crew bool) (changed bool) {
	if crew == mb.Crew {
		return false
	}
	mb.Crew = crew
	for _, e := range mb.meeting.Listed {
		if !e.OffAir || e.Participant == mb.Head.Participant {
			continue
		}
		changed = true
		if !crew {
			mb.Outbox.Send(ending(e.ID, e.Incarnation))
		} else if mb.mayKnowOf(e) {
			mb.Outbox.Send(e.listing())
		}
	}
	return changed
}

// tellAiring takes a source that has just come on air, or gone off it.
func (m *Meeting) tellAiring(e *Entry) {
	news := e.listing()
	if e.OffAir {
		news = ending(e.ID, e.Incarnation)
	}
	for _, mb := range m.members {
		if !mb.SeesOffAir(e) && (e.OffAir || mb.mayKnowOf(e)) {
			mb.Outbox.Send(news)
		}
	}
}

func ending(id protocol.SourceID, incarnation uint32) *notice.Notice {
	message := protocol.Message{Type: protocol.Sources, Gone: []protocol.SourceID{id}}
	if incarnation > 0 {
		message.GoneIn = map[protocol.SourceID]uint32{id: incarnation}
	}
	return notice.New(message)
}
