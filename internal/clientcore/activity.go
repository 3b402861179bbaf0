package clientcore

import (
	"cmp"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// maxUnsaved bounds the requests that are repeated after their refusal.
const maxUnsaved = 16

// deed is a request about the meeting's activity. Each is safe to repeat, so it is sent to every home until one has saved it.
type deed struct {
	message protocol.Message
	done    func(*protocol.Message, *Refusal) // nil once it has been refused as applied, and not saved
	// Of a named post: where it was last sent, and whether it is shown there.
	sentTo  *home
	applied bool
	// repeated says that it has been sent before, to a relay that may have taken it.
	repeated bool
	// waits says that it is to be sent again, and waited that it has ever had to wait: for that, for a relay or for its turn.
	waits, waited bool
	withdrawn     bool
	madeAt        mono.Time
}

// pendingPosts is the client's part in that activity.
type pendingPosts struct {
	open      []*deed
	lastTaken protocol.Place // the last named post that some relay has, or may have
	lastAcked protocol.Place
	version   uint64 // the highest that it has been told of, or has used
	// The last that it was told of runs on with the time, so that it also beats what another tab has done beyond a cut.
	told   uint64
	toldAt mono.Time
}

// TakePart sends a Post, Vote, React, GetHistory, SetState or SetRules, and fills in After and Version. Config.Follows must be set.
// done and withdraw are as for Order. A reaction is not repeated, since it would count twice.
// A post or a vote waits until a relay can judge it. A named post that a relay may have cannot be withdrawn.
func (c *Client) TakePart(message protocol.Message, now mono.Time, done func(*protocol.Message, *Refusal)) (withdraw func()) {
	all := &c.pendingPosts
	if kind := message.Type; all.version != 0 && (kind == protocol.Vote || kind == protocol.SetState || kind == protocol.SetRules) {
		all.version = 1 + max(all.version, all.told+uint64(max(0, now.Sub(all.toldAt).Milliseconds())))
		message.Version = all.version
	}
	if message.Item != nil && c.desiredState.backstage != 0 && (c.desiredState.role.MaySend() || message.Item.Kind == protocol.Caption) { // the meeting may be live by the time it arrives
		message.Item = new(*message.Item)
		message.Item.Backstage = true
	}
	d := &deed{message: message, done: done, madeAt: now}
	all.open = append(all.open, d)
	if d.isNamedPost() {
		c.sendNextPost(now)
	} else if c.home.answered() {
		c.sendDeed(c.home, d, now)
	}
	return func() {
		d.withdrawn = true
		if !d.isNamedPost() || d.message.ID == 0 {
			all.open = slices.DeleteFunc(all.open, func(other *deed) bool { return other == d && d.done != nil })
		}
	}
}

func (c *Client) sendDeed(h *home, d *deed, now mono.Time) {
	h.request(new(d.message), now)
	h.requests[len(h.requests)-1].deed = d
	d.message.ID, d.waits = h.lastID, false
	d.waited = d.waited || now.Sub(d.madeAt) >= saveRetry
}

func (c *Client) repeatPendingPosts(h *home, now mono.Time) {
	var lost []*deed
	for _, d := range c.pendingPosts.open {
		if d.message.Type == protocol.React && d.message.ID != 0 {
			lost = append(lost, d)
		} else if !d.isNamedPost() {
			d.repeated = d.message.ID != 0
			c.sendDeed(h, d, now)
		}
	}
	c.sendNextPost(now)
	for _, d := range lost {
		c.finishDeed(d, &protocol.Message{Type: protocol.Refused}, &Refusal{Reason: protocol.TimedOut, Detail: "the relay was lost"}, now)
	}
}

// finishDeed takes a reply. A relay saves a connection's named posts and votes in order, so a post's ack stands for those before it.
func (c *Client) finishDeed(d *deed, reply *protocol.Message, refusal *Refusal, now mono.Time) {
	all, done := &c.pendingPosts, d.done
	saved := refusal == nil && d.isNamedPost() && reply.Item != nil
	i := slices.Index(all.open, d)
	if i < 0 {
		return
	}
	if d.mustWait(reply) {
		c.sendLater(d, now)
		return
	}
	if d.isNamedPost() {
		c.settlePost(d, reply)
	}
	d.done = nil
	later := all.open[i+1:]
	if refusal != nil && refusal.Applied && i < maxUnsaved {
		later = all.open[i:]
		if reply.Item != nil { // so that no repeat undoes an erasure
			d.message.Version = reply.Item.At
		}
	}
	earlier := slices.DeleteFunc(all.open[:i:i], func(other *deed) bool {
		return saved && other.done == nil && !other.waits && (other.isNamedPost() || other.message.Type != protocol.Post)
	})
	all.open = slices.Concat(earlier, later)
	c.sendNextPost(now)
	if refusal != nil && d.repeated && refusal.Reason == protocol.NoQuorum && !refusal.Applied && d.message.Type != protocol.GetHistory {
		refusal = &Refusal{Reason: protocol.NoQuorum, Detail: "its relay was lost, and the next cannot act on it yet, so it may or may not hold"}
	}
	if refusal != nil && d.repeated && refusal.Reason == protocol.Forbidden && d.message.Type == protocol.Vote {
		refusal = &Refusal{Reason: refusal.Reason, Detail: refusal.Detail + ", but a relay that was lost may have taken this vote in time, so it may still count"}
	}
	if done != nil {
		done(reply, refusal)
	}
}

// mustWait reports whether a reply leaves a post or a vote unjudged. All that have waited come at once, so a limit on their rate does.
func (d *deed) mustWait(reply *protocol.Message) bool {
	isPost := d.message.Type == protocol.Post
	if reply.Type == protocol.Ack || reply.Applied || !isPost && d.message.Type != protocol.Vote {
		return false
	}
	return reply.Later || reply.Reason == protocol.RateLimited && (d.waited || d.repeated) || reply.Reason == protocol.NoQuorum && d.repeated && isPost
}

func (c *Client) sendLater(d *deed, now mono.Time) {
	d.sentTo, d.waits, d.waited = nil, true, true
	if !d.repeated {
		d.message.ID = 0
	}
	if !d.repeated && d.withdrawn {
		c.pendingPosts.open = slices.DeleteFunc(c.pendingPosts.open, func(other *deed) bool { return other == d })
	}
	c.desiredState.repostAt = cmp.Or(c.desiredState.repostAt, now.Add(saveRetry))
	c.sendNextPost(now)
}

// sendWaiting sends again the votes and anonymous questions that wait, once that is due.
func (c *Client) sendWaiting(now mono.Time) {
	for _, d := range c.pendingPosts.open {
		if d.waits && !d.isNamedPost() && c.desiredState.repostAt == 0 {
			d.repeated = d.message.ID != 0
			c.sendDeed(c.home, d, now)
		}
	}
}

func (all *pendingPosts) note(activity *protocol.Activity, now mono.Time) {
	if activity != nil {
		all.version, all.told, all.toldAt = max(all.version, activity.Version), activity.Version, now
	}
}
