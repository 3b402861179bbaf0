package witness

import (
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// settleIn is the start of a subscription that the asked-layer share leaves out.
const settleIn = time.Second

// subscription is an attendee watching a source. Its frames run on when the layer asked for changes.
type subscription struct {
	layer protocol.Layer
	stage bool
	began mono.Time // the source was asked for
	since mono.Time // this layer was asked for
	track *track    // nil while the attendee has no relay

	firstFrame, lastFrame mono.Time
	lastLayer, standIn    protocol.Layer
	playedFrom            mono.Time // without a freeze, on this track
	lastPacket            mono.Time
	asAsked               mono.Time // when it last was not lowered
	unexplained           bool      // it has been reported
}

func (v *Viewer) subscribe(s *source, layer protocol.Layer, stage bool, at mono.Time) {
	switch {
	case !s.watching:
		s.watching, s.subscription = true, subscription{began: at, lastPacket: at}
		v.watched = append(v.watched, s)
	case layer == s.layer:
		s.stage = stage
		return
	default:
		v.endLayer(s, at)
		v.withdraw(s, at)
	}
	v.book.check(audit.ExplicitRefusal)
	s.layer, s.stage, s.since, s.asAsked = layer, stage, at, at
	if stage && v.attendee.View.Follow {
		at = v.switches.tookFloor(s.sender, max(v.admitted, v.homedAt, at.Add(-deadline)), at)
	}
	v.ask(s, at)
}

func (v *Viewer) unsubscribe(s *source, at mono.Time) {
	v.withdraw(s, at)
	end := min(at, v.book.ending(s.sender))
	if s.stage && v.attendee.View.Follow {
		// The relay rightly stops at the switch, which the attendee hears of later.
		end = v.switches.lostFloor(s.sender, s.since, end)
	}
	v.endLayer(s, end)
	v.subscribed += v.book.calmTime(s.began, end)
	v.endGap(s, end)
	s.watching, s.dropped, s.notice = false, at, ""
}

func (v *Viewer) ask(s *source, at mono.Time) {
	if v.relay != Nowhere && !v.unheard {
		s.track = v.book.track(v.relay, s)
		v.book.need(s.track, s.layer, at, +1)
	}
}

func (v *Viewer) withdraw(s *source, at mono.Time) {
	if s.track != nil {
		v.book.need(s.track, s.layer, at, -1)
		v.standIn(s, protocol.Low, at)
		s.endStretch()
		s.track = nil
	}
}

// endStretch tells the track how long the source has played, which saves telling it of each frame.
func (s *source) endStretch() {
	if s.playedFrom != 0 {
		for layer := s.lastLayer; layer < protocol.LayerCount; layer++ {
			s.track.Played[layer].add(Span{s.playedFrom, s.lastFrame})
		}
		s.playedFrom = 0
	}
}

// standIn says which layer plays in place of a shed one. Low means none, since it is always needed.
func (v *Viewer) standIn(s *source, layer protocol.Layer, at mono.Time) {
	if layer == s.standIn {
		return
	}
	if s.standIn != protocol.Low {
		v.book.need(s.track, s.standIn, at, -1)
	}
	if s.standIn = layer; layer != protocol.Low {
		v.book.need(s.track, layer, at, +1)
	}
}

// play records a decodable frame of a watched source.
func (v *Viewer) play(s *source, at mono.Time, tag *synth.Tag) {
	v.creditPlay(s, at)
	v.endGap(s, at)
	if s.firstFrame == 0 {
		s.firstFrame = at
	}
	if tag.Layer != s.lastLayer {
		s.lastFrame = at // so that the two stretches meet
		s.endStretch()
	}
	s.lastFrame, s.lastLayer = at, tag.Layer
	if tag.Layer >= s.layer {
		s.asAsked = at
	}
	if s.track != nil {
		if s.playedFrom == 0 {
			s.playedFrom = at
		}
		if tag.Layer < s.layer && s.notice != "" {
			v.standIn(s, tag.Layer, at)
		} else {
			v.standIn(s, protocol.Low, at)
		}
	}
	if v.book.calm(tag.Captured, at) {
		delays := &v.group.TileDelay
		if s.stage {
			delays = &v.group.StageDelay
		}
		delay := &delays.Rest
		if !tag.Key && tag.Captured.Sub(max(s.since, v.admitted)) >= settleIn {
			delay = &delays.Live
		}
		v.book.delays.AddDuration(delay, at.Sub(tag.Captured)-s.floor)
	}
}

// creditPlay counts the time since the last frame as played, unless it was a freeze.
func (v *Viewer) creditPlay(s *source, until mono.Time) {
	if !s.playing(until) {
		return
	}
	played := v.book.calmTime(max(s.lastFrame, s.since.Add(settleIn)), until).Seconds()
	v.group.Playing += played
	if s.lastLayer == s.layer {
		v.group.AsAsked += played
	}
}

func (v *Viewer) endGap(s *source, at mono.Time) {
	if s.lastFrame != 0 && !s.playing(at) {
		v.frozen += v.book.calmTime(s.lastFrame, at)
		v.book.records.Freezes.add(v.book.timeline.Start, s.lastFrame, at)
		s.endStretch()
	}
}

func (v *Viewer) endLayer(s *source, at mono.Time) {
	v.creditPlay(s, at)
	v.group.Subscribed += v.book.calmTime(s.since.Add(settleIn), at).Seconds()
}

// trackVacancies counts the time for which a slot had nobody to ask for as not at its layer. The
// cast has a sender for every slot, so a relay gains nothing by leaving one off its list.
func (v *Viewer) trackVacancies(at mono.Time, wants []Want) {
	if v.vacant == nil {
		v.vacant = make([]mono.Time, len(wants))
	}
	for slot, want := range wants {
		switch since := v.vacant[slot]; {
		case want.Sender == cast.Nobody && since == 0:
			v.vacant[slot] = at
		case want.Sender != cast.Nobody && since != 0:
			if v.vacant[slot] = 0; v.admitted != 0 && v.meeting.Seats > 0 {
				v.group.Subscribed += v.book.calmTime(max(since, v.admitted).Add(settleIn), at).Seconds()
			}
		}
	}
}

func (s *source) playing(now mono.Time) bool {
	return s.lastFrame != 0 && now.Sub(s.lastFrame) <= freeze
}

// checkExplained wants a notice for a subscription that has been silent or lowered for 3 s. A
// change of layer takes a while too, so being lowered has the same limit.
func (v *Viewer) checkExplained(s *source, now mono.Time) {
	silent := now.Sub(s.lastPacket) > deadline
	lowered := s.playing(now) && s.lastLayer < s.layer && now.Sub(s.asAsked) > deadline
	if !silent && !lowered {
		s.unexplained = s.unexplained && now.Sub(s.asAsked) > deadline
		return
	}
	since := s.asAsked
	if silent {
		since = s.lastPacket
	}
	if s.unexplained || s.notice != "" || s.noticed >= since || v.relay == Nowhere {
		return
	}
	s.unexplained = true
	if silent {
		v.violate(audit.ExplicitRefusal, now, "no media of %s %s for 3 s, and no notice", v.book.describe(s.sender), s.layer)
	} else {
		v.violate(audit.ExplicitRefusal, now, "%s has played at %s instead of %s for 3 s, with no notice", v.book.describe(s.sender), s.lastLayer, s.layer)
	}
}

// EventEnded starts the squeeze recovery, if the event held down a trunk's capacity and the
// attendee is behind it: it lacks a layer that it has asked for long enough, or been told about.
func (v *Viewer) EventEnded(event audit.Event) {
	if event.Kind != scenario.SetTrunk || event.Stated(v.book.cast.Scenario).Set.Capacity == nil ||
		!v.book.cast.Groups[v.attendee.Group].Roomy || v.squeezed != 0 {
		return
	}
	for _, s := range v.watched {
		lowered := s.playing(event.End) && s.lastLayer < s.layer && event.End.Sub(s.asAsked) > settleIn
		if lowered || s.notice == protocol.TrunkCongested {
			v.squeezed = event.End
		}
	}
}

// checkRecovered ends a squeeze recovery when every slot has its layer at once.
func (v *Viewer) checkRecovered(now mono.Time) {
	if v.squeezed == 0 {
		return
	}
	for _, s := range v.watched {
		if !s.playing(now) || s.lastLayer < s.layer {
			return
		}
	}
	v.group.Recovery.AddDuration(now.Sub(v.squeezed))
	v.squeezed = 0
}
