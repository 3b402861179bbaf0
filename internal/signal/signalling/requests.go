package signalling

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// maxMarks allows for every layer of the sources that a client has seen lately.
const maxMarks = 4 * rtc.MaxSlots * protocol.LayerCount

// handle acts on a request at once. It is acknowledged when that is safe.
func (s *clientSession) handle(r request) *refusal {
	m := r.Message
	if s.leaving {
		return &refusal{protocol.Ended, "the session is leaving"}
	}
	if s.superseded && m.Type != protocol.HandOver {
		return storeRefusal(session.ErrSuperseded)
	}
	switch m.Type {
	case protocol.HandOver:
		s.media.HandOver(later(s.node, func(marks []protocol.Mark) {
			s.conn.send(&protocol.Message{Type: protocol.Ack, ID: m.ID, Marks: marks})
		}))
	case protocol.TakeOver:
		return s.takeOver(m)
	case protocol.SetView:
		return s.setView(r)
	case protocol.Listen:
		return s.listen(m)
	case protocol.Publish:
		if why := s.checkPublications(m.Publish); why != nil {
			return why
		}
		s.publish(m.Publish)
		s.save(&protocol.Message{Type: protocol.Ack, ID: m.ID, Publish: s.identify(m.Publish)}, r.due, nil)
		s.saveSending()
	case protocol.TakeFloor:
		return s.takeFloor(r)
	case protocol.PinFloor, protocol.UnpinFloor:
		return s.pinFloor(m)
	case protocol.Recall:
		s.record.Recall(laterPair(s.node, func(held session.State, err error) {
			s.conn.reply(&protocol.Message{Type: protocol.Ack, ID: m.ID, View: &held.View}, err)
		}))
	case protocol.Leave:
		s.leave(m.ID)
	case protocol.SetHand:
		s.changeHand(r)
	case protocol.Find:
		return s.find(m)
	case protocol.Renew:
		return s.renew(m)
	case protocol.SetRole, protocol.Mute, protocol.Unmute, protocol.Remove, protocol.Readmit, protocol.EndMeeting,
		protocol.GoBackstage, protocol.GoLive, protocol.SetEvent, protocol.LowerHand, protocol.StartRecording, protocol.StopRecording,
		protocol.SetScene, protocol.ClearScene:
		return s.rule(m, media.Pin{}, r.readAt)
	default:
		return s.takePart(r)
	}
	return nil
}

func (s *clientSession) setView(m request) *refusal {
	if m.View == nil {
		return badRequest("a view request needs a view")
	}
	if why := checkView(m.View, s.node.config.Cluster().Limits.MaxSlots); why != nil {
		return why
	}
	if supersedes(&s.state.View, m.View) {
		return &refusal{protocol.Superseded, fmt.Sprintf("the session already has view %d", s.state.View.Version)}
	}
	s.viewed = true
	if replaces(m.View, &s.state.View) {
		s.show(*m.View)
	}
	s.save(&protocol.Message{Type: protocol.Ack, ID: m.ID}, m.due, m.View)
	return nil
}

func (s *clientSession) takeFloor(m request) *refusal {
	if !s.standing.Role.MaySend() {
		return &refusal{protocol.Forbidden, "this token's role may not take the floor"}
	}
	wanted := func(p protocol.Publication) bool {
		return p.Source == m.Source && (p.Kind == protocol.Camera || p.Kind == protocol.Screen) || m.Source == 0 && p.Kind == protocol.Camera
	}
	if !slices.ContainsFunc(s.identify(s.state.Publications), wanted) {
		return badRequest("publish a camera, or name a camera or screen of this session, to take the floor")
	}
	s.media.TakeFloor(m.readAt, m.Source, s.claimAge(m), m.Claim)
	s.conn.ack(m.ID)
	return nil
}

// claimAge is how old a restated claim was when it was read. It has aged on the way, since the earliest that it can have been sent.
func (s *clientSession) claimAge(m request) time.Duration {
	age := time.Duration(m.AgoMs) * time.Millisecond
	if age == 0 || m.AfterMs == 0 {
		return age
	}
	sentAt := s.answeredAt.Add(time.Duration(m.AfterMs) * time.Millisecond)
	return age + max(0, m.readAt.Sub(sentAt))
}

// pinFloor takes a host's PinFloor or UnpinFloor.
func (s *clientSession) pinFloor(m *protocol.Message) *refusal {
	source := m.Source
	switch {
	case s.standing.Role != protocol.Host:
		return &refusal{protocol.Forbidden, "only a host may pin or unpin the floor"}
	case m.Type == protocol.UnpinFloor:
		source = 0
	case source == 0:
		return badRequest("name the source to pin")
	}
	s.media.FindPin(s.node.now, source, later(s.node, func(found edge.PinOutcome) {
		var why *refusal
		switch {
		case s.conn.closed:
		case found.NoSuchSource:
			why = badRequest("the meeting has no camera or screen with source %d", source)
		case found.TimedOut:
			why = &refusal{protocol.NoQuorum, "this relay has not heard of that source yet, so nothing was done: ask again"}
		default:
			why = s.rule(m, found.Pin, s.node.now)
		}
		if why != nil {
			s.conn.refuse(m.ID, why)
		}
	}))
	return nil
}

func (s *clientSession) takeOver(m *protocol.Message) *refusal {
	if len(m.Marks) > maxMarks {
		return badRequest("more than %d marks", maxMarks)
	}
	s.media.TakeOver(m.Marks)
	s.noteOverlap()
	s.conn.ack(m.ID)
	return nil
}

func (s *clientSession) leave(id uint64) {
	s.leaving = true
	s.media.Detach(true)
	s.endEarlier()
	s.sit()
	s.record.End(later(s.node, func(err error) {
		for len(s.waiting) > 0 {
			s.settle(s.waiting[0].Message, err)
		}
		s.conn.reply(&protocol.Message{Type: protocol.Ack, ID: id}, err)
		s.conn.close(nil)
	}))
}

func checkView(view *protocol.View, maxTiles int) *refusal {
	if len(view.Tiles) > maxTiles {
		return badRequest("the view has %d tiles, and the limit is %d", len(view.Tiles), maxTiles)
	}
	if slices.ContainsFunc(view.Tiles, func(tile protocol.Tile) bool { return tile.Source == 0 }) {
		return badRequest("each tile needs a source")
	}
	return nil
}

// replaces reports whether view is later than held. Any view replaces having none.
func replaces(view, held *protocol.View) bool {
	return view.Version > held.Version || sameView(held, &protocol.View{})
}

// supersedes reports whether held stands against another view that is stated after it.
func supersedes(held, view *protocol.View) bool {
	return !replaces(view, held) && !sameView(view, held)
}

func sameView(a, b *protocol.View) bool {
	sameStage := a.Stage == b.Stage || (a.Stage != nil && b.Stage != nil && *a.Stage == *b.Stage)
	return a.Version == b.Version && sameStage && slices.Equal(a.Tiles, b.Tiles)
}

func (s *clientSession) checkPublications(publications []protocol.Publication) *refusal {
	// Whoever was sent back may still state them, so that a failover does not shut them out.
	if len(publications) > 0 && !s.standing.MayHaveSent() && !s.standby {
		return &refusal{protocol.Forbidden, "this token's role may not send media"}
	}
	for i, p := range publications {
		uplink := slices.IndexFunc(s.uplinks, func(section rtc.Section) bool { return section.MID == p.MID })
		switch {
		case p.Kind != protocol.Camera && p.Kind != protocol.Screen && !p.Kind.Audible():
			return badRequest("unknown kind %q: use camera, screen, microphone or screen_sound", p.Kind)
		case s.claims.Language != "" && p.Kind != protocol.Microphone:
			return refusedPicture
		case uplink < 0:
			return badRequest("mid %q is not a sending section of the offer with VP8, H.264 or Opus", p.MID)
		case s.uplinks[uplink].Audio != p.Kind.Audible():
			return badRequest("mid %q has the wrong media for a %s", p.MID, p.Kind)
		case slices.ContainsFunc(publications[:i], func(q protocol.Publication) bool { return q.MID == p.MID || q.Kind == p.Kind }):
			return badRequest("two publications have the same mid or kind")
		}
	}
	return nil
}

// identify fills in ids that need no quorum. A source's id is the same on every connection of its
// session, and its incarnation is the connection's.
func (s *clientSession) identify(publications []protocol.Publication) []protocol.Publication {
	identified := slices.Clone(publications)
	for i, p := range identified {
		hash := sha256.Sum256([]byte(s.seed + string(p.Kind) + s.claims.Language))
		identified[i].Source = protocol.SourceID(max(1, binary.BigEndian.Uint32(hash[:])))
		identified[i].Incarnation, identified[i].Language = s.record.Incarnation(), s.claims.Language
	}
	return identified
}
