package clientcore

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const (
	// A draining relay has marksPatience and pongTrips round trips to give its marks. That covers a lost TCP segment.
	marksPatience = 400 * time.Millisecond
	// A sick one has only sickPatience, as in the browser. It plays badly meanwhile, and a wait at the keyframe gate may follow.
	sickPatience = 150 * time.Millisecond
	stillPlaying = 150 * time.Millisecond
	// overlapSpan is the longest that it is then listened to: a wait at the keyframe gate, and a keyframe's round trip.
	overlapSpan = 1600 * time.Millisecond
)

// former is the connection to a draining relay, which plays on while the next home starts.
type former struct {
	*home
	asked, gave bool // for its marks
	until       mono.Time
}

// stepAside ends the home's part as a join begins, and reports whether an earlier relay still plays.
func (c *Client) stepAside(advised bool, now mono.Time) (overlap bool) {
	if c.former != nil && c.former.asked {
		c.dropFormer(now)
	}
	h := c.home
	if h == nil || !c.playsOn(h, advised, now) || !h.connected || h.held || !c.config.receives() {
		c.leaveHome(errMoved, now)
		return c.former != nil
	}
	c.home, c.former = nil, &former{home: h, until: mono.Never}
	c.routeProven = h.provesRoute()
	h.receiver.Retire()
	c.sender.Close()
	if c.config.Hooks.Disconnected != nil {
		c.config.Hooks.Disconnected(h.id, errMoved)
	}
	return true
}

// playsOn reports whether a home will serve until the next one can. A sick one is worth that only while its media still comes.
func (c *Client) playsOn(h *home, advised bool, now mono.Time) bool {
	return advised || h.told == draining || h.sick() && c.playout.Quiet(now) < stillPlaying
}

func (c *Config) receives() bool { return c.Slots+c.Voices > 0 }

// advanceHandover asks for the marks once the home can play, and does without them if the former relay is gone.
func (c *Client) advanceHandover(now mono.Time) {
	if f := c.former; f != nil {
		f.receiver.Advance(now)
		if c.former == f && (now >= f.until || f.gave && c.playout.Relieved()) {
			c.dropFormer(now)
		}
	}
	switch h, f := c.home, c.former; {
	case !h.answered() || !h.held:
	case f == nil && c.config.TokenAlone:
		h.takeOver(nil, now)
	case f == nil:
		h.takeOver(c.playout.Marks(), now)
	case h.connected && f.sick() && !c.config.TokenAlone: // its own marks are as good, and need no CPU of that relay
		c.dropFormer(now)
		h.takeOver(c.playout.Marks(), now)
	case h.connected && !f.asked:
		f.asked, f.until = true, now.Add(marksPatience+pongTrips*c.roundTrip)
		if f.sick() {
			f.until = now.Add(sickPatience)
		}
		f.request(&protocol.Message{Type: protocol.HandOver}, now)
	}
}

func (f *former) deadline() mono.Time { return min(f.until, f.receiver.Deadline()) }

func (h *home) takeOver(marks []protocol.Mark, now mono.Time) {
	h.held = false
	h.request(&protocol.Message{Type: protocol.TakeOver, Marks: marks}, now)
}

func (c *Client) handleFormerMessage(f *former, message *protocol.Message, now mono.Time) {
	replied := f.asked && message.ID == f.lastID
	switch {
	case replied && message.Type == protocol.Ack && c.home.answered() && c.home.held:
		f.gave, f.until = true, now.Add(overlapSpan)
		c.playout.Await(message.Marks)
		c.home.takeOver(message.Marks, now)
	case replied || message.Type == protocol.Closed:
		c.dropFormer(now)
	case message.Type == protocol.Ack && f.awaits(message.ID) >= 0:
		c.noteAck(f.requests[f.awaits(message.ID)], message)
	}
	c.advanceHandover(now)
	c.schedule()
}

func (c *Client) handleFormerDatagram(f *former, packet []byte, arrived, now mono.Time) {
	switch kind, plain := f.link.Receive(arrived, f.path, packet); kind {
	case rtc.RTP, rtc.Replayed:
		f.receiver.HandleRTP(plain, kind == rtc.Replayed, arrived, now)
	case rtc.RTCP:
		f.receiver.HandleRTCP(plain, arrived)
	case rtc.Checked, rtc.Ignored, rtc.Control:
	}
	if !c.ended {
		c.due = min(c.due, f.deadline())
	}
}

// dropFormer first hands up what its slots still hold, so that the playout's marks cover all that has arrived.
func (c *Client) dropFormer(now mono.Time) {
	c.former.receiver.Flush(now)
	c.hangUpFormer(errMoved)
}

func (c *Client) hangUpFormer(why error) {
	if f := c.former; f != nil {
		c.former, f.transport = nil, nil
		c.playout.EndOverlap()
		f.link.Close()
		c.transport.Hangup(f.id, why)
	}
}
