package desk

import (
	"errors"
	"time"

	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/signal/token"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// join answers at once, and starts media. The acknowledgement follows when the session is saved.
func (c *conn) join(m *protocol.Message) *refusal {
	d := c.desk
	claims, storeToken, why := d.authenticate(m, time.Now())
	if why != nil {
		return why
	}
	standing := d.Moderation.Standing(claims)
	if why := barred(standing); why != nil {
		return why
	}
	agreed, answer, err := d.answerer().Answer(m.Offer)
	if err != nil {
		return badRequest("%v", err)
	}
	s := &seat{
		conn: c, claims: claims, standing: standing, standby: m.Standby, linger: m.Linger,
		uplinks: agreed.Uplinks, state: session.State{Meeting: claims.Meeting},
	}
	if why := s.checkJoin(m, agreed); why != nil {
		return why
	}
	if why := d.admit(c, claims, m, len(agreed.Slots) > 0); why != nil {
		return why
	}

	// The store's callbacks wait for c.mu, so they find the seat complete.
	events := session.Events{Found: s.found, Fenced: s.fenced, Moved: s.moved}
	if m.Resume == "" {
		s.session = d.Sessions.Create(claims.Meeting, events)
	} else if s.session, err = d.Sessions.Resume(storeToken, claims.Meeting, events, s.resumed); err != nil {
		why = &refusal{protocol.BadToken, "the resume token is not of this cluster and meeting"}
		c.refuse(m.ID, why)
		c.closeLocked(why)
		return nil
	}
	c.seat = s

	// The answer goes before the shard's first notices, but the shard must know the session before
	// the client's first check arrives.
	c.outbox.hold()
	defer c.outbox.release()
	c.outbox.send(&protocol.Message{
		Type: protocol.Answer, ID: m.ID, SDP: answer, Incarnation: s.session.Incarnation(),
		Resume: d.sealResume(s.session.Token(), claims), Publish: s.identify(m.Publish),
	})
	s.media = d.Shards.Attach(shard.Attachment{
		Meeting: claims.Meeting, Participant: claims.Subject, Name: claims.Name,
		Resumed: m.Resume != "", Marks: m.Marks, Gone: m.Gone, Overlap: m.Overlap,
		Notify:    func(notice *edge.Notice) { c.outbox.push(notice.JSON) },
		Peer:      agreed,
		Connected: s.connected,
		Lost:      func(reason protocol.Reason, detail string) { go c.close(&refusal{reason, detail}) },
	})
	s.setHand(m.Raised)
	s.review(true) // which also finds a ruling that came before admit made this connection known
	if !c.closed {
		s.begin(m)
	}
	return nil
}

// authenticate checks a join's entry token, and returns the store's part of its resume token.
func (d *Desk) authenticate(m *protocol.Message, now time.Time) (token.Claims, string, *refusal) {
	claims, err := d.verify(m.Token, now)
	storeToken, sameHolder := d.openResume(m.Resume, claims)
	if errors.Is(err, token.ErrExpired) && sameHolder {
		err = nil // a session that began in time may fail over
	}
	if err != nil {
		return claims, "", &refusal{protocol.BadToken, err.Error()}
	}
	return claims, storeToken, nil
}

func (s *seat) checkJoin(m *protocol.Message, agreed *rtc.Session) *refusal {
	limit := s.conn.desk.Cluster().Limits.MaxSlots
	if len(agreed.Slots) > limit {
		return badRequest("the offer has %d receiving sections, and the limit is %d", len(agreed.Slots), limit)
	}
	if len(m.Gone) > protocol.MaxGone {
		return badRequest("more than %d sources in gone", protocol.MaxGone)
	}
	if len(m.Marks) > maxMarks {
		return badRequest("more than %d marks", maxMarks)
	}
	if m.View != nil {
		if why := checkView(m.View, limit); why != nil {
			return why
		}
	}
	return s.checkPublications(m.Publish)
}
