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
	awaited               bool      // a slot must be told of its next frame

	frame            uint32 // the number of the last that played
	fullRate         bool   // none was left out before that one
	packetLayer      protocol.Layer
	skipped, thinned mono.Time // when frames were last left out, and since when that has kept happening
}

// skip notes that whole frames of the layer that is sent were left out, before the packet at an instant.
func (s *subscription) skip(at mono.Time) {
	if s.lastPacket.Sub(s.skipped) >= steadyPlay {
		s.thinned = at
	}
	s.skipped = at
}

// vacancy is a time in which a slot has nobody to ask for.
type vacancy struct {
	since  mono.Time // zero while it has somebody
	frozen mono.Time // from when it counts as frozen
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
	v.collector.check(audit.ExplicitRefusal)
	s.layer, s.stage, s.since, s.asAsked = layer, stage, at, at
	if stage && v.attendee.View.Follow {
		at = v.switches.tookFloor(s.sender, max(v.admitted, v.homedAt, at.Add(-deadline)), at)
	}
	v.ask(s, at)
}

func (v *Viewer) unsubscribe(s *source, at mono.Time) {
	v.withdraw(s, at)
	end := min(at, v.collector.ending(s.sender))
	if s.stage && v.attendee.View.Follow {
		// The relay rightly stops at the switch, which the attendee hears of later.
		end = v.switches.lostFloor(s.sender, s.since, end)
	}
	v.endLayer(s, end)
	v.subscribed += v.collector.calmTime(s.began, end)
	v.endGap(s, end)
	s.watching, s.dropped, s.notice = false, at, ""
}

func (v *Viewer) ask(s *source, at mono.Time) {
	if v.relay != Nowhere && !v.unheard {
		s.track = v.collector.track(v.relay, s)
		v.collector.need(s.track, s.layer, at, +1)
	}
}

func (v *Viewer) withdraw(s *source, at mono.Time) {
	if s.track != nil {
		v.collector.need(s.track, s.layer, at, -1)
		v.standIn(s, protocol.Low, at)
		s.endStretch()
		s.track = nil
	}
}

// endStretch tells the track how long the source has played, which saves telling it of each frame.
func (s *source) endStretch() {
	if s.playedFrom != 0 {
		for layer := s.lastLayer; layer < protocol.LayerCount; layer++ {
			s.track.Played[layer].Add(audit.Span{From: s.playedFrom, To: s.lastFrame})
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
		v.collector.need(s.track, s.standIn, at, -1)
	}
	s.standIn = layer
	if layer != protocol.Low {
		v.collector.need(s.track, layer, at, +1)
	}
}

// play records a decodable frame of a watched source.
func (v *Viewer) play(s *source, at mono.Time, tag *synth.Tag) {
	s.fullRate = tag.Layer != s.lastLayer || tag.Frame == s.frame+1
	v.creditPlay(s, at)
	v.endGap(s, at)
	if s.firstFrame == 0 {
		s.firstFrame = at
	}
	if tag.Layer != s.lastLayer {
		s.lastFrame = at // so that the two stretches meet
		s.endStretch()
	}
	s.lastFrame, s.lastLayer, s.frame = at, tag.Layer, tag.Frame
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
	if v.collector.calm(tag.Captured, at) {
		delays := &v.group.TileDelay
		if s.stage {
			delays = &v.group.StageDelay
		}
		delay := &delays.Rest
		if !tag.Key && tag.Captured.Sub(max(s.since, v.admitted)) >= settleIn {
			delay = &delays.Live
		}
		v.collector.delays.AddDuration(delay, at.Sub(tag.Captured)-s.floor)
	}
}

// creditPlay counts the time since the last frame as played, unless it was a freeze. It is not at the
// layer asked for if frames were left out.
func (v *Viewer) creditPlay(s *source, until mono.Time) {
	if !s.playing(until) {
		return
	}
	from := max(s.lastFrame, s.since.Add(settleIn))
	played := v.collector.calmTime(from, until).Seconds()
	v.group.Playing += played
	if s.lastLayer == s.layer && s.fullRate {
		v.group.AsAsked += played
		v.group.AllAsAsked += v.collector.duration().Overlap(from, until).Seconds()
	}
}

func (v *Viewer) endGap(s *source, at mono.Time) {
	switch {
	case s.lastFrame == 0:
		v.expose(Exposure{Frozen: 1}, s.began.Add(settleIn), at)
	case !s.playing(at):
		v.frozen += v.collector.calmTime(s.lastFrame, at)
		v.expose(Exposure{Frozen: 1}, s.lastFrame, at)
		s.endStretch()
	}
}

func (v *Viewer) endLayer(s *source, at mono.Time) {
	v.creditPlay(s, at)
	v.countSubscribed(s.since.Add(settleIn), at)
}

func (v *Viewer) countSubscribed(from, to mono.Time) {
	v.group.Subscribed += v.collector.calmTime(from, to).Seconds()
	v.group.AllSubscribed += v.collector.duration().Overlap(from, to).Seconds()
}

// trackVacancies counts the time for which a slot had nobody to ask for as frozen, and not at its
// layer. The cast has a sender for every slot, so a relay gains nothing by leaving one off its list.
func (v *Viewer) trackVacancies(at mono.Time, wants []Want) {
	for slot, want := range wants {
		switch was := v.wants[slot].Sender; {
		case want.Sender != cast.Nobody:
			v.endVacancy(slot, at)
		case v.vacant[slot].since != 0:
		case was == cast.Nobody || v.collector.ending(was) <= at:
			v.vacant[slot] = vacancy{at, at.Add(settleIn)}
		default:
			v.vacant[slot] = vacancy{at, at}
		}
	}
}

func (v *Viewer) endVacancy(slot int, at mono.Time) {
	empty := v.vacant[slot]
	v.vacant[slot] = vacancy{}
	if empty.since == 0 || v.meeting.Seats == 0 {
		return
	}
	v.expose(Exposure{Frozen: 1}, empty.frozen, at)
	if v.admitted != 0 {
		v.countSubscribed(max(empty.since, v.admitted).Add(settleIn), at)
	}
}

func (s *source) playing(now mono.Time) bool {
	return s.lastFrame != 0 && now.Sub(s.lastFrame) <= freeze
}

// noteLowered notes which slots are lowered with no notice, just before they show others at the same layer.
func (v *Viewer) noteLowered(next []Want) {
	for i, want := range v.wants {
		v.slots[i].lowered = mono.Never
		if want.Sender == cast.Nobody || want.Layer != next[i].Layer {
			continue
		}
		if s := v.source(want.Sender); s.lastFrame != 0 && s.lastLayer < want.Layer && s.notice == "" && s.noticed < s.asAsked && !s.unexplained {
			v.slots[i].lowered = s.asAsked
		}
	}
}

// passOnLowered lets that time run on, since a change of speaker does not restart the wait for a notice.
func (v *Viewer) passOnLowered() {
	for i, want := range v.wants {
		if want.Sender != cast.Nobody {
			s := v.source(want.Sender)
			s.asAsked = min(s.asAsked, v.slots[i].lowered)
		}
	}
}

// checkExplained wants a notice for a subscription that has been silent or lowered for 3 s, on however
// many relays. A change of layer takes a while too, so being lowered has the same limit.
func (v *Viewer) checkExplained(s *source, now mono.Time) {
	var since mono.Time
	var what string
	switch {
	case now.Sub(s.lastPacket) > deadline:
		since, what = s.lastPacket, "no media of %[1]s %[2]s for 3 s, and no notice"
	case s.playing(now) && s.lastLayer < s.layer && now.Sub(s.asAsked) > deadline:
		since, what = s.asAsked, "%[1]s has played at %[3]s instead of %[2]s for 3 s, with no notice"
	case s.skipped.Sub(s.thinned) > deadline && now.Sub(s.skipped) < steadyPlay:
		since, what = s.thinned, "%[1]s %[3]s has had frames left out for 3 s, with no notice"
	default:
		s.unexplained = s.unexplained && (now.Sub(s.asAsked) > deadline || s.lastPacket.Sub(s.skipped) < steadyPlay)
		return
	}
	if s.unexplained || v.full || s.notice != "" || s.noticed >= since || now.Sub(v.collector.inReach(v.attendee, since)) <= deadline {
		return
	}
	s.unexplained = true
	v.violate(audit.ExplicitRefusal, now, what, v.collector.describe(s.sender), s.layer, s.lastLayer)
}

// wellUntil is an instant up to which checkExplained has nothing to do, whatever packets come. Only Want can bring it nearer.
func (s *subscription) wellUntil() mono.Time {
	if s.unexplained || s.lastPacket.Sub(s.skipped) < steadyPlay {
		return 0
	}
	return min(s.lastPacket, s.asAsked).Add(deadline)
}

// awaitRecovery starts the squeeze recovery, if the event held down a trunk's capacity and the
// attendee is behind it: it lacks a layer that it has asked for long enough, or been told about.
func (v *Viewer) awaitRecovery(event audit.Event) {
	if event.Kind != scenario.SetTrunk || event.Stated(v.collector.cast.Scenario).Set.Capacity == nil ||
		!v.collector.cast.Groups[v.attendee.Group].Roomy || v.squeezed != 0 {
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
		if !s.playing(now) || s.lastLayer < s.layer || !s.fullRate {
			return
		}
	}
	v.group.Recovery.AddDuration(now.Sub(v.squeezed))
	v.squeezed = 0
}
