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

// patience is the longest that a client waits for an answer before it hangs up, to be within the deadline.
const patience = deadline - 100*time.Millisecond

// Session checks one client's requests and their answers, over all of its connections.
type Session struct {
	collector *Collector
	person    *cast.Person
	group     *Group // nil for a sender

	pending []request
	views   map[uint64]protocol.View // as sent, by version, from the last acknowledged on
	acked   uint64                   // the highest version acknowledged
	joined  bool                     // a join has been acknowledged
	leaving bool                     // a leave has been sent, and so may have been saved
	left    bool                     // a leave has been acknowledged
	stated  uint64                   // the highest version sent
	saved   mono.Time                // when it last asked for what a relay then acknowledged as on disk
	lost    bool                     // a relay has said that it is no more
	latest  *Call                    // on which it last asked to join
	homes   []int                    // the relays that it has asked to join

	unsaved []change    // oldest first
	dials   []mono.Time // of the last dialSpan
	raised  mono.Time   // since when its hand has waited for an answer, or zero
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
func NewAttendeeSession(collector *Collector, attendee *cast.Attendee) *Session {
	session := NewSenderSession(collector, &attendee.Person)
	session.group = &collector.records.Groups[attendee.Group]
	return session
}

// NewSenderSession starts on a sender's signalling.
func NewSenderSession(collector *Collector, person *cast.Person) *Session {
	return &Session{collector: collector, person: person, views: map[uint64]protocol.View{}}
}

// Left reports whether the relay has acknowledged the end of the session.
func (s *Session) Left() bool { return s.left }

// Sent records a message that the client sent.
func (s *Session) Sent(at mono.Time, call *Call, message *protocol.Message) {
	if message.Type == protocol.Ping || message.Type.IsAnswer() { // these get no Ack
		return
	}
	r := request{call: call, id: message.ID, kind: message.Type, at: at, acked: s.acked, resumes: message.Type == protocol.Join && message.Resume != ""}
	if message.Type == protocol.Join && !r.resumes {
		s.startAfresh(at, r)
		r.changes = true
	}
	if message.Type == protocol.Join {
		s.latest = call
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

// startAfresh begins a new session, which owes nothing. The last must have been ended by somebody's word.
func (s *Session) startAfresh(at mono.Time, r request) {
	if s.joined && !s.lost && !s.leaving {
		s.violate(audit.AcksSurvive, at, r, "its acknowledged session was given up for a new one")
	}
	if s.latest != nil && s.group == nil {
		s.collector.records.Rejoined = append(s.collector.records.Rejoined, s.person.Name)
	}
	s.acked, s.stated, s.joined, s.lost, s.leaving, s.homes = 0, 0, false, false, false, nil
}

// Received records a message that the client got.
func (s *Session) Received(at mono.Time, call *Call, message *protocol.Message) {
	s.Tick(at)
	if message.Type == protocol.Closed {
		s.closed(at, call, message.Reason)
	}
	if message.Type != protocol.Ack && message.Type != protocol.Refused {
		return
	}
	i := slices.IndexFunc(s.pending, func(r request) bool { return r.call == call && r.id == message.ID })
	if i < 0 {
		return
	}
	r := s.pending[i]
	s.pending = slices.Delete(s.pending, i, i+1)
	s.collector.check(audit.ExplicitRefusal)
	if message.Type == protocol.Ack {
		s.acknowledged(at, r, message.View)
	} else {
		s.refused(at, r, message.Reason)
	}
}

func (s *Session) acknowledged(at mono.Time, r request, held *protocol.View) {
	if r.resumes && s.left {
		s.collector.check(audit.AcksSurvive)
		s.violate(audit.AcksSurvive, at, r, "a session that had left was resumed")
		return
	}
	if r.resumes && s.joined || r.kind == protocol.Recall {
		s.checkHeld(at, r, held)
	}
	s.joined = s.joined || r.kind == protocol.Join
	if r.changes || r.kind == protocol.Join || r.kind == protocol.Recall {
		s.saved = max(s.saved, r.at)
	}
	if r.changes {
		s.checkSaved(at, r)
	}
	s.left = s.left || r.kind == protocol.Leave
	s.acked = max(s.acked, r.version)
	if held != nil {
		s.settle(at, held.Version)
	}
	s.settle(at, r.version)
	if r.kind == protocol.SetView && s.group != nil && s.collector.calm(r.at, at) {
		s.group.Ack.AddDuration(at.Sub(r.at))
		s.group.AckExcess.AddDuration(at.Sub(r.at) - r.call.RoundTrip)
	}
	if len(s.pending) == 0 {
		maps.DeleteFunc(s.views, func(version uint64, _ protocol.View) bool { return version < s.acked })
	}
}

func (s *Session) checkSaved(at mono.Time, r request) {
	s.collector.check(audit.AcksSurvive)
	if ack := s.exchange(at, r); s.collector.hasty(ack) {
		s.collector.records.HastyAcks = append(s.collector.records.HastyAcks, ack)
	}
}

func (s *Session) exchange(answered mono.Time, r request) Exchange {
	way := r.call.RoundTrip / 2
	return Exchange{audit.Span{From: r.at.Add(way), To: max(r.at.Add(way), answered.Add(-way))}, s.person.Name, r.call.Relay, r.kind}
}

// checkHeld wants the session to hold the view last acknowledged before the request, or a later one.
func (s *Session) checkHeld(at mono.Time, r request, held *protocol.View) {
	s.collector.check(audit.AcksSurvive)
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
	gone := s.ends(r, reason)
	unfound := reason == protocol.NoQuorum && (r.resumes || r.kind == protocol.Recall)
	switch {
	case reason == "":
		s.violate(audit.ExplicitRefusal, at, r, "%s was refused with no reason", r.kind)
	case r.resumes && s.left && gone:
		s.collector.check(audit.AcksSurvive)
	case s.leaving && reason == protocol.Ended:
	case (gone || unfound) && s.joined && !s.left:
		s.collector.check(audit.AcksSurvive)
		s.lost = s.lost || gone
		s.collector.records.LostSessions = append(s.collector.records.LostSessions, LostSession{
			Exchange: s.exchange(at, r), Reason: reason, Unsaved: r.resumes && (s.stated > s.acked || s.leaving), Saved: s.saved, Homes: slices.Clone(s.homes),
		})
	}
}

// ends reports whether a refusal denies the client its session. To a resume, any does that does not send it to another relay.
func (s *Session) ends(r request, reason protocol.Reason) bool {
	switch reason {
	case protocol.Ended, protocol.BadToken:
		return true
	case protocol.Full, protocol.Overloaded, protocol.Draining, protocol.Stranded, protocol.RateLimited, protocol.TimedOut, protocol.NoQuorum:
		return false
	default:
		return (r.resumes || r.kind == protocol.Closed) && (reason != protocol.Superseded || r.call == s.latest)
	}
}

// closed takes the relay's closing of a connection as a refusal: of its resume, if that is still open.
func (s *Session) closed(at mono.Time, call *Call, reason protocol.Reason) {
	r := request{call: call, kind: protocol.Closed, at: at.Add(-call.RoundTrip)}
	if i := slices.IndexFunc(s.pending, func(r request) bool { return r.call == call && r.resumes }); i >= 0 {
		r = s.pending[i]
	}
	s.refused(at, r, reason)
	s.Died(at, call)
}

// Hangup says that the client has closed a connection. That is no excuse if it had waited for an answer as long as it could.
func (s *Session) Hangup(at mono.Time, call *Call) {
	s.Tick(at)
	if i := slices.IndexFunc(s.pending, func(r request) bool { return r.call == call }); i >= 0 && at.Sub(s.pending[i].at) >= patience {
		s.collector.check(audit.ExplicitRefusal)
		s.collector.records.Unanswered = append(s.collector.records.Unanswered, s.exchange(at, s.pending[i]))
	}
	s.Died(at, call)
}

// Died says that a connection has ended, which excuses the answers not yet due.
func (s *Session) Died(at mono.Time, call *Call) {
	s.Tick(at)
	s.pending = slices.DeleteFunc(s.pending, func(r request) bool { return r.call == call })
}

// Tick says that everything up to an instant has been observed.
func (s *Session) Tick(now mono.Time) {
	for len(s.pending) > 0 && now.Sub(s.pending[0].at) > deadline {
		r := s.pending[0]
		s.pending = s.pending[1:]
		s.collector.check(audit.ExplicitRefusal)
		s.violate(audit.ExplicitRefusal, r.at, r, "%s %d got no answer in 3 s", r.kind, r.id)
	}
}

// FirstAnswer counts how the client's first join ended, after every relay that it tried.
func (s *Session) FirstAnswer(admitted bool) {
	counts := &s.collector.records.Counts
	switch {
	case !admitted:
		counts.Refused++
		if !s.person.Founder && s.group != nil {
			s.collector.records.Unadmitted = append(s.collector.records.Unadmitted, s.person.Number)
		}
	case s.person.Founder && s.group != nil:
		counts.Attendees++
		s.group.Founders++
	case s.person.Founder:
		counts.Senders++
	}
}

func (s *Session) violate(promise string, at mono.Time, r request, format string, args ...any) {
	s.collector.violate(promise, at, s.person.Name, r.call.Relay, format, args...)
}

func cloneView(view *protocol.View) protocol.View {
	clone := protocol.View{Version: view.Version, Tiles: append([]protocol.Tile(nil), view.Tiles...)}
	if view.Stage != nil {
		clone.Stage = new(*view.Stage)
	}
	return clone
}
