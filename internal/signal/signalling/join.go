package signalling

import (
	"errors"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// join answers at once, and starts media. The acknowledgement follows when the session is saved.
func (c *Conn) join(r request) *refusal {
	n, m := c.node, r.Message
	if why := n.checkCPU(m); why != nil {
		return why
	}
	shown, why := n.authenticate(m)
	if why != nil {
		return why
	}
	standing, why := n.standingUnder(&shown)
	if why != nil {
		return why
	}
	claims := shown.claims
	if m.Resume == "" && n.comesTooLate(claims, standing) {
		return refusedOver
	}
	if why := n.mayOffer(claims); why != nil {
		return why
	}
	offer, why := n.offerOf(m)
	n.chargeOffer(claims, offer)
	if why != nil {
		return why
	}
	standing = n.restating(claims.Meeting, standing, m.Backstage)
	agreed, answer, err := c.answer(m, standing, offer)
	if err != nil {
		return badRequest("%v", err)
	}
	s := &clientSession{
		node: n, conn: c, claims: claims, standing: standing, standby: m.Standby, linger: m.Linger, program: m.Program,
		uplinks: agreed.Uplinks, state: session.State{Meeting: claims.Meeting}, withheld: withheld{lasts: m.ResumesAtUnmute},
		viewed: len(agreed.Slots) == 0 && m.Saved == 0, // it has no view to state
	}
	if m.Overlap {
		s.noteOverlap()
	}
	if why := s.checkJoin(m, agreed); why != nil {
		return why
	}
	if why := n.admit(c, shown, m, len(agreed.Slots) > 0); why != nil {
		return why
	}

	events := session.Events{
		Holder: claims.Names(), Date: n.date(), Saved: m.Saved, Found: later(n, s.adopt), Confirmed: later(n, s.confirmed),
		Fenced: later(n, s.fenced), Moved: func() { n.post(s.sendResumeToken) },
	}
	if m.Resume == "" {
		s.record = n.config.Sessions.Create(claims.Meeting, events)
	} else {
		s.record, err = n.config.Sessions.Resume(shown.storeToken, claims.Meeting, events, laterPair(n, s.resumed))
	}
	if err != nil {
		why = &refusal{protocol.BadToken, "the resume token is not of this cluster, meeting and participant"}
		c.refuse(m.ID, why)
		c.close(why)
		return nil
	}
	s.seed = s.record.Seed()
	c.session, s.diary = s, n.openDiary(claims, standing.Role, s)
	s.setEntitled(shown.entitled)
	s.beginHand(s.statesHand(m))
	s.bind()
	quietMs := max(m.QuietMs, n.deadForMs(s.record.ServedBy(s.soleSender()), r.readAt))

	// The shard must know the session before the client's first check arrives.
	s.media = c.attach(shard.Attachment{
		Meeting: claims.Meeting, Participant: claims.Subject, FullName: n.fullNameToList(claims), Name: claims.Name, Phase: s.standing.Phase(),
		Resumed: m.Resume != "" || m.Again, Marks: m.Marks, Gone: m.Gone, Overlap: m.Overlap, UnaskedMs: m.UnaskedMs, KeyframeMessages: m.KeyframeMessages,
		SequenceMessages: m.SequenceMessages, ConfirmsLive: m.ConfirmsLive, Studio: m.Studio, Backup: m.Backup, Program: s.isProgram(),
		GoneIn: m.GoneIn, StoodMs: m.StoodMs, QuietMs: quietMs, Waited: n.now.Sub(r.readAt),
		Notify:    c.socket.Notify,
		Peer:      agreed,
		Connected: func() { n.post(s.connected) },
		Lost:      laterPair(n, s.lost),
		Silent:    later(n, s.confirm),
		Troubled:  s.diary.Troubled,
	})
	if language, _ := protocol.ParseLanguage(m.Language); language != "" { // it has been checked
		s.media.SetLanguage(language)
	}
	s.answeredAt = n.now
	c.send(inKind(m, &protocol.Message{
		Type: protocol.Answer, ID: m.ID, SDP: answer, Incarnation: s.record.Incarnation(),
		Resume: s.resumeToken(), Publish: s.identify(m.Publish), Heartbeats: m.Heartbeats, Office: c.office != nil,
	}))
	c.correctGreeting()
	s.list()
	s.tellStanding()
	s.tellLowered()
	s.follow(m.Follows)
	if m.Seated {
		s.watchSeats()
	}
	// On a relay that is short of CPU, a cell that seems cut off may only have lost its links for a moment.
	if m.Resume != "" && m.View == nil && len(agreed.Slots) > 0 && n.config.Shards.Load() < fullLoad {
		s.record.Hasten()
	}
	s.begin(r)
	c.socket.Joined(s.media, m.Heartbeats)
	return nil
}

// correctGreeting tells a client that joins if the relay has been stranded since its hello, or has recovered.
func (c *Conn) correctGreeting() {
	switch n := c.node; {
	case n.stranded && !c.greetedStranded:
		c.send(n.move(refusedStranded))
	case !n.stranded && c.greetedStranded:
		c.send(&protocol.Message{Type: protocol.Stay})
	}
}

// confirm tells the shard if a majority says, after a time, that the session has neither resumed elsewhere nor ended.
func (s *clientSession) confirm(at mono.Time) {
	if s.conn.closed || s.leaving || s.superseded {
		return
	}
	s.record.Recall(laterPair(s.node, func(_ session.State, err error) {
		if err == nil {
			s.media.Confirm(at)
		}
	}))
}

// lost closes the connection. A sender whose id is taken first has its other sources ended, and gets a token for new ids.
func (s *clientSession) lost(reason protocol.Reason, cause error) {
	if errors.Is(cause, feed.ErrIDTaken) && !s.conn.closed && !s.leaving {
		s.media.Publish(nil)
		s.record.Redraw()
		s.sendResumeToken()
	}
	s.conn.close(&refusal{reason, cause.Error()})
}

func (n *Node) onLost(c client) func(protocol.Reason, error) {
	return laterPair(n, func(reason protocol.Reason, cause error) { c.close(&refusal{reason, cause.Error()}) })
}

func (s *clientSession) checkJoin(m *protocol.Message, agreed *rtc.Session) *refusal {
	limit := s.node.config.Cluster().Limits.MaxSlots
	if len(agreed.Slots) > limit {
		return badRequest("the offer has %d receiving sections, and the limit is %d", len(agreed.Slots), limit)
	}
	if max(len(m.Gone), len(m.GoneIn)) > protocol.MaxGone {
		return badRequest("more than %d sources in gone", protocol.MaxGone)
	}
	if len(m.StoodMs) > limit {
		return badRequest("more than %d sources in stood_ms", limit)
	}
	if len(m.Marks) > maxMarks {
		return badRequest("more than %d marks", maxMarks)
	}
	if _, err := protocol.ParseLanguage(m.Language); err != nil {
		return badRequest("%v", err)
	}
	if m.View != nil {
		if why := checkView(m.View, limit); why != nil {
			return why
		}
	}
	return s.checkPublications(m.Publish)
}
