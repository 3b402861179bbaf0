package directory

import (
	"slices"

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

// TellAiring takes the sources that have just come on air, or gone off it. Each client gets one message for them all.
func (m *Meeting) TellAiring(changed []*Entry) {
	var whole *notice.Notice
	for _, mb := range m.members {
		untold := func(e *Entry) bool { return mb.SeesOffAir(e) || !e.OffAir && !mb.mayKnowOf(e) }
		if !slices.ContainsFunc(changed, untold) {
			if whole == nil {
				whole = airing(changed)
			}
			mb.Outbox.Send(whole)
		} else if !mb.Crew {
			if own := slices.DeleteFunc(slices.Clone(changed), untold); len(own) > 0 {
				mb.Outbox.Send(airing(own))
			}
		}
	}
}

func airing(changed []*Entry) *notice.Notice {
	message := protocol.Message{Type: protocol.Sources}
	for _, e := range changed {
		if e.OffAir {
			addGone(&message, e.ID, e.Incarnation)
		} else {
			message.Sources = append(message.Sources, e.describe())
		}
	}
	return notice.New(message)
}

func ending(id protocol.SourceID, incarnation uint32) *notice.Notice {
	message := protocol.Message{Type: protocol.Sources}
	addGone(&message, id, incarnation)
	return notice.New(message)
}

func addGone(message *protocol.Message, id protocol.SourceID, incarnation uint32) {
	message.Gone = append(message.Gone, id)
	if incarnation == 0 {
		return
	}
	if message.GoneIn == nil {
		message.GoneIn = map[protocol.SourceID]uint32{}
	}
	message.GoneIn[id] = incarnation
}
