package crowd

import (
	"math/rand/v2"
	"slices"

	"trunkline/internal/auth/token"
	"trunkline/internal/clientcore"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// nobodySpeaks is the notice that a stage which follows the floor has nobody to show.
const nobodySpeaks protocol.Reason = "nobody_speaks"

// attendee watches a meeting. It knows of senders and switches only what its relay tells it.
type attendee struct {
	member
	script *cast.Attendee
	viewer *witness.Viewer
	ears   *witness.Listener
	part   *participant
	choice choice
	ahead  choice // with the notices that were answered before their turn
	picks  *rand.Rand

	stated                     *protocol.View    // to this session; nil before the first
	staged                     protocol.SourceID // by the last view that reached a relay
	reviewAt, pageAt, pesterAt mono.Time
	handAt                     mono.Time
	admitted                   bool
}

func newAttendee(l *loop, script *cast.Attendee) {
	a := &attendee{script: script, choice: newChoice(l.cast, script), reviewAt: mono.Never, pageAt: mono.Never, pesterAt: mono.Never, handAt: mono.Never}
	a.random, a.bare, a.lag = l.cast.Random(cast.ForAttendee, script.Number), script.Bare, &l.strain.Lag
	a.picks = rand.New(rand.NewPCG(a.random.Uint64(), a.random.Uint64()))
	a.session = witness.NewAttendeeSession(l.collector, script)
	a.thin, a.choice.fixed = !l.cast.Groups[script.Group].Roomy, l.Issued != nil && !script.View.Follow
	a.enrol(l, &script.Person, a, script.View.Access)
	if script.Office != nil {
		a.office = l.officeOf(script.Office)
		a.down.office, a.up.office, a.up.uplink = a.office, a.office, netem.NewLink(script.Office.Line, a.random.Uint64(), 0)
	}
}

func (a *attendee) enter(config *clientcore.Config) token.Role {
	if view := a.script.View; a.viewer == nil {
		a.viewer = witness.NewViewer(a.loop.collector, a.script, a.clock)
		a.ears = witness.NewListener(a.loop.collector, a.script)
		a.choice.page(a.picks)
		vacant, _ := a.choice.decide()
		a.viewer.Want(a.clock, vacant)
		a.viewer.Seats(a.clock, a.choice.tileSeats())
		if view.PageEvery > 0 {
			a.pageAt = a.clock.Add(cast.Within(a.picks, view.PageEvery))
		}
		if view.KeyframeRequests > 0 {
			a.pesterAt = a.clock.Add(cast.Within(a.picks, view.KeyframeRequests))
		}
	}
	a.viewer.NewSession()
	a.stated, config.Again = nil, a.admitted
	config.Slots, config.HTTPS = max(1, a.choice.slots()), a.script.View.HTTPS
	config.Media = receive.Hooks{Packet: a.handUp, NACK: a.nacked, Missed: a.missed, Sound: a.sound}
	config.Voices = a.choice.meeting.Audio.Voices
	return a.participate(config)
}

func (a *attendee) joining(c *call) {
	c.witness = witness.NewLastMile(a.viewer, c.Relay)
	c.witness.LabDropped = func() bool { return a.loop.RealNetwork || c.dropped() || a.loop.mayHaveLost(c) }
	a.ears.Brief(c.witness)
	if a.bare && a.admitted {
		a.viewer.Unheard()
	}
	a.viewer.Home(a.clock, c.Relay)
}

func (a *attendee) connected(c *call) {
	c.witness.Connected(a.clock)
	a.viewer.Seated(a.clock)
	a.ears.Home(a.clock, c.Relay)
	a.part.moved(c.Relay)
	if !a.admitted {
		a.admitted = true
		a.viewer.Admitted(a.clock, c.RoundTrip)
	}
}

func (a *attendee) disconnected() {
	a.viewer.Home(a.clock, witness.Nowhere)
	a.ears.Home(a.clock, witness.Nowhere)
	a.part.moved(witness.Nowhere)
}

func (a *attendee) turnedAway() {
	a.viewer.TurnedAway(a.clock)
	a.ears.TurnedAway(a.clock)
}

func (a *attendee) sound(packet *receive.Packet) {
	if a.phase == present {
		a.ears.Hear(a.clock, packet.Source, packet.Origin, packet.Payload)
	}
}

func (a *attendee) handUp(packet *receive.Packet) {
	if a.phase == present {
		a.viewer.HandUp(a.clock, packet.Source, packet.Origin, packet.Payload)
	}
}

func (a *attendee) nacked(slot int, seq uint16) {
	a.nacking = true
	if c, ssrc := a.slotOf(slot); c != nil {
		c.witness.NACKed(a.clock, ssrc, seq)
	}
}

func (a *attendee) missed(slot int, number uint16) {
	if c, _ := a.slotOf(slot); c != nil {
		c.witness.Missed(a.clock, number)
	}
}

func (a *attendee) hear(message *protocol.Message) {
	switch message.Type {
	case protocol.Sources:
		a.choice.hear(message, a.loop.senders, func(sender int, id protocol.SourceID, present bool) {
			a.viewer.Listed(a.clock, sender, id, present)
		})
		a.ears.Told(a.clock, message, a.loop.senders)
	case protocol.Floor:
		if speaker := a.choice.speaker(); message.Source == 0 && speaker != cast.Nobody && a.script.View.Follow {
			a.viewer.Notice(a.clock, speaker, nobodySpeaks)
		}
		a.choice.hear(message, nil, nil)
	case protocol.Standing:
		before := a.choice.panel
		a.choice.hear(message, a.loop.senders, nil)
		if slices.Equal(before, a.choice.panel) {
			return
		}
		a.viewer.ToldOfPanel(a.clock, a.choice.panel)
	case protocol.Ack:
		a.viewer.Heard(a.clock)
		return
	case protocol.NewActivity:
		a.part.hear(message.Activity)
		return
	case protocol.Status:
		if sender := a.choice.sender(message.Source); sender != cast.Nobody {
			a.viewer.Status(a.clock, sender, message.Reason, message.Layer != nil)
			a.ears.CameraNotice(a.clock, sender, message.Reason)
		}
		a.ears.Notice(a.clock, message.Source, message.Reason)
		return
	default:
		return
	}
	a.reviewAt = min(a.reviewAt, a.clock)
}

func (a *attendee) cue() mono.Time {
	return min(a.reviewAt, a.pageAt, a.pesterAt, a.handAt, a.part.cue())
}

func (a *attendee) act() {
	switch view := a.script.View; {
	case a.pesterAt <= a.clock:
		a.pesterAt = a.pesterAt.Add(view.KeyframeRequests)
		if a.client != nil {
			a.client.RequestKeyframes(a.clock)
		}
	case a.part.cue() <= a.clock:
		a.part.act()
	case a.handAt <= a.clock:
		a.raiseHand()
	case a.pageAt <= a.clock:
		a.pageAt = a.pageAt.Add(view.PageEvery)
		a.choice.page(a.picks)
		a.review()
	default:
		a.reviewAt = mono.Never
		a.review()
	}
}

// review states the view again if what the attendee knows has changed it.
func (a *attendee) review() {
	a.viewer.HeardFloor(a.clock, a.choice.speaker())
	wants, view := a.choice.decide()
	a.viewer.Want(a.clock, wants)
	a.viewer.Seats(a.clock, a.choice.tileSeats())
	if !a.down.holdsAnswered() {
		a.state(view)
	}
}

func (a *attendee) state(view protocol.View) {
	if a.client != nil && (a.stated == nil || !sameView(a.stated, &view)) {
		a.stated = &view
		a.session.Changed(a.clock, a.client.SetView(view, a.clock))
	}
}

func (a *attendee) answerAhead(message *protocol.Message) {
	if !a.down.holdsAnswered() {
		listings := a.ahead.listings[:0]
		listings = append(listings, a.choice.listings...)
		a.ahead = a.choice
		a.ahead.listings = listings
	}
	a.ahead.hear(message, a.loop.senders, func(int, protocol.SourceID, bool) {})
	_, view := a.ahead.decide()
	a.state(view)
}

func (a *attendee) signalled(bytes int) { a.viewer.Signalled(bytes) }

func (a *attendee) spoke(request *protocol.Message, due, sent mono.Time) {
	if view := request.View; view != nil && view.Stage != nil && view.Stage.Source != a.staged {
		a.staged = view.Stage.Source
		a.viewer.AskedForStage(due, sent)
	}
}

func (a *attendee) afterEnd(event audit.Event) {
	a.viewer.EventEnded(event)
	a.ears.EventEnded(event)
	a.part.afterEnd(event)
}

func (a *attendee) afterStart(event audit.Event) {
	a.viewer.EventStarted(event)
	a.ears.EventStarted(event)
	a.part.afterStart(event)
	if event.Kind == scenario.Hands {
		stated, random := event.Stated(a.loop.cast.Scenario), a.loop.cast.Random(cast.ForHands, event.Index*len(a.loop.cast.Attendees)+a.script.Number)
		if random.Float64() < stated.Share {
			a.handAt = min(a.handAt, event.Start.Add(cast.Within(random, stated.Lasts)))
		}
	}
}

func (a *attendee) raiseHand() {
	a.session.Raised(a.clock)
	if a.client == nil { // between two sessions
		a.handAt = max(a.rejoinAt, a.clock)
		return
	}
	a.handAt = mono.Never
	a.client.Order(protocol.Message{Type: protocol.SetHand, Raised: true}, a.clock, func(_ *protocol.Message, refusal *clientcore.Refusal) {
		a.session.HandAnswered(a.clock, refusal == nil)
	})
}

func (a *attendee) tick() { a.viewer.Tick(a.clock) }

func (a *attendee) retire() {
	a.viewer.Close(a.clock)
	a.ears.Close(a.clock)
	a.part.retire()
	for _, c := range a.calls {
		c.witness = nil
	}
}

func (a *attendee) count(status *Status, relay int) {
	status.Attendees++
	status.AttendeesAt[relay]++
}
