package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/clientcore/receive"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// A Join has connectTimeout and connectTrips round trips to be answered and to bring up media.
const (
	connectTimeout = 4 * time.Second
	connectTrips   = 8
)

var (
	errMoved   = errors.New("the client has moved to another relay")
	errStaying = errors.New("the client is staying on its relay")
)

// home is the one connection on which a Join has been sent. There is never a second, since each
// Join fences the one before it.
type home struct {
	// Every datagram needs these.
	id          ConnID
	connected   bool // media can flow
	link        Link
	receiver    *receive.Receiver
	path        udp.Path
	down, up    flow
	packetsSent uint32 // of RTP
	liveness

	transport  Transport
	relay      protocol.Relay
	dialTime   time.Duration    // until its Hello
	phase      state            // joining, settled or doubted
	told       state            // what its last Move calls for, or settled
	company    protocol.Company // what it reached then
	route      route
	starved    bool
	language   string     // as it was last told
	office     bool       // its media comes from an office relay
	offer      *rtc.Offer // until the Answer
	session    *rtc.Session
	sealed     []byte
	early      []earlyDatagram
	answeredAt mono.Time
	connectBy  mono.Time
	pollAt     mono.Time

	requests    []request // that have no reply yet
	lastID      uint64
	sentID      uint64 // those above it wait for room in flight
	narrowedBy  int    // how much of that room is shut
	viewSent    uint64 // the highest version
	viewAtJoin  uint64 // the version that the Join carried, or that the session is known to hold
	incarnation uint32 // of the session, from the Answer
	participant string // the client's own name, from its Standing
	resumes     bool   // the Join named a session
	joinSettled bool
	thin        bool // by its last Status, the client's line is full
	pinned      bool // by its last Floor
	held        bool // it sends no media until it is told to take over
}

func (h *home) answered() bool { return h != nil && h.link != nil }

func (h *home) deadline() mono.Time {
	if !h.connected {
		return min(h.liveness.deadline(), h.replyBy(), h.connectBy, h.pollAt, h.officeBy())
	}
	return min(h.liveness.deadline(), h.replyBy(), h.reviewAt, cmp.Or(h.callDue, mono.Never))
}

// join makes an attempt the home. Unless it drains, the old one plays until this moment, and the marks are taken after it.
// From a stranded home the search goes on.
func (c *Client) join(a attempt, hello *protocol.Message, advised bool, now mono.Time) {
	conn, relay := a.id, a.relay
	if c.state() == doubted {
		c.backoff.strike(now)
		c.leaveHome(errSilent, now)
	}
	if c.state() == stranded && !c.promised && len(c.config.Tracks) == 0 { // only that relay knows the session
		c.resume, c.again = "", true
	}
	if h := c.home; h != nil { // should this join be refused, that relay is worth another try
		c.search.allowAgain(h.relay.URL)
	}
	overlap := c.stepAside(advised, now)
	shape := rtc.Shape{VideoSlots: c.config.Slots, AudioSlots: c.config.Voices, Dates: c.config.LipSync}
	for _, track := range c.config.Tracks {
		shape.Uplinks = append(shape.Uplinks, rtc.UplinkShape{Codec: track.Codec, Layers: track.Layers})
	}
	offer, err := rtc.NewOffer(c.identity, shape)
	if err != nil {
		c.end(err)
	}
	if c.ended {
		c.transport.Hangup(conn, errClosed)
		return
	}
	h := &home{
		id: conn, transport: c.transport, relay: relay, offer: offer, held: overlap, resumes: c.resume != "", pollAt: mono.Never,
		connectBy: now.Add(connectTimeout + connectTrips*c.roundTrip), dialTime: a.took, phase: joining, told: settled, company: hello.Company,
	}
	if hello.Reason == protocol.Stranded {
		h.told = stranded
	}
	h.hear(now)
	h.paths.suspect = c.relays.suspects(relay, now)
	c.dropSpares(errNotSpare)
	c.relays.demote(c.search.left) // which is no place for the next spare
	c.relays.lot = c.random.IntN(protocol.AllShares)
	c.relays.drawFallback(hello.Shares, relay)
	c.home = h
	if c.config.Hooks.Joining != nil {
		c.config.Hooks.Joining(conn, relay)
	}
	if c.home == h {
		c.sendJoin(h, c.search.lastResort || hello.Reason == protocol.Stranded || hello.Reason == protocol.Overloaded, now)
	}
}

func (c *Client) sendJoin(h *home, lastResort bool, now mono.Time) {
	offer := h.offer
	join := &protocol.Message{
		Type: protocol.Join, Token: c.config.Token, Resume: c.resume, Again: c.again, Offer: offer.SDP,
		Linger: c.config.receives(), Overlap: h.held, UnaskedMs: c.keyframes.unaskedMs(c.config.Tracks, offer.UplinkMIDs, now),
		KeyframeMessages: len(c.config.Tracks) > 0, SequenceMessages: len(c.config.Tracks) > 0, Heartbeats: len(c.config.Tracks) == 0, StoodMs: c.stoodMs(now),
		Marks: c.playout.Marks(), LastResort: lastResort, Raised: c.desiredState.hand(),
		Standby: c.config.Standby || c.entered && len(c.config.Tracks) > 0, // its role may have changed
	}
	if !h.held {
		join.QuietMs = uint32(min(c.playout.Quiet(now), time.Minute).Milliseconds())
	}
	join.Backstage, join.Language, h.language = c.desiredState.backstage, c.desiredState.language, c.desiredState.language
	join.KeepsHand = c.desiredState.keepsHand && c.desiredState.latest(protocol.SetHand) == nil
	join.Follows, join.Program, join.Studio, join.Backup = c.config.Follows, c.config.Program, c.config.Studio, c.config.Backup
	join.Office = now >= c.directUntil
	if c.config.HTTPS {
		join.HTTPS, join.Offer = c.config.https(), ""
	}
	c.gone.state(join, now)
	for i, track := range c.config.Tracks {
		had := c.places[c.Publication(track.Kind).Source]
		join.Publish = append(join.Publish, protocol.Publication{MID: offer.UplinkMIDs[i], Kind: track.Kind, Since: had.since, Waited: had.waits})
	}
	w := &c.desiredState
	if !h.resumes {
		w.acked = 0
	} else if !c.config.TokenAlone {
		join.Saved = w.acked
	}
	h.viewAtJoin = w.version()
	if !w.inherited && !w.viewApart && (!c.config.TokenAlone || !c.established) {
		join.View = c.viewForJoin()
	} else if !w.inherited {
		h.viewAtJoin = w.saved
	}
	h.request(join, now)
}

// viewForJoin is empty in the resume of a session that is known to have no view. It can be saved anew only if its client says so.
func (c *Client) viewForJoin() *protocol.View {
	if w := &c.desiredState; w.view == nil && w.above == 0 && c.resume != "" && c.config.Resume == "" {
		return &protocol.View{}
	}
	return c.desiredState.view
}

// place is the date that a source was listed with, or that it waits for room.
type place struct {
	since uint64
	waits bool
}

// notePlace keeps that of one of the client's own sources, which its next relay may not have heard of.
func (c *Client) notePlace(id protocol.SourceID, has place) {
	if slices.ContainsFunc(c.publications, func(p protocol.Publication) bool { return p.Source == id }) {
		if c.places == nil {
			c.places = map[protocol.SourceID]place{}
		}
		c.places[id] = has
	}
}

// answerForSender answers what a home asks of one of the client's tracks.
func (c *Client) answerForSender(h *home, message *protocol.Message, now mono.Time) {
	if message.Type == protocol.Sequence {
		h.transport.SendMessage(h.id, &protocol.Message{Type: protocol.NextSequence, MID: message.MID, Next: c.sender.NextSequences(message.MID)})
		return
	}
	h.transport.SendMessage(h.id, &protocol.Message{Type: protocol.KeyframeTaken, MID: message.MID, RID: message.RID})
	c.keyframes.now = now
	c.sender.HandleKeyframeMessage(message.MID, message.RID)
}

func (h *home) noteStatus(status *protocol.Message) {
	h.overloaded = status.Reason == protocol.Overloaded && status.Layer == nil || h.overloaded && status.Reason != ""
	h.thin = status.Reason == protocol.LastMileCongested || h.thin && status.Reason != ""
}

func (c *Client) handleHomeMessage(h *home, message *protocol.Message, now mono.Time) {
	c.desiredState.ruledUpTo = max(c.desiredState.ruledUpTo, message.Version)
	switch message.Type {
	case protocol.NewVersion:
		return
	case protocol.HoldEnded:
		c.desiredState.forgetHold(message.Participant, message.Hold)
		return
	case protocol.NewActivity:
		c.pendingPosts.note(message.Activity, now)
		return
	case protocol.Answer:
		h.answeredAt, c.heldOn = now, h.relay.Name
		c.handleAnswer(h, message, now)
	case protocol.Ack, protocol.Refused:
		c.takeReply(h, message, now)
	case protocol.Sources:
		c.gone.note(message, now)
		for _, source := range message.Sources {
			c.notePlace(source.ID, place{since: source.Since})
		}
		return
	case protocol.Floor:
		h.pinned = message.Pinned
		c.noteFloor(h, message, now)
		return
	case protocol.Status:
		h.noteStatus(message)
		if message.Reason == protocol.Full {
			c.notePlace(message.Source, place{waits: true})
		}
	case protocol.Keyframe, protocol.Sequence:
		c.answerForSender(h, message, now)
	case protocol.Prefer:
		c.tryPreferred(h, message, now)
	case protocol.Standing:
		h.participant = message.Participant
		c.noteStanding(message, now)
		return
	case protocol.HandLowered:
		c.lowerHand(now)
	case protocol.RelayList:
		c.relays.learn(message, h.relay.URL, c.random)
		c.reviewSpare()
	case protocol.Fallback:
		c.relays.drawFallback(message.Shares, h.relay)
		c.reviewSpare()
	case protocol.ResumeToken:
		c.resume = message.Resume
		return
	case protocol.Move:
		if message.Relay != nil { // a call to the spare, which has crossed the Join
			return
		}
		h.told, h.company = stateAfter(message), message.Company
		if h.phase == joining {
			c.settle(h, now)
		} else if c.search.mode != inRounds {
			c.startSearch(h.relay, now)
			c.advanceSearch(now)
		}
	case protocol.Stay:
		h.told = settled
		if h.phase != joining {
			c.endSearch()
		}
	case protocol.Closed:
		c.handleFarewell(h, message, now)
	default:
		return
	}
	c.schedule()
}

func (c *Client) handleFarewell(h *home, closed *protocol.Message, now mono.Time) {
	if closed.Reason == protocol.BadRequest {
		c.refuseLongest(h, refusalOf(closed), now)
	}
	if c.home == h && h.office && closed.Reason == protocol.TimedOut {
		c.loseOffice(h, refusalOf(closed), now)
	} else if c.home == h {
		c.refusedByHome(refusalOf(closed), now)
	}
}

func refusalOf(message *protocol.Message) *Refusal {
	return &Refusal{Reason: message.Reason, Detail: message.Detail, Applied: message.Applied, Held: message.Held, Lifted: message.Lifted, Fetching: message.Fetching}
}

// refusedByHome ends the client if every relay would say the same, and else tries another.
func (c *Client) refusedByHome(refusal *Refusal, now mono.Time) {
	unsaved := refusal.Reason == protocol.Ended || refusal.Reason == protocol.NoQuorum
	if unsaved && !c.promised && c.home.resumes && c.desiredState.leaveBy == 0 {
		c.startAfresh(refusal, now)
		return
	}
	switch refusal.Reason {
	case protocol.Ended:
		if c.desiredState.leaveBy != 0 {
			c.end(nil)
		}
		c.end(fmt.Errorf("the session has ended: %w", refusal))
	case protocol.Superseded:
		c.end(fmt.Errorf("the session has resumed elsewhere: %w", refusal))
	case protocol.Removed, protocol.MeetingEnded:
		c.end(refusal)
	case protocol.BadRequest, protocol.Forbidden:
		if !c.entered {
			c.end(refusal)
			return
		}
		c.desiredState.viewApart = !c.home.answered()
		c.loseHome(refusal, now)
	case protocol.BadToken:
		c.refusedToken(refusal, now)
	default:
		if refusal.Fetching {
			c.search.awaitFetch(c.home.relay)
		}
		c.loseHome(refusal, now)
	}
}

// refusedToken tries a token that waits to be renewed. Otherwise a client that has been in asks a second relay,
// since the first may have a wrong clock or old keys.
func (c *Client) refusedToken(refusal *Refusal, now mono.Time) {
	switch renewal := c.desiredState.latest(protocol.Renew); {
	case renewal != nil && renewal.Token != c.config.Token:
		c.config.Token = renewal.Token
	case !c.entered || c.search.badToken != nil:
		c.end(refusal)
		return
	default:
		c.search.badToken = refusal
	}
	c.loseHome(refusal, now)
}

// startAfresh gives up a session that an earlier relay began and never acknowledged, and that the home cannot find.
// The home has refused only that session, so it counts as untried.
func (c *Client) startAfresh(why error, now mono.Time) {
	s, url := &c.search, c.home.relay.URL
	if len(c.publications) > 0 { // or its sources would stay listed until they expire
		c.home.request(&protocol.Message{Type: protocol.Leave}, now)
	}
	c.resume, c.publications, c.again = "", nil, true
	if c.former != nil { // which might yet acknowledge it
		c.dropFormer(now)
	}
	c.leaveHome(why, now)
	if c.ended {
		return
	}
	s.mode, s.nextDial = inRounds, now
	s.allowAgain(url)
	c.advanceSearch(now)
	c.schedule()
}

// settle ends the search once the Join has its reply and media can flow. A client that is told to move does not wait
// for that reply, which a stranded relay gives only when it has timed out, unless it is a first join's last resort.
func (c *Client) settle(h *home, now mono.Time) {
	c.entered = c.entered || h.connected && h.joinSettled
	if c.home != h || h.phase != joining || !h.connected || !h.joinSettled && (h.told == settled || !c.established && c.search.lastResort) {
		return
	}
	h.phase, c.established, c.search = settled, true, search{}
	c.planHoming(h, now)
	if h.told != settled {
		c.startSearch(h.relay, now)
	}
}

func (c *Client) advanceHome(h *home, now mono.Time) {
	if !h.connected {
		c.pollLink(h, now)
	}
	if c.home != h {
		return
	}
	switch {
	case now >= h.officeBy(), h.office && !h.connected && now >= h.connectBy:
		c.leaveOffice(h, now)
	case !h.connected && now >= h.connectBy && h.answered():
		if !c.routeProven || h.link.Heard() == 0 {
			c.passOverRoute(h, now)
		}
		c.loseHome(rtc.ErrTimeout, now)
	case h.starved:
		c.passOverRoute(h, now)
		c.loseHome(errStarved, now)
	case !h.connected && now >= h.connectBy:
		c.backoff.strike(now)
		c.loseHome(errors.New("the relay did not answer the join"), now)
	default:
		if err := cmp.Or(h.watch(c.roundTrip, c.backoff.extra(now), now), c.watchPaths(h, now)); err != nil {
			c.backoff.strike(now)
			c.loseHome(err, now)
		}
		c.followCall(h, now)
		c.followSilence(now)
	}
}

// loseHome drops the home and looks for another at once.
func (c *Client) loseHome(why error, now mono.Time) {
	h := c.home
	c.leaveHome(why, now)
	if c.ended {
		return
	}
	c.established = c.entered
	switch {
	case c.entered && h.phase == doubted && h.failing(): // the search is under way
	case c.entered && h.phase != joining:
		c.startSearch(h.relay, now)
	default:
		c.search.mode = inRounds
		c.search.noteFailure(h.relay, why, now)
	}
	c.advanceSearch(now)
	c.schedule()
}

// leaveHome hands up what the home's slots still hold, so that the marks cover all that has arrived.
func (c *Client) leaveHome(why error, now mono.Time) {
	if h := c.home; h != nil && h.receiver != nil {
		h.receiver.Flush(now)
	}
	c.hangUpHome(why)
}

func (c *Client) hangUpHome(why error) {
	h := c.home
	if h == nil {
		return
	}
	c.home, c.routeProven = nil, h.provesRoute()
	c.sender.Close()
	if h.link != nil {
		h.link.Close()
	}
	h.transport = nil
	c.transport.Hangup(h.id, why)
	if c.config.Hooks.Disconnected != nil {
		c.config.Hooks.Disconnected(h.id, why)
	}
}
