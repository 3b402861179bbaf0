package witness

import (
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

func view(version uint64) *protocol.View {
	return &protocol.View{Version: version, Tiles: []protocol.Tile{{Source: protocol.SourceID(version)}}}
}

// exchange sends a request and gets its answer 10 ms later.
func exchange(s *Session, offset time.Duration, call *Call, request, answer protocol.Message) {
	request.ID, answer.ID = uint64(offset), uint64(offset)
	s.Sent(at(offset), call, &request)
	s.Received(at(offset+10*ms), call, &answer)
}

var (
	ack      = protocol.Message{Type: protocol.Ack}
	resume   = protocol.Message{Type: protocol.Join, Resume: "secret"}
	ended    = protocol.Message{Type: protocol.Refused, Reason: protocol.Ended}
	noQuorum = protocol.Message{Type: protocol.Refused, Reason: protocol.NoQuorum}
)

// joined returns a session that has views 1 and 2 acknowledged, and 3 sent, when its connection dies.
func joined(r *rig) *Session {
	s, call := NewAttendeeSession(r.collector, &r.cast.Attendees[0]), &Call{Relay: west1}
	exchange(s, 100*ms, call, protocol.Message{Type: protocol.Join, View: view(1)}, ack)
	exchange(s, 200*ms, call, protocol.Message{Type: protocol.SetView, View: view(2)}, ack)
	s.Sent(at(300*ms), call, &protocol.Message{Type: protocol.SetView, ID: 1, View: view(3)})
	s.Hangup(at(fault), call)
	return s
}

func TestAcksSurvive(t *testing.T) {
	holds := func(held *protocol.View) protocol.Message { return protocol.Message{Type: protocol.Ack, View: held} }
	one := []scenario.Event{crash("west-1", 0)}
	for name, test := range map[string]struct {
		events          []scenario.Event
		request, answer protocol.Message
		words           []string
	}{
		"the acknowledged view":  {one, resume, holds(view(2)), nil},
		"a later one":            {one, resume, holds(view(3)), nil},
		"an older one":           {one, resume, holds(view(1)), []string{"attendee-0 on west-2", "found view 1, but view 2"}},
		"none":                   {one, resume, ack, []string{"found view 0"}},
		"an invented one":        {one, resume, holds(view(4)), []string{"never sent"}},
		"an altered one":         {one, resume, holds(&protocol.View{Version: 2}), []string{"never sent"}},
		"an older one recalled":  {one, protocol.Message{Type: protocol.Recall}, holds(view(1)), []string{"recall found view 1"}},
		"forgotten":              {one, resume, ended, []string{"refused as ended"}},
		"refused with two out":   {append(one, crash("east-1", 0)), resume, noQuorum, nil},
		"refused with one out":   {one, resume, noQuorum, []string{"refused as no_quorum"}},
		"forgotten with two out": {append(one, crash("east-1", 0)), resume, ended, []string{"refused as ended"}},
		"wrong with two out":     {append(one, crash("east-1", 0)), resume, holds(view(1)), []string{"found view 1"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, events(test.events...))
			s := joined(r)
			for index := range test.events {
				r.strike(index)
			}
			exchange(s, fault+time.Second, &Call{Relay: west2}, test.request, test.answer)
			r.finish(10 * time.Second)
			r.expect(audit.AcksSurvive, test.words...)
		})
	}
}

func TestWhatHasEndedStaysEnded(t *testing.T) {
	r := newRig(t, nil)
	s, call := joined(r), &Call{Relay: west2}
	exchange(s, 3*time.Second, call, protocol.Message{Type: protocol.Leave}, ack)
	exchange(s, 4*time.Second, call, resume, ended)
	r.expect(audit.AcksSurvive)
	exchange(s, 5*time.Second, call, resume, ack)
	r.expect(audit.AcksSurvive, "had left was resumed")

	r = newRig(t, nil)
	r.cast.Senders[0].Leaves = time.Second
	v := r.watch(stage)
	v.Listed(at(1100*ms), 0, idOf(0), false)
	r.expect(audit.AcksSurvive)
	v.Listed(at(9*time.Second), 0, idOf(0), true)
	r.expect(audit.AcksSurvive, "sender-0", "listed again")
}

func TestRequestsAreAnswered(t *testing.T) {
	for name, test := range map[string]struct {
		plant func(*Session, *Call)
		words []string
	}{
		"acknowledged": {func(s *Session, c *Call) { s.Received(at(5900*ms), c, &protocol.Message{Type: protocol.Ack, ID: 9}) }, nil},
		"refused": {func(s *Session, c *Call) {
			s.Received(at(4*time.Second), c, &protocol.Message{Type: protocol.Refused, ID: 9, Reason: protocol.NoQuorum})
		}, nil},
		"no reason": {func(s *Session, c *Call) {
			s.Received(at(4*time.Second), c, &protocol.Message{Type: protocol.Refused, ID: 9})
		}, []string{"no reason"}},
		"late":            {func(s *Session, c *Call) { s.Received(at(6100*ms), c, &protocol.Message{Type: protocol.Ack, ID: 9}) }, []string{"view 9 got no answer"}},
		"never":           {func(*Session, *Call) {}, []string{"3.000s attendee-0 on west-2"}},
		"connection died": {func(s *Session, c *Call) { s.Hangup(at(5*time.Second), c) }, nil},
		"died too late":   {func(s *Session, c *Call) { s.Hangup(at(7*time.Second), c) }, []string{"no answer"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			s, call := joined(r), &Call{Relay: west2}
			s.Sent(at(3*time.Second), call, &protocol.Message{Type: protocol.SetView, ID: 9, View: view(4)})
			test.plant(s, call)
			s.Tick(at(10 * time.Second))
			r.expect(audit.ExplicitRefusal, test.words...)
		})
	}
}

func TestOnlyItsOwnLeaveEndsASession(t *testing.T) {
	for reason, words := range map[protocol.Reason][]string{protocol.Ended: nil, protocol.BadToken: {"refused as bad_token"}} {
		r := newRig(t, nil)
		s, first, second := joined(r), &Call{Relay: west2}, &Call{Relay: east1}
		exchange(s, 3*time.Second, first, resume, protocol.Message{Type: protocol.Ack, View: view(2)})
		s.Sent(at(4*time.Second), first, &protocol.Message{Type: protocol.Leave, ID: 1})
		s.Hangup(at(4500*ms), first)
		exchange(s, 5*time.Second, second, resume, protocol.Message{Type: protocol.Refused, Reason: reason})
		r.finish(10 * time.Second)
		r.expect(audit.AcksSurvive, words...)
	}
}

func TestAnOutageExcusesOnlyTheSessionsThatItTouchesAndWhileItLasts(t *testing.T) {
	const second = time.Second
	wiped := func(relay string, at time.Duration) scenario.Event {
		return scenario.Event{Kind: scenario.Crash, At: at, Victim: relay, Lasts: second, Disk: scenario.EmptyDisk}
	}
	refused := []string{"was refused as"}
	for name, test := range map[string]struct {
		events []scenario.Event
		answer protocol.Message
		words  []string
	}{
		"two of its region are out":  {[]scenario.Event{crash("west-1", 0), crash("west-3", 0)}, noQuorum, nil},
		"two of another are":         {[]scenario.Event{crash("east-1", 0), crash("east-2", 0)}, noQuorum, refused},
		"they are long back":         {[]scenario.Event{crash("west-1", second), crash("west-3", second)}, noQuorum, refused},
		"two lost their disks":       {[]scenario.Event{wiped("west-1", fault), wiped("west-3", fault)}, ended, nil},
		"one did":                    {[]scenario.Event{wiped("west-1", fault), crash("west-3", second)}, ended, refused},
		"two did, one after another": {[]scenario.Event{wiped("west-1", fault), wiped("west-3", 7*second)}, ended, refused},
		"two of another region did":  {[]scenario.Event{wiped("east-1", fault), wiped("east-2", fault)}, ended, refused},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(s *scenario.Scenario) { s.Regions[1].Relays, s.Events = 3, test.events })
			s := joined(r)
			for index := range test.events {
				r.strike(index)
			}
			exchange(s, 12*second, &Call{Relay: west2}, resume, test.answer)
			r.finish(15 * second)
			r.expect(audit.AcksSurvive, test.words...)
		})
	}
}

func TestAnAcknowledgementCannotComeBeforeItsSave(t *testing.T) {
	isolate := func(lasts time.Duration) func(*scenario.Scenario) {
		return events(scenario.Event{Kind: scenario.Isolate, At: fault, Victim: "west-1", Lasts: lasts})
	}
	hasty := []string{"a view was acknowledged within 10ms"}
	for name, test := range map[string]struct {
		edit  func(*scenario.Scenario)
		words []string
	}{
		"after a round trip":     {func(s *scenario.Scenario) { s.LAN.Delay = 5 * ms }, nil},
		"within one":             {func(s *scenario.Scenario) { s.LAN.Delay = 6 * ms }, hasty},
		"while cut off":          {isolate(0), hasty},
		"just as the cut healed": {isolate(1005 * ms), nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, test.edit)
			s := NewAttendeeSession(r.collector, &r.cast.Attendees[0])
			for index := range r.cast.Scenario.Events {
				r.strike(index)
			}
			exchange(s, fault+time.Second, &Call{Relay: west1}, protocol.Message{Type: protocol.SetView, View: view(1)}, ack)
			r.finish(5 * time.Second)
			r.expect(audit.AcksSurvive, test.words...)
		})
	}
}
