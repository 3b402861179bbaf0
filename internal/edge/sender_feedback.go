package edge

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

const (
	// relaySSRC is who the relay's feedback says that it is from.
	relaySSRC        = 1
	feedbackInterval = 50 * time.Millisecond
	reportInterval   = 250 * time.Millisecond
	// A sender is asked for at most 500 packets a second, and maxMissing at once.
	nackCost  = 2 * time.Millisecond
	nackBurst = maxMissing * nackCost
	// mostGuessed is how many packets beyond a layer's newest are asked for after a loss.
	// Some will have arrived anyway, so it guesses at most five times a second.
	mostGuessed = 3
	guessCost   = 200 * time.Millisecond
	guessBurst  = 3 * guessCost
)

func (c *Client) wakeSender(at mono.Time) {
	c.sender.wakeAt = min(c.sender.wakeAt, at)
	c.shard.senderWake = min(c.shard.senderWake, at)
}

// noteNumber reports whether a transport-wide number shows a loss.
func (s *sender) noteNumber(number uint16) bool {
	ahead := int(int16(number - s.number))
	if ahead > 0 || s.lastSSRC == 0 {
		s.number = number
	}
	if ahead <= 1 || s.lastSSRC == 0 {
		return false
	}
	s.skipped, s.lossy = s.skipped+ahead-1, true
	return true
}

// serveSender sends the feedback that is due, and returns when more will be.
func (c *Client) serveSender(now mono.Time) mono.Time {
	s := c.sender
	next := mono.Never
	if s.skipped > 0 && !s.guesses.take(now, guessCost, guessBurst) {
		s.skipped = 0
	}
	for _, t := range s.tracks {
		if t.microphone != nil { // sound is not asked for again
			next = min(next, c.releaseSound(now, t), c.tendMicrophone(now, t))
			continue
		}
		if t.returning {
			c.bringBack(now, t)
		}
		if t.announced && t.mayRest() {
			next = min(next, c.tendLayers(now, t))
		}
		for _, u := range t.uplinks {
			if u.losses.highest != 0 {
				c.releaseHeld(now, t, u)
				next = min(next, c.requestRepairs(now, t, u))
			} else if u.SSRC != 0 && (!t.announced || t.mayRest()) {
				next = min(next, c.passGate(now, t, u))
			}
		}
	}
	s.skipped = 0
	if now >= s.feedbackAt {
		s.feedbackAt = mono.Never
		for s.arrivals.Pending() {
			c.link.SendRTCP(s.arrivals.Append(c.link.Buffer(), relaySSRC, s.lastSSRC))
		}
	}
	if now >= s.reportAt {
		s.reportAt = now.Add(reportInterval)
		c.reportReception(now)
	}
	return min(next, s.feedbackAt)
}

// passGate asks for a keyframe if one is due, and returns when to call again.
func (c *Client) passGate(now mono.Time, t *track, u *uplink) mono.Time {
	if u.gate.pass(now) {
		c.askSender(now, t, u)
	}
	return u.gate.deadline(now)
}

func (c *Client) requestRepairs(now mono.Time, t *track, u *uplink) mono.Time {
	wakeAt := min(c.passGate(now, t, u), u.recallFrame(now))
	var space [maxMissing + mostGuessed]uint16
	due, next := u.losses.due(now, u.awaitsFrom(now, t), space[:0])
	// What was lost may be the end of a frame, which would show only with the layer's next. A sender ignores numbers that it has not used.
	for beyond := range max(min(c.sender.skipped, mostGuessed), u.beyond) {
		if !u.seal.holds || u.seal.midFrame && beyond == 0 {
			due = append(due, uint16(u.losses.highest)+uint16(beyond)+1)
		}
	}
	u.beyond = 0
	allowed := 0
	for allowed < len(due) && c.sender.nacks.take(now, nackCost, nackBurst) {
		allowed++
	}
	if allowed > 0 {
		c.link.SendRTCP(feedback.AppendNACK(c.link.Buffer(), relaySSRC, u.SSRC, due[:allowed]))
	}
	return min(next, wakeAt)
}

// askSender sends one request for a keyframe. A lost one would keep every viewer waiting for the gate, so on a line that
// loses packets it goes over the signalling connection, if the sender can take it there. After no answer it takes the other way.
func (c *Client) askSender(now mono.Time, t *track, u *uplink) {
	s, g := c.sender, &u.gate
	unanswered := g.sentAt != 0
	s.lossy = s.lossy || unanswered
	g.byMessage = s.takesMessages && s.lossy && !g.untaken && (!unanswered || !g.byMessage) && (u.RID != "" || len(t.uplinks) == 1)
	if g.byMessage {
		g.untaken, g.takenBy = true, now.Add(takeLimit)
		c.notify(newNotice(protocol.Message{Type: protocol.Keyframe, MID: t.mid, RID: u.RID}))
	} else {
		c.link.SendRTCP(u.appendRequest(c.link.Buffer()))
	}
}

// KeyframeTaken takes the sender's word that it has got the request for one of its layers.
func (c *Client) KeyframeTaken(now mono.Time, mid, rid string) {
	if c.sender == nil {
		return
	}
	for _, t := range c.sender.tracks {
		for _, u := range t.uplinks {
			if t.mid == mid && u.RID == rid && c.link != nil {
				u.gate.taken(now)
				c.wakeSender(now)
			}
		}
	}
}

func (u *uplink) appendRequest(dst []byte) []byte {
	if !u.FIR {
		return feedback.AppendPLI(dst, relaySSRC, u.SSRC)
	}
	u.firs++
	return feedback.AppendFIR(dst, relaySSRC, u.SSRC, u.firs)
}

func (c *Client) reportReception(now mono.Time) {
	reports := c.link.Buffer()
	for _, t := range c.sender.tracks {
		c.measure(now, t)
		c.endWarning(now, t)
		for _, u := range t.uplinks {
			if u.reception.Pending() {
				reports = u.reception.Append(reports, relaySSRC, u.SSRC, now)
			}
		}
	}
	if len(reports) > 0 {
		c.link.SendRTCP(reports)
	}
}

func (c *Client) noteSenderReport(now mono.Time, ssrc uint32, ntp uint64, timestamp, packets uint32) {
	for _, t := range c.sender.tracks {
		for _, u := range t.uplinks {
			if u.SSRC == ssrc {
				u.reception.SenderReport(ntp, now)
				c.noteCount(now, t, u, packets)
				u.clock = senderClock{ntp, timestamp}
			}
		}
	}
}
