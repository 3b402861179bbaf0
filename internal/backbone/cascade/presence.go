package cascade

import (
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
)

// notePresence tells OnChange if this relay has become a source's home, or has ceased to be.
func (n *Node) notePresence(e *entry) {
	here := e.home == n.Mesh.Self() && e.state != ended
	if was := e.stated; was != nil && (!here || was.Incarnation != e.Incarnation) {
		e.stated = nil
		n.OnChange(inspect.Change{Meeting: e.meeting.name, Source: was, Moved: e.state != ended})
	}
	if here && e.state == live && e.stated == nil {
		e.stated = &inspect.Source{ID: e.ID, Incarnation: e.Incarnation, Kind: e.Kind.Name(), Participant: e.Participant, Name: e.Name}
		n.OnChange(inspect.Change{Meeting: e.meeting.name, Source: e.stated, Here: true})
	}
}

// noteSender tells OnSender if a picture's sender has connected, or has lost its connection.
func (n *Node) noteSender(e *entry) {
	if e.Kind == media.Microphone || e.state == ended || e.noted != nil && *e.noted == e.state {
		return
	}
	e.noted = new(e.state)
	n.OnSender(e.meeting.name, e.Participant, e.state == live)
}
