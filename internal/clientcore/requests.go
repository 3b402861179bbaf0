package clientcore

import (
	"errors"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// saveRetry is the wait before a view that could not be saved is stated again.
	saveRetry = time.Second
	// floorPatience bounds how late a TakeFloor may be sent, so that it does not undo a later one.
	floorPatience = 1500 * time.Millisecond
	// leavePatience covers a failover and the relay's own limit on a reply.
	leavePatience = 4 * time.Second
	// maxInFlight is fewer requests than a relay refuses, at its default rate, before it hangs up.
	maxInFlight = 64
)

var errLeaveUnsaved = errors.New("no relay acknowledged the leave, so the session lasts until it expires")

// desiredState are the requests that outlive a connection.
type desiredState struct {
	view *protocol.View // the latest; it is never changed in place
	// earlier are those to fall back on if it is invalid, back to the last that a relay has taken.
	earlier []*protocol.View
	// viewApart keeps it out of a Join, since one has been refused that carried it.
	viewApart bool
	// inherited says that an earlier client's versions are not known yet, so no view can be sent.
	inherited bool
	above     uint64 // every earlier client's versions, once one has had to be chosen without them
	saved     uint64 // the version that the session is known to hold
	acked     uint64 // the highest that a relay has said it holds, which the next may fail to confirm
	restateAt mono.Time
	repostAt  mono.Time // if set, no named post is sent until then

	floorSince   mono.Time     // zero unless it has the floor, or a claim that no relay has overruled
	floorHeld    protocol.Kind // the source that this is for
	floorClaim   uint64        // its version, if it came unasked
	floorFrom    *home         // which gave it
	floorKnownTo *home         // which has said that this client has it
	floorAskedAt mono.Time     // of a TakeFloor that has no reply
	language     string
	recall       bool
	leaveBy      mono.Time

	orders     []*order      // that have no reply, or are held
	ruledUpTo  uint64        // the highest version of a ruling or a pin that it has been told of
	sequence   uint64        // of its last request as a host
	handRaised bool          // as last acknowledged
	keepsHand  bool          // as an earlier client left it
	role       protocol.Role // as last told
	backstage  uint64        // the same
}

// request is a message that waits for its reply.
type request struct {
	id, version uint64
	kind        protocol.Type
	order       *order
	deed        *deed
	message     *protocol.Message
	at          mono.Time
}

func (w *desiredState) version() uint64 {
	if w.view == nil {
		return 0
	}
	return w.view.Version
}

func (w *desiredState) renumber(above uint64) {
	if w.view != nil {
		renumbered := *w.view
		renumbered.Version = max(above, w.view.Version) + 1
		w.view = &renumbered
	}
}

func (w *desiredState) deadline() mono.Time {
	deadline := mono.Never
	for _, at := range [...]mono.Time{w.restateAt, w.repostAt, w.leaveBy} {
		if at != 0 {
			deadline = min(deadline, at)
		}
	}
	return deadline
}

func (h *home) request(message *protocol.Message, now mono.Time) {
	h.lastID++
	message.ID = h.lastID
	sent := request{id: message.ID, kind: message.Type, message: message, at: now}
	if message.View != nil {
		sent.version, h.viewSent = message.View.Version, message.View.Version
	}
	h.requests = append(h.requests, sent)
	h.sendWaiting(now)
}

// sendWaiting sends requests in order, while there is room in flight.
func (h *home) sendWaiting(now mono.Time) {
	for i := range min(len(h.requests), maxInFlight-h.narrowedBy) {
		if r := &h.requests[i]; r.id > h.sentID {
			r.at, h.sentID = now, r.id
			h.transport.SendMessage(h.id, r.message)
		}
	}
}

// takeReply sends the next request that waits. Once the connection's rate is spent, those are refused here and
// later ones begin one at a time, since the relay would hang up on many refusals.
func (c *Client) takeReply(h *home, reply *protocol.Message, now mono.Time) {
	var unsent []request
	h.narrowedBy = max(0, h.narrowedBy-1)
	if reply.Spent {
		h.narrowedBy = maxInFlight - 1
		unsent = slices.DeleteFunc(slices.Clone(h.requests), func(r request) bool { return r.id <= h.sentID })
	}
	c.handleReply(h, reply, now)
	for _, r := range unsent {
		if c.home == h && r.id > h.sentID {
			c.handleReply(h, &protocol.Message{Type: protocol.Refused, ID: r.id, Reason: reply.Reason, Detail: reply.Detail}, now)
		}
	}
	if c.home == h {
		h.sendWaiting(now)
	}
}

// SetView states what to watch and returns the version that it gave the view. It keeps the view's slices.
func (c *Client) SetView(view protocol.View, now mono.Time) uint64 {
	view.Version = max(c.desiredState.version(), c.desiredState.above) + 1
	if c.desiredState.view != nil {
		c.desiredState.earlier = append(c.desiredState.earlier, c.desiredState.view)
	}
	c.desiredState.view, c.desiredState.restateAt = &view, 0
	c.stalls.follow(&view, now)
	c.sendView(now)
	return view.Version
}

func (c *Client) sendView(now mono.Time) {
	if w := &c.desiredState; c.home.answered() && w.view != nil && !w.inherited && w.leaveBy == 0 {
		c.home.request(&protocol.Message{Type: protocol.SetView, View: w.view}, now)
	}
}

// TakeFloor gives the floor to this client.
func (c *Client) TakeFloor(now mono.Time) {
	c.desiredState.floorAskedAt = now
	if c.home.answered() && c.home.connected {
		c.sendTakeFloor(now)
	}
}

// floorKind is the source that TakeFloor claims the floor for.
func (c *Client) floorKind() protocol.Kind {
	if c.Publication(protocol.Camera).Source == 0 {
		return protocol.Screen
	}
	return protocol.Camera
}

// sendTakeFloor makes the claim that was asked for, or else restates the one that is held. The camera is the relay's default.
func (c *Client) sendTakeFloor(now mono.Time) {
	message := &protocol.Message{Type: protocol.TakeFloor}
	kind := c.floorKind()
	if w := &c.desiredState; w.floorAskedAt == 0 {
		kind, message.AgoMs = w.floorHeld, uint32(now.Sub(w.floorSince).Milliseconds()+1)
		message.AfterMs, message.Claim = uint32(max(1, now.Sub(c.home.answeredAt).Milliseconds())), w.floorClaim
	}
	if kind != protocol.Camera {
		message.Source = c.Publication(kind).Source
	}
	c.home.request(message, now)
}

// Recall asks for the view that a majority has on disk.
func (c *Client) Recall(now mono.Time) {
	c.desiredState.recall = true
	if c.home.answered() {
		c.home.request(&protocol.Message{Type: protocol.Recall}, now)
	}
}

// Leave ends the session for good. Ended tells when that is acknowledged, or that it was not.
func (c *Client) Leave(now mono.Time) {
	if c.home == nil && c.resume == "" {
		c.end(nil)
	}
	if c.ended || c.desiredState.leaveBy != 0 {
		return
	}
	c.desiredState.leaveBy = now.Add(leavePatience)
	if c.home.answered() {
		c.home.request(&protocol.Message{Type: protocol.Leave}, now)
	}
	c.schedule()
}

func (c *Client) advanceDesiredState(now mono.Time) {
	w := &c.desiredState
	if w.restateAt != 0 && now >= w.restateAt {
		w.restateAt = 0
		c.sendView(now)
		c.sendLanguage(now)
	}
	if w.repostAt != 0 && now >= w.repostAt {
		w.repostAt = 0
		c.sendNextPost(now)
	}
	if w.leaveBy != 0 && now >= w.leaveBy {
		c.end(errLeaveUnsaved)
	}
}

// restateAfterAnswer sends what was asked for while there was no relay to tell.
func (c *Client) restateAfterAnswer(h *home, now mono.Time) {
	w := &c.desiredState
	if w.version() > h.viewAtJoin {
		c.sendView(now)
	}
	if w.recall {
		h.request(&protocol.Message{Type: protocol.Recall}, now)
	}
	for _, o := range w.orders {
		h.sendOrder(o, now)
	}
	c.repeatPendingPosts(h, now)
	if w.leaveBy != 0 {
		h.request(&protocol.Message{Type: protocol.Leave}, now)
	}
}

// restateFloor runs when media is up. By then the new home has said who speaks. If that is this client, its
// claim has survived, and a fresh one could undo another that is on its way.
func (c *Client) restateFloor(h *home, now mono.Time) {
	w := &c.desiredState
	if w.floorAskedAt != 0 && now.Sub(w.floorAskedAt) > floorPatience {
		w.floorAskedAt = 0
		c.reply(Reply{Request: protocol.TakeFloor, Refusal: &Refusal{Reason: protocol.TimedOut, Detail: "no relay could be reached in time"}})
	}
	if c.home == h && (w.floorSince != 0 && w.floorKnownTo != h || w.floorAskedAt != 0) {
		c.sendTakeFloor(now)
	}
}

func (c *Client) noteFloor(h *home, floor *protocol.Message, now mono.Time) {
	w, speaker := &c.desiredState, floor.Source
	w.floorKnownTo = nil
	if own := slices.IndexFunc(c.publications, func(p protocol.Publication) bool { return p.Source == speaker }); speaker != 0 && own >= 0 {
		if w.floorSince == 0 || w.floorClaim != 0 {
			w.floorClaim = floor.Claim
		}
		if w.floorSince == 0 {
			w.floorSince, w.floorFrom = now, h
		}
		w.floorKnownTo, w.floorHeld = h, c.publications[own].Kind
	} else if h.connected || h == w.floorFrom { // until then a claim from before the move is restated, and the relay judges by its age
		w.floorSince = 0
	}
}

// awaits returns the index of a request that has no reply yet, or -1.
func (h *home) awaits(id uint64) int {
	return slices.IndexFunc(h.requests, func(r request) bool { return r.id == id })
}

// noteAck takes note of what a relay has promised of the session, on whichever connection.
func (c *Client) noteAck(sent request, ack *protocol.Message) {
	w := &c.desiredState
	w.acked, c.promised = max(w.acked, sent.version), c.promised || sent.kind == protocol.Join
	if ack.View != nil {
		w.acked = max(w.acked, ack.View.Version)
	}
}

func (c *Client) handleReply(h *home, message *protocol.Message, now mono.Time) {
	index := h.awaits(message.ID)
	if index < 0 {
		return
	}
	w, sent := &c.desiredState, h.requests[index]
	reply := Reply{Request: sent.kind, Version: sent.version, Held: message.View}
	h.requests = slices.Delete(h.requests, index, index+1)
	var reason protocol.Reason
	if message.Type == protocol.Refused {
		reply.Refusal, reason = refusalOf(message), message.Reason
	} else {
		w.saved = max(w.saved, reply.Version)
		c.noteAck(sent, message)
	}
	if reason == "" || reason == protocol.NoQuorum {
		w.noteTaken(reply.Version)
	}
	if sent.order != nil {
		c.finishOrder(sent.order, message, reply.Refusal, now)
		return
	}
	if sent.deed != nil {
		c.finishDeed(sent.deed, message, reply.Refusal, now)
		return
	}
	switch reply.Request {
	case protocol.Join:
		c.handleJoinReply(h, reply, now)
		return
	case protocol.Leave:
		if reply.Refusal == nil || reason == protocol.Ended {
			c.end(nil)
		}
		c.end(errors.Join(errLeaveUnsaved, reply.Refusal))
		return
	case protocol.SetView:
		if reply.Version == w.version() && (reason == protocol.NoQuorum || reason == protocol.RateLimited) {
			w.restateAt = now.Add(saveRetry)
		}
		if reason == protocol.BadRequest {
			reply.Spared = c.forgetView(reply.Version, now)
		}
	case protocol.TakeFloor:
		// The relay may only have noted it, until the first picture. A pin overrules it with no notice.
		if sent.message.AgoMs == 0 && reply.Refusal == nil && !h.pinned {
			w.floorSince, w.floorFrom, w.floorHeld, w.floorClaim = sent.at, h, c.floorKind(), 0
		}
		w.floorAskedAt = 0
	case protocol.Listen: // a relay of an earlier release refuses it, and sends the floor alone
		if reason == protocol.RateLimited {
			h.language, w.restateAt = unsureLanguage, now.Add(saveRetry)
		}
		return
	case protocol.TakeOver: // a refusal changes nothing: the relay starts without marks
		return
	case protocol.Recall:
		w.recall = false
	default:
	}
	c.reply(reply)
	if reason == protocol.Ended {
		c.refusedByHome(reply.Refusal, now)
	}
}

func (c *Client) handleJoinReply(h *home, reply Reply, now mono.Time) {
	// A resume that is only not saved keeps its media, and the view is stated again below.
	unsaved := reply.Refusal != nil && reply.Refusal.Reason == protocol.NoQuorum && h.answered() && c.promised
	if reply.Refusal != nil && !unsaved {
		c.reply(reply)
		if reply.Refusal.Reason == protocol.BadRequest && h.answered() { // the join was good, and the relay is hanging up on a later request
			c.refuseLongest(h, reply.Refusal, now)
		}
		if c.home == h {
			c.refusedByHome(reply.Refusal, now)
		}
		return
	}
	w := &c.desiredState
	switch held := reply.Held; {
	case unsaved:
		w.saved = 0
		if w.inherited {
			w.above = uint64(h.incarnation) << 32
			w.renumber(w.above)
		}
	case held == nil:
	case w.view == nil:
		w.view, h.viewSent, w.saved = held, held.Version, held.Version
	case held.Version > w.view.Version || w.inherited:
		w.renumber(held.Version)
	case held.Version == w.view.Version:
		reply.Version, h.viewSent, w.saved = held.Version, held.Version, held.Version
	}
	w.inherited, w.viewApart, h.joinSettled = false, false, true
	if h.viewSent < w.version() {
		c.sendView(now)
	} else if unsaved {
		w.restateAt = now.Add(saveRetry)
	}
	c.sendLanguage(now)
	c.settle(h, now)
	reply.Admitted = true
	c.reply(reply)
}

func (c *Client) reply(reply Reply) {
	if c.config.Hooks.Reply != nil {
		c.config.Hooks.Reply(reply)
	}
}
