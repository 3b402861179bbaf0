package desk

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/signal/token"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// GuestRequest asks for a client that has no WebSocket, as WHIP and WHEP do.
type GuestRequest struct {
	Meeting, Token, Offer string
	// Stage is what the guest watches. With none, it sends.
	Stage *protocol.Tile
	// Closed is called once when an admitted guest ends, possibly before Admit has returned.
	Closed func()
}

// Guest is a client that cannot fail over, so its session is not saved: it lives as long as its media connection.
type Guest struct {
	Answer     string
	ICEServers []protocol.ICEServer
	// Remote is what the guest's offer gave for ICE.
	Remote rtc.Credentials

	desk         *Desk
	claims       token.Claims
	publications []protocol.Publication
	onClosed     func()

	mu     sync.Mutex
	media  *shard.Client
	floor  floorSeeker
	closed bool
}

func (r *refusal) Error() string { return r.detail }

// Reason is the cause of an error from Admit.
func Reason(err error) protocol.Reason {
	if why, ok := errors.AsType[*refusal](err); ok {
		return why.reason
	}
	return protocol.BadRequest
}

// Admit answers a guest's offer, and starts its media.
func (d *Desk) Admit(request GuestRequest) (*Guest, error) {
	d.awaitRulings()
	g := &Guest{desk: d, onClosed: request.Closed}
	g.mu.Lock()
	agreed, why := g.negotiate(request)
	if why == nil {
		why = g.takePlace(request.Stage != nil)
	}
	if why != nil {
		g.closed = true
		g.mu.Unlock()
		return nil, why
	}
	g.media = d.Shards.Attach(shard.Attachment{
		Meeting: g.claims.Meeting, Participant: g.claims.Subject, Name: g.claims.Name, Peer: agreed,
		Notify:    g.notice,
		Connected: func() { d.connected(g) },
		Lost:      func(reason protocol.Reason, detail string) { go g.close(&refusal{reason, detail}) },
	})
	if request.Stage != nil {
		g.media.SetView(protocol.View{Version: 1, Stage: request.Stage})
	}
	g.mu.Unlock()
	g.review()
	return g, nil
}

func (g *Guest) negotiate(request GuestRequest) (*rtc.Session, *refusal) {
	d, now := g.desk, time.Now()
	var err error
	if g.claims, err = d.verify(request.Token, now); err != nil {
		return nil, &refusal{protocol.BadToken, err.Error()}
	}
	standing, answerer := d.Moderation.Standing(g.claims), d.answerer()
	switch answerer.Use = rtc.WHEP; {
	case g.claims.Meeting != request.Meeting:
		return nil, &refusal{protocol.Forbidden, "the token is for another meeting"}
	case standing.Barred != "":
		return nil, barred(standing)
	case request.Stage == nil && !standing.Role.MaySend():
		return nil, &refusal{protocol.Forbidden, "this token's role may not send media"}
	case request.Stage == nil:
		answerer.Use = rtc.WHIP
	}
	agreed, answer, err := answerer.Answer(request.Offer)
	if err != nil {
		return nil, badRequest("%v", err)
	}
	g.Answer, g.Remote, g.ICEServers = answer, agreed.Remote, d.Cluster().ICEServers.For(g.claims.Subject, now)
	for _, uplink := range agreed.Uplinks {
		var id [4]byte
		_, _ = rand.Read(id[:]) // it cannot fail
		p := protocol.Publication{MID: uplink.MID, Kind: protocol.Microphone, Source: protocol.SourceID(max(1, binary.BigEndian.Uint32(id[:]))), Incarnation: 1}
		if !uplink.Audio {
			p.Kind, g.floor = protocol.Camera, floorSeeker{own: p.Source, participant: g.claims.Subject}
		}
		g.publications = append(g.publications, p)
	}
	return agreed, nil
}

func (g *Guest) takePlace(watches bool) *refusal {
	d := g.desk
	why, counted := d.enter(g)
	if !counted {
		return why
	}
	defer d.readers.Done() // it has no reader
	if why = d.admit(g, g.claims, &protocol.Message{}, watches); why != nil {
		d.release(g)
	}
	return why
}

// HeldBy reports whether a token is of the guest's own meeting and participant. It may have expired.
func (g *Guest) HeldBy(signed string) bool {
	claims, err := g.desk.verify(signed, time.Now())
	return (err == nil || errors.Is(err, token.ErrExpired)) && claims.Meeting == g.claims.Meeting && claims.Subject == g.claims.Subject
}

func (g *Guest) review() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return
	}
	if standing := g.desk.Moderation.Standing(g.claims); standing.Barred != "" {
		g.closeLocked(barred(standing))
	} else {
		g.media.Publish(allowed(standing, g.publications))
	}
}

// notice has a sender take the floor once that has been vacant for floorGrace.
func (g *Guest) notice(notice *edge.Notice) {
	g.mu.Lock()
	defer g.mu.Unlock()
	was := g.floor.mayTake()
	if g.floor.note(&notice.Message); was || !g.floor.mayTake() {
		return
	}
	time.AfterFunc(floorGrace, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if !g.closed && g.floor.mayTake() {
			g.media.TakeFloor(g.floor.own)
		}
	})
}

// Close ends the guest and its sources.
func (g *Guest) Close() { g.close(&refusal{protocol.Ended, "the client has ended its session"}) }

func (g *Guest) close(why *refusal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.closeLocked(why)
}

func (g *Guest) closeLocked(why *refusal) {
	if g.closed {
		return
	}
	g.closed = true
	g.desk.Log.Debug("closing a WHIP or WHEP session", "reason", why.reason, "detail", why.detail)
	g.media.Detach(true)
	g.desk.release(g)
	g.onClosed()
}
