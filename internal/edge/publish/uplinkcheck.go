package publish

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A sender that is told of no unmute, and of no going live, gets an ICE check then. Its answer queues behind all that it has
// sent before, so the track stays withheld until that comes. Some never answer, which the first checks find out.

const (
	// A sender that has answered none of trialChecks, trialEvery apart, is not asked again.
	trialChecks = 5
	trialEvery  = time.Second
	// recheckEvery covers the loss of a check or its answer.
	recheckEvery = 100 * time.Millisecond
)

// uplinkCheck is that part of a publisher.
type uplinkCheck struct {
	answers bool
	trials  int
	sentAt  mono.Time
}

// checkUplink sends a check if one is due, and returns when the next may be.
func (pub *Publisher) checkUplink(now mono.Time) mono.Time {
	c := &pub.check
	if pub.Conn.Check == nil || pub.SequenceMessages || pub.ConfirmsLive {
		return mono.Never
	}
	// Not before its first media, since ffmpeg answers while it connects.
	if !c.answers && c.trials < trialChecks && pub.sends && (c.trials == 0 || now.Sub(c.sentAt) >= trialEvery) {
		c.trials, c.sentAt = c.trials+1, now
		pub.Conn.Check()
	}
	next, number := mono.Never, uint32(0)
	for _, t := range pub.tracks {
		if !t.unchecked {
			continue
		}
		if number == 0 && (t.firstCheck == 0 || now.Sub(c.sentAt) >= recheckEvery) {
			number, c.sentAt = pub.Conn.Check(), now
		}
		if t.firstCheck == 0 {
			t.firstCheck = number
		}
		next = c.sentAt.Add(recheckEvery)
	}
	return next
}

// Answered takes the number of the latest check that the sender has answered.
func (pub *Publisher) Answered(now mono.Time, number uint32) {
	pub.check.answers = pub.check.answers || pub.check.trials > 0 && number > 0
	for _, t := range pub.tracks {
		if t.unchecked && t.firstCheck != 0 && number >= t.firstCheck {
			t.unchecked = false
			if t.hasSent {
				t.reopen(now)
			}
		}
	}
}
