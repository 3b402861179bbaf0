package signalling

import (
	"errors"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// A guest that gives up on its handshake sooner than stalledAfter has only changed its mind.
const stalledAfter = 3 * time.Second

// GuestRequest asks for a client that has no WebSocket, as WHIP and WHEP do.
type GuestRequest struct {
	Meeting, Token, Offer string
	// Stage is what the guest watches. With none, it sends.
	Stage *protocol.Tile
	// Language has been parsed. Its interpreters take a slot for sound before any other voice.
	Language string
	// Closed is called once when an admitted guest ends. It must not call the Node.
	Closed func(why protocol.Reason)
	// Stalled, if set, is called just before that if the guest's ICE checks got through, and its handshake did not.
	Stalled func()
	// PreferTCP is rtc.Answerer's.
	PreferTCP bool
}

// Guest is a client that cannot fail over, so its session is not saved: it lives as long as its media connection.
type Guest struct {
	Answer     string
	ICEServers []protocol.ICEServer
	// Remote is what the guest's offer gave for ICE.
	Remote rtc.Credentials

	place
	node         *Node
	claims       token.Claims
	standing     moderation.Standing
	publications []protocol.Publication
	onClosed     func(protocol.Reason)
	onStalled    func() // nil once it has connected
	admittedAt   mono.Time
	media        Media
	listing      listing
	diary        inspect.Diary
	picture      picture
	listens      bool // it has answered an ICE check, so it would notice its end
	closed       bool
}

// Admit answers a guest's offer, and starts its media.
func (n *Node) Admit(now mono.Time, request GuestRequest) (*Guest, error) {
	n.now = now
	if !n.rulingsCurrent {
		return nil, refusedUnruled
	}
	if why := n.checkCPU(&protocol.Message{}); why != nil && request.Stage != nil {
		return nil, why
	}
	g := &Guest{node: n, onClosed: request.Closed, onStalled: request.Stalled, admittedAt: now}
	agreed, why := g.negotiate(request)
	if why == nil {
		why = n.enter(g)
	}
	if why == nil {
		why = n.admit(g, credentials{claims: g.claims}, &protocol.Message{LastResort: n.isLastResortFor(g.claims)}, request.Stage != nil)
	}
	if why != nil {
		n.release(g)
		return nil, why
	}
	g.standing = n.config.Rulings.Standing(g.claims)
	if request.Stage == nil {
		g.standing = n.restating(g.claims.Meeting, g.standing, n.newcomersMark(g.standing))
	}
	g.diary = n.openDiary(g.claims, g.standing.Role, nil)
	g.media = n.config.Shards.Attach(shard.Attachment{
		Meeting: g.claims.Meeting, Participant: g.claims.Subject, FullName: n.fullNameToList(g.claims), Name: g.claims.Name, Peer: agreed,
		Guest:     true,
		Phase:     g.phase(),
		Notify:    g.notice,
		Connected: func() { n.post(g.connect) },
		Answers:   func() { n.post(func() { g.listens = true }) },
		Lost:      n.onLost(g),
		Troubled:  g.diary.Troubled,
	})
	if request.Stage != nil {
		g.picture = picture{source: request.Stage.Source, follows: request.Stage.Source == 0}
		g.media.SetView(protocol.View{Version: 1, Stage: request.Stage})
		g.media.SetLanguage(request.Language)
	}
	g.review()
	return g, nil
}

func (g *Guest) connect() {
	g.onStalled = nil
	if !g.closed {
		g.diary.Connected()
	}
	g.node.endHandshake(g)
}

func (g *Guest) negotiate(request GuestRequest) (*rtc.Session, *refusal) {
	n := g.node
	var err error
	g.claims, err = n.verify(request.Token)
	if err != nil {
		return nil, tokenRefusal(err)
	}
	standing, why := n.standingOf(&g.claims)
	answerer := n.answerer()
	answerer.PreferTCP = request.PreferTCP
	switch answerer.Use = rtc.WHEP; {
	case g.claims.Meeting != request.Meeting:
		return nil, &refusal{protocol.Forbidden, "the token is for another meeting"}
	case why != nil:
		return nil, why
	case n.comesTooLate(g.claims, standing):
		return nil, refusedOver
	case request.Stage == nil && !standing.Role.MaySend() && !standing.Waits:
		return nil, &refusal{protocol.Forbidden, "this token's role may not send media"}
	case request.Stage == nil:
		answerer.Use = rtc.WHIP
	}
	if why := n.mayOffer(g.claims); why != nil {
		return nil, why
	}
	n.chargeOffer(g.claims, request.Offer)
	agreed, answer, err := answerer.Answer(request.Offer)
	if err != nil {
		return nil, badRequest("%v", err)
	}
	g.Answer, g.Remote, g.ICEServers = answer, agreed.Remote, n.config.Cluster().ICEServers.For(g.claims.Subject, n.date())
	for _, uplink := range agreed.Uplinks {
		p := protocol.Publication{MID: uplink.MID, Kind: protocol.Microphone, Source: protocol.SourceID(max(1, n.config.Random.Uint32())), Incarnation: 1, Language: g.claims.Language}
		if !uplink.Audio && p.Language != "" {
			return nil, refusedPicture
		} else if !uplink.Audio {
			p.Kind = protocol.Camera
		}
		g.publications = append(g.publications, p)
	}
	return agreed, nil
}

// HeldBy reports whether a token is of the guest's own meeting and participant. It may have expired.
func (g *Guest) HeldBy(now mono.Time, signed string) bool {
	g.node.now = now
	claims, err := g.node.verify(signed)
	return (err == nil || errors.Is(err, token.ErrExpired)) && claims.SameHolder(g.claims)
}

func (g *Guest) review() {
	g.standing = g.node.standingSince(&g.claims, g.standing)
	if standing := g.standing; dismissal(standing) != nil {
		g.close(dismissal(standing))
	} else {
		g.media.SetPhase(g.phase(), allowed(standing, g.publications))
		if len(g.publications) > 0 {
			g.listing.show(g.node.config.Rulings, g.claims.Meeting, standing.Attendee(g.claims, 0))
		}
	}
}

// notice is called by a shard. An encoder has no channel for a status, so one whose video is refused is closed, and the log says why.
func (g *Guest) notice(notice *edge.Notice) {
	if len(g.publications) == 0 && (notice.Type == protocol.Status || notice.Type == protocol.Floor) {
		g.node.post(func() { g.noteReach(&notice.Message) })
	}
	if notice.Type == protocol.Status && notice.Reason == protocol.CodecUnsupported && notice.Detail != "" {
		g.node.post(func() {
			g.node.config.Log.Warn("refused an encoder's video", "meeting", g.claims.Meeting, "participant", g.claims.Subject, "detail", notice.Detail)
			g.close(&refusal{notice.Reason, notice.Detail})
		})
	}
}

// Encoders counts the guests that send.
func (n *Node) Encoders() (count int) {
	for c := range n.all() {
		if g, isGuest := c.(*Guest); isGuest && len(g.publications) > 0 {
			count++
		}
	}
	return count
}

// Close ends the guest and its sources.
func (g *Guest) Close() { g.close(&refusal{protocol.Ended, "the client has ended its session"}) }

func (g *Guest) close(why *refusal) {
	if g.closed {
		return
	}
	g.closed = true
	g.node.config.Log.Debug("closing a WHIP or WHEP session", "reason", why.reason, "detail", why.detail)
	if g.onStalled != nil && g.node.now.Sub(g.admittedAt) >= stalledAfter && g.media.Packets().Received > 0 {
		g.onStalled()
	}
	g.media.Detach(true)
	g.diary.Closed(why.reason, false)
	g.listing.hide()
	g.node.release(g)
	g.onClosed(why.reason)
}
