package witness

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Session checks one client's requests and their answers, over all of its connections.
type Session struct {
	book   *Book
	person *cast.Person
	group  *Group // nil for a sender

	pending []request
	views   map[uint64]protocol.View // as sent, by version, from the last acknowledged on
	acked   uint64                   // the highest version acknowledged
	joined  bool                     // a join has been acknowledged
	leaving bool                     // a leave has been sent, and so may have been saved
	left    bool                     // a leave has been acknowledged
	stated  uint64                   // the highest version sent
	began   mono.Time                // when its first join was acknowledged
	homes   []int                    // the relays that it has asked to join
}

// Call is one signalling connection.
type Call struct {
	Relay     int
	RoundTrip time.Duration // the least that the last mile allows
}

type request struct {
	call    *Call
	id      uint64
	kind    protocol.Type
	at      mono.Time
	version uint64 // of the view that it carried
	acked   uint64 // the session's, when it was sent
	resumes bool
	changes bool // no relay can have saved before what it asks for
}

// NewAttendeeSession starts on an attendee's signalling.
func NewAttendeeSession(book *Book, attendee *cast.Attendee) *Session {
	session := NewSenderSession(book, &attendee.Person)
	session.group = &book.records.Groups[attendee.Group]
	return session
}

// NewSenderSession starts on a sender's signalling.
func NewSenderSession(book *Book, person *cast.Person) *Session {
	return &Session{book: book, person: person, views: map[uint64]protocol.View{}}
}

// Left reports whether the relay has acknowledged the end of the session.
func (s *Session) Left() bool { return s.left }

// Sent records a message that the client sent.
func (s *Session) Sent(at mono.Time, call *Call, message *protocol.Message) {
	if message.Type == protocol.Ping || message.Type == protocol.KeyframeTaken { // these get no Ack
		return
	}
	r := request{call: call, id: message.ID, kind: message.Type, at: at, acked: s.acked, resumes: message.Type == protocol.Join && message.Resume != ""}
	if message.Type == protocol.Join && !r.resumes {
		s.acked, s.stated, s.joined, s.leaving, s.homes = 0, 0, false, false, nil // a new session owes nothing
		r.changes = true
	}
	if message.Type == protocol.Join && !slices.Contains(s.homes, call.Relay) {
		s.homes = append(s.homes, call.Relay)
	}
	s.leaving = s.leaving || message.Type == protocol.Leave
	if view := message.View; view != nil {
		r.version, r.changes = view.Version, r.changes || view.Version > s.stated
		s.stated = max(s.stated, view.Version)
		s.views[view.Version] = cloneView(view)
	}
	s.pending = append(s.pending, r)
}

// Received records a message that the client got.
func (s *Session) Received(at mono.Time, call *Call, message *protocol.Message) {
	s.Tick(at)
	if message.Type != protocol.Ack && message.Type != protocol.Refused {
		return
	}
	i := slices.IndexFunc(s.pending, func(r request) bool { return r.call == call && r.id == message.ID })
	if i < 0 {
		return
	}
	r := s.pending[i]
	s.pending = slices.Delete(s.pending, i, i+1)
	s.book.check(audit.ExplicitRefusal)
	if message.Type == protocol.Ack {
		s.acknowledged(at, r, message.View)
	} else {
		s.refused(at, r, message.Reason)
	}
}

func (s *Session) acknowledged(at mono.Time, r request, held *protocol.View) {
	if r.resumes && s.left {
		s.book.check(audit.AcksSurvive)
		s.violate(audit.AcksSurvive, at, r, "a session that had left was resumed")
		return
	}
	if r.resumes && s.joined || r.kind == protocol.Recall {
		s.checkHeld(at, r, held)
	}
	if r.kind == protocol.Join && !s.joined {
		s.joined, s.began = true, at
	}
	if r.changes {
		s.checkSaved(at, r)
	}
	s.left = s.left || r.kind == protocol.Leave
	s.acked = max(s.acked, r.version)
	if r.kind == protocol.SetView && s.group != nil && s.book.calm(r.at, at) {
		s.group.Ack.AddDuration(at.Sub(r.at))
		s.group.AckExcess.AddDuration(at.Sub(r.at) - r.call.RoundTrip)
	}
	if len(s.pending) == 0 {
		maps.DeleteFunc(s.views, func(version uint64, _ protocol.View) bool { return version < s.acked })
	}
}

func (s *Session) checkSaved(at mono.Time, r request) {
	s.book.check(audit.AcksSurvive)
	if ack := s.exchange(at, r); s.book.hasty(ack) {
		s.book.records.HastyAcks = append(s.book.records.HastyAcks, ack)
	}
}

func (s *Session) exchange(answered mono.Time, r request) Exchange {
	way := r.call.RoundTrip / 2
	return Exchange{audit.Span{From: r.at.Add(way), To: max(r.at.Add(way), answered.Add(-way))}, s.person.Name, r.call.Relay, r.kind}
}

// checkHeld wants the session to hold the view last acknowledged before the request, or a later one.
func (s *Session) checkHeld(at mono.Time, r request, held *protocol.View) {
	s.book.check(audit.AcksSurvive)
	if held == nil {
		held = &protocol.View{}
	}
	sent, known := s.views[held.Version]
	switch {
	case held.Version < r.acked:
		s.violate(audit.AcksSurvive, at, r, "%s found view %d, but view %d had been acknowledged", r.kind, held.Version, r.acked)
	case held.Version != 0 && (!known || !reflect.DeepEqual(sent, cloneView(held))):
		s.violate(audit.AcksSurvive, at, r, "%s found a view %d that the client never sent: %+v", r.kind, held.Version, *held)
	}
}

func (s *Session) refused(at mono.Time, r request, reason protocol.Reason) {
	forgotten := reason == protocol.Ended || reason == protocol.BadToken
	unfound := reason == protocol.NoQuorum && (r.resumes || r.kind == protocol.Recall)
	switch {
	case reason == "":
		s.violate(audit.ExplicitRefusal, at, r, "%s was refused with no reason", r.kind)
	case r.resumes && s.left && forgotten:
		s.book.check(audit.AcksSurvive)
	case s.leaving && reason == protocol.Ended:
	case (forgotten || unfound) && s.joined && !s.left:
		s.book.check(audit.AcksSurvive)
		s.book.records.LostSessions = append(s.book.records.LostSessions, LostSession{
			Exchange: s.exchange(at, r), Reason: reason, Unsaved: r.resumes && (s.stated > s.acked || s.leaving), Began: s.began, Homes: slices.Clone(s.homes),
		})
	}
}

// Hangup says that a connection has died or been closed, which excuses the answers not yet due.
func (s *Session) Hangup(at mono.Time, call *Call) {
	s.Tick(at)
	s.pending = slices.DeleteFunc(s.pending, func(r request) bool { return r.call == call })
}

// Tick says that everything up to an instant has been observed.
func (s *Session) Tick(now mono.Time) {
	for len(s.pending) > 0 && now.Sub(s.pending[0].at) > deadline {
		r := s.pending[0]
		s.pending = s.pending[1:]
		s.book.check(audit.ExplicitRefusal)
		s.violate(audit.ExplicitRefusal, r.at, r, "%s %d got no answer in 3 s", r.kind, r.id)
	}
}

// FirstAnswer counts how the client's first join ended, after every relay that it tried.
func (s *Session) FirstAnswer(admitted bool) {
	counts := &s.book.records.Counts
	switch {
	case !admitted:
		counts.Refused++
	case s.person.Founder && s.group != nil:
		counts.Attendees++
		s.group.Founders++
	case s.person.Founder:
		counts.Senders++
	}
}

func (s *Session) violate(promise string, at mono.Time, r request, format string, args ...any) {
	s.book.violate(promise, at, s.person.Name, r.call.Relay, format, args...)
}

func cloneView(view *protocol.View) protocol.View {
	clone := protocol.View{Version: view.Version, Tiles: append([]protocol.Tile(nil), view.Tiles...)}
	if view.Stage != nil {
		clone.Stage = new(*view.Stage)
	}
	return clone
}
