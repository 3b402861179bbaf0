package edge

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
)

const (
	// relaySSRC is who the relay's feedback says that it is from.
	relaySSRC        = 1
	feedbackInterval = 50 * time.Millisecond
	reportInterval   = 250 * time.Millisecond
	// A sender is asked for at most 500 packets a second, and maxMissing at once.
	nackCost  = 2 * time.Millisecond
	nackBurst = maxMissing * nackCost
)

func (c *Client) wakeSender(at mono.Time) {
	c.sender.wakeAt = min(c.sender.wakeAt, at)
	c.shard.senderWake = min(c.shard.senderWake, at)
}

// serveSender sends the feedback that is due, and returns when more will be.
func (c *Client) serveSender(now mono.Time) mono.Time {
	s := c.sender
	next := mono.Never
	for _, t := range s.tracks {
		if t.microphone != nil { // sound is not asked for again
			next = min(next, c.tendMicrophone(now, t))
			continue
		}
		for _, u := range t.uplinks {
			if u.losses.highest != 0 {
				c.releaseHeld(now, t, u)
				next = min(next, c.requestRepairs(now, u))
			}
		}
	}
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

func (c *Client) requestRepairs(now mono.Time, u *uplink) mono.Time {
	switch asks := u.gate.pass(now); {
	case asks && u.FIR:
		u.firs++
		c.link.SendRTCP(feedback.AppendFIR(c.link.Buffer(), relaySSRC, u.SSRC, u.firs))
	case asks:
		c.link.SendRTCP(feedback.AppendPLI(c.link.Buffer(), relaySSRC, u.SSRC))
	}
	var space [maxMissing]uint16
	due, next := u.losses.due(now, u.gate.keyAt, space[:0])
	allowed := 0
	for allowed < len(due) && c.sender.nacks.take(now, nackCost, nackBurst) {
		allowed++
	}
	if allowed > 0 {
		c.link.SendRTCP(feedback.AppendNACK(c.link.Buffer(), relaySSRC, u.SSRC, due[:allowed]))
	}
	return min(next, u.gate.deadline(now))
}

func (c *Client) reportReception(now mono.Time) {
	reports := c.link.Buffer()
	for _, t := range c.sender.tracks {
		c.measure(now, t)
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

func (s *sender) noteSenderReport(now mono.Time, ssrc uint32, ntp uint64, timestamp uint32) {
	for _, t := range s.tracks {
		for _, u := range t.uplinks {
			if u.SSRC == ssrc {
				u.reception.SenderReport(ntp, now)
				u.clock = senderClock{ntp, timestamp}
			}
		}
	}
}
