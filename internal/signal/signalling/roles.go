package signalling

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// ErrStale is what Rulings.Submit returns if the relay was stopped while it had the request.
var ErrStale = errors.New("the request may be old")

var barredDetails = map[protocol.Reason]string{
	protocol.Removed:      "a host has removed you from this meeting",
	protocol.MeetingEnded: "a host has ended this meeting, and a newer token is needed for the next",
}

var refusedUnlisted = &refusal{protocol.BadToken, "this meeting's access list has changed: sign in again"}

func barred(standing moderation.Standing) *refusal {
	if standing.Barred == "" {
		return nil
	}
	return &refusal{standing.Barred, barredDetails[standing.Barred]}
}

// dismissal is why a session cannot go on, or nil.
func dismissal(standing moderation.Standing) *refusal {
	if standing.Barred == "" && standing.Listing == access.Withdrawn {
		return refusedUnlisted
	}
	return barred(standing)
}

// standingOfToken is that of a token as it was shown. One that the end of a rehearsal has spared comes to name the present meeting.
func (n *Node) standingOfToken(claims *token.Claims) moderation.Standing {
	standing := n.config.Rulings.Standing(*claims)
	if standing.InvitedTo != 0 {
		claims.Generation = standing.InvitedTo
		return n.config.Rulings.Standing(*claims)
	}
	return standing
}

// standingOf judges a genuine token at the door.
func (n *Node) standingOf(claims *token.Claims) (moderation.Standing, *refusal) {
	if !n.config.Rulings.Knows(claims.Meeting) {
		return moderation.Standing{}, refusedUnfetched
	}
	standing := n.standingOfToken(claims)
	if standing.Listing != access.Upheld && standing.Barred == "" {
		return standing, refusedUnlisted
	}
	return standing, barred(standing)
}

// allowed leaves out the publications that a standing withholds, and marks a host's.
func allowed(standing moderation.Standing, publications []protocol.Publication) []protocol.Publication {
	left := slices.DeleteFunc(slices.Clone(publications), func(p protocol.Publication) bool {
		return !standing.Role.MaySend() || p.Kind.StoppedBy(standing.Withheld())
	})
	for i := range left {
		left[i].Host = standing.Role == protocol.Host
	}
	return left
}

// fullNameToList is empty unless a relay with no token could not match it with the holder's name. Beside a provider a bare sub
// does not say who has issued it, and a hash does not give its sub.
func (n *Node) fullNameToList(claims token.Claims) string {
	full := claims.WithFullName().Subject
	if full != claims.Subject && (len(n.config.Cluster().Issuers) > 0 || len(full) == token.HashLength) {
		return full
	}
	return ""
}

// Ruled says that a participant's standing may have changed, or everybody's if participant is empty.
func (n *Node) Ruled(meeting, participant string) {
	n.reviewAll(meeting, participant)
	if participant == "" {
		return
	}
	issuers := []string{token.OwnIssuer}
	for _, issuer := range n.config.Cluster().Issuers {
		issuers = append(issuers, issuer.Issuer)
	}
	for _, issuer := range issuers {
		n.reviewAll(meeting, token.OtherName(issuer, participant))
	}
	if len(participant) != token.HashLength {
		return
	}
	// A hash does not give its sub, so it is matched with those who are here.
	for _, who := range slices.AppendSeq(slices.Collect(maps.Keys(n.joined)), maps.Keys(n.reservations)) {
		hashesTo := func(issuer string) bool { return token.FullName(issuer, who.participant) == participant }
		if who.meeting == meeting && slices.ContainsFunc(issuers, hashesTo) {
			n.reviewAll(meeting, who.participant)
		}
	}
}

func (n *Node) reviewAll(meeting, participant string) {
	concerned := slices.Clone(n.joined[holder{meeting, participant}])
	if participant == "" {
		concerned = slices.DeleteFunc(slices.Collect(n.all()), func(c client) bool { return c.counted().meeting != meeting })
	}
	for _, c := range concerned {
		c.review()
	}
	n.closeBarredReserves(meeting, participant)
}

// review tells the client of its standing, if that has changed.
func (c *Conn) review() {
	s := c.session
	if s.leaving {
		return
	}
	before, now := s.standing, s.node.standingSince(&s.claims, s.standing)
	s.standing = now
	if why := dismissal(now); why != nil {
		s.conn.close(why)
		return
	}
	if s.bind() && !s.superseded {
		s.sendResumeToken()
	}
	broughtOnStage := now.Role.MaySend() && !before.Role.MaySend()
	s.hand.answered = s.hand.answered || broughtOnStage
	s.list()
	s.tellLowered()
	s.refollow()
	if now.Phase() != before.Phase() {
		s.changePhase()
		return
	}
	if s.seating.wanted && now.Role.IsCrew() != before.Role.IsCrew() && now.Scene != nil {
		s.watchSeats()
	}
	s.sit()
	if toldAlike(now, before) {
		return
	}
	s.tellStanding()
	s.forward(s.state.Publications)
}

func (s *clientSession) tellStanding() {
	if s.standing.Rehearses() && s.goingOffAir > 0 { // tellOffAir follows
		return
	}
	s.media.SetCrew(s.hasOffAir())
	s.withheld.note(s.standing)
	s.withheld.noteTold(s.standing)
	told := describeStanding(protocol.Standing, s.standing)
	told.Participant = s.claims.Subject
	if !s.standing.Held() {
		told.Scene = s.standing.Scene
	}
	s.conn.send(told)
	s.watchList(s.standing.Role == protocol.Host)
}

// rule passes a host's request on. A host whom it bars, as an ending does, is closed only after the reply.
func (s *clientSession) rule(m *protocol.Message, pin media.Pin, readAt mono.Time) *refusal {
	if s.standing.Role != protocol.Host {
		return &refusal{protocol.Forbidden, "only a host may do that"}
	}
	c := s.conn
	request := moderation.Request{
		Meeting: s.claims.Meeting, Message: m, Pin: pin, Seen: m.Version, IfSeen: m.Held, Sequence: m.Sequence,
		Subject: s.claims.Subject, Entry: moderation.EntryOf(s.claims), Arrived: readAt,
	}
	err := c.node.config.Rulings.Submit(request, later(s.node, func(o moderation.Outcome) {
		c.send(c.node.replyTo(m, o))
		s.rulings--
		if c.closed && s.rulings == 0 {
			c.hangUp(s.farewell)
		}
	}))
	switch {
	case errors.Is(err, ErrStale):
		c.close(refusedStale)
	case err != nil:
		return badRequest("%v", err)
	default:
		s.rulings++
	}
	return nil
}

// renew replaces the session's token with a later one of the same holder, which may have another role. The session keeps its entry.
func (s *clientSession) renew(m *protocol.Message) *refusal {
	n := s.node
	claims, err := n.verify(m.Token)
	if err == nil && !claims.SameHolder(s.claims) {
		err = errors.New("the token is for another meeting or participant")
	} else if err == nil && claims.Language != s.claims.Language {
		err = errors.New("the token is for another language: join with it")
	}
	if err != nil {
		return tokenRefusal(err)
	}
	claims.Subject, claims.Issuer, claims.Sub = s.claims.Subject, s.claims.Issuer, s.claims.Sub
	standing := n.standingOfToken(&claims)
	if standing.Listing != access.Upheld {
		return refusedUnlisted
	}
	if standing.Barred == "" { // else the review closes it
		claims.Issued, claims.Generation = s.claims.Issued, s.claims.Generation
	}
	s.claims = claims
	s.setEntitled(n.date())
	s.conn.send(&protocol.Message{Type: protocol.Ack, ID: m.ID, Resume: s.resumeToken()})
	s.conn.review()
	return nil
}

// verify lets the cluster's date overrule a clock that is behind, by which every fresh token would be too early.
func (n *Node) verify(signed string) (token.Claims, error) {
	signed = strings.TrimSpace(signed) // one that was saved in a file ends in a line break
	claims, err := n.verifyAt(signed, n.date())
	if errors.Is(err, token.ErrTooEarly) {
		return n.verifyAt(signed, n.config.Rulings.Date())
	}
	return claims, err
}

func (n *Node) verifyAt(signed string, date time.Time) (token.Claims, error) {
	c := n.config.Cluster()
	claims, err := token.UnderAny(token.Verify, c.Keys(), signed, date)
	if len(c.Issuers) > 0 && errors.Is(err, token.ErrSignature) {
		return n.config.VerifyForeign(signed, date)
	}
	if len(c.Issuers) > 1 && claims.Subject != "" {
		claims = claims.WithFullName()
	}
	return claims, err
}

var refusedRenamed = &refusal{protocol.TimedOut, "participants now go by their full names: resume"}

// followNames has those who joined under a bare sub resume once there are several providers, or a ruling on them would mean others too.
func (n *Node) followNames() {
	if len(n.config.Cluster().Issuers) < 2 {
		return
	}
	for c := range n.all() {
		var claims token.Claims
		if guest, is := c.(*Guest); is {
			claims = guest.claims
		} else if s := c.(*Conn).session; s != nil {
			claims = s.claims
		}
		if claims.Subject != "" && claims.Subject == claims.ShortName() {
			c.close(refusedRenamed)
		}
	}
}

// tellICEServers answers before a join too, since a browser needs them for its offer, and a lobby the token's standing.
func (c *Conn) tellICEServers(m *protocol.Message) *refusal {
	shown, why := c.node.authenticate(m)
	claims := shown.claims
	if why != nil {
		return why
	}
	standing, why := c.node.standingUnder(&shown)
	if why == nil {
		standing.OffAir = false // which only a join settles
		ack := describeStanding(protocol.Ack, standing)
		ack.ID, ack.ICEServers = m.ID, c.node.config.Cluster().ICEServers.For(claims.Subject, c.node.date())
		if self, _ := c.node.config.Cluster().Relay(c.node.config.Name); self.TURN() != "" {
			ack.TURN = c.node.config.GrantTURN(self.TURN())
		}
		c.send(ack)
	}
	return why
}
