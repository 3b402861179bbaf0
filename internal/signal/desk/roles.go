package desk

import (
	"errors"
	"slices"
	"time"

	"trunkline/internal/signal/token"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// visitor is a client of either kind: a conn or a Guest. No method may be called under Desk.mu.
type visitor interface {
	// review applies the rulings about its holder.
	review()
	close(why *refusal)
	// seated is zero unless it has joined and is open.
	seated() Seated
}

var barredDetails = map[protocol.Reason]string{
	protocol.Removed:      "a host has removed you from this meeting",
	protocol.MeetingEnded: "a host has ended this meeting",
}

func barred(standing moderation.Standing) *refusal {
	if standing.Barred == "" {
		return nil
	}
	return &refusal{standing.Barred, barredDetails[standing.Barred]}
}

// allowed leaves out the publications that a standing withholds.
func allowed(standing moderation.Standing, publications []protocol.Publication) []protocol.Publication {
	return slices.DeleteFunc(slices.Clone(publications), func(p protocol.Publication) bool {
		return !standing.Role.MaySend() || slices.Contains(standing.Muted, p.Kind)
	})
}

// Ruled implements moderation.Watcher.
func (d *Desk) Ruled(meeting, participant string) {
	var concerned []visitor
	d.mu.Lock()
	for v, t := range d.conns {
		if t.meeting == meeting && (participant == "" || t.participant == participant) {
			concerned = append(concerned, v)
		}
	}
	d.mu.Unlock()
	for _, v := range concerned {
		v.review()
	}
}

// HandsChanged implements moderation.Watcher.
func (d *Desk) HandsChanged(meeting string, listed []protocol.Hand, count int) {
	text := encode(&protocol.Message{Type: protocol.Hands, Hands: listed, Count: count})
	d.mu.Lock()
	defer d.mu.Unlock()
	for c, hosted := range d.hosts {
		if hosted == meeting {
			c.outbox.push(text)
		}
	}
}

// showHands has a connection told of its meeting's hands until stop is called.
func (d *Desk) showHands(c *conn, meeting string) (stop func()) {
	d.mu.Lock()
	d.hosts[c] = meeting
	d.mu.Unlock()
	unwatch := d.Moderation.WatchHands(meeting)
	return func() {
		unwatch()
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.hosts, c)
	}
}

func (c *conn) review() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.seat; s != nil && !c.closed && !s.leaving {
		s.review(false)
	}
}

// review tells the client of its standing if that has changed, or if it has not been told yet.
func (s *seat) review(first bool) {
	before, now := s.standing, s.conn.desk.Moderation.Standing(s.claims)
	s.standing = now
	if why := barred(now); why != nil {
		s.conn.closeLocked(why)
		return
	}
	changed := now.Role != before.Role || !slices.Equal(now.Muted, before.Muted)
	if !changed && !first {
		return
	}
	s.conn.outbox.send(&protocol.Message{Type: protocol.Standing, Participant: s.claims.Subject, Role: now.Role, Muted: now.Muted})
	s.watchHands(now.Role == protocol.Host)
	if changed {
		s.media.Publish(allowed(now, s.identify(s.state.Publications)))
	}
	if now.Role.MaySend() && !before.Role.MaySend() {
		s.setHand(false)
	}
}

func (s *seat) watchHands(watch bool) {
	if watch && s.hideHands == nil {
		s.hideHands = s.conn.desk.showHands(s.conn, s.claims.Meeting)
	} else if !watch && s.hideHands != nil {
		s.hideHands()
		s.hideHands = nil
	}
}

func (s *seat) setHand(raised bool) {
	if raised && s.lowerHand == nil {
		s.lowerHand = s.conn.desk.Moderation.RaiseHand(s.claims.Meeting, protocol.Hand{Participant: s.claims.Subject, Name: s.claims.Name})
	} else if !raised && s.lowerHand != nil {
		s.lowerHand()
		s.lowerHand = nil
	}
}

// rule passes a host's request on. A host whom it bars, as an ending does, is closed only after the reply.
func (s *seat) rule(m *protocol.Message) *refusal {
	if s.standing.Role != protocol.Host {
		return &refusal{protocol.Forbidden, "only a host may do that"}
	}
	c, id := s.conn, m.ID
	err := c.desk.Moderation.Submit(s.claims.Meeting, m, func(err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err != nil {
			c.refuse(id, &refusal{protocol.NoQuorum, err.Error()})
		} else {
			c.outbox.send(&protocol.Message{Type: protocol.Ack, ID: id})
		}
		if s.rulings--; c.closed && s.rulings == 0 {
			c.hangUp(s.farewell)
		}
	})
	if err != nil {
		return badRequest("%v", err)
	}
	s.rulings++
	return nil
}

// renew replaces the session's token with a later one of the same holder, which may have another role.
func (s *seat) renew(m *protocol.Message) *refusal {
	d := s.conn.desk
	claims, err := d.verify(m.Token, time.Now())
	if err == nil && (claims.Meeting != s.claims.Meeting || claims.Subject != s.claims.Subject) {
		err = errors.New("the token is for another meeting or participant")
	}
	if err != nil {
		return &refusal{protocol.BadToken, err.Error()}
	}
	s.claims = claims
	s.conn.outbox.send(&protocol.Message{Type: protocol.Ack, ID: m.ID, Resume: d.sealResume(s.session.Token(), claims)})
	s.review(false)
	return nil
}

func (d *Desk) verify(signed string, now time.Time) (token.Claims, error) {
	return token.UnderAny(token.Verify, d.Cluster().Keys(), signed, now)
}

// tellICEServers answers before a join too, since a browser needs them for its offer.
func (c *conn) tellICEServers(m *protocol.Message) *refusal {
	now := time.Now()
	claims, _, why := c.desk.authenticate(m, now)
	if why == nil {
		why = barred(c.desk.Moderation.Standing(claims))
	}
	if why == nil {
		c.outbox.send(&protocol.Message{Type: protocol.Ack, ID: m.ID, ICEServers: c.desk.Cluster().ICEServers.For(claims.Subject, now)})
	}
	return why
}
