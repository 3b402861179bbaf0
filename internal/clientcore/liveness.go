package clientcore

import (
	"errors"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// pingAfter is the silence after which the home is probed, on both the WebSocket and UDP.
	pingAfter = 200 * time.Millisecond
	// overloadedPingAfter replaces it while the home has stopped a picture for want of CPU. It may send nothing then,
	// and probes cost it more.
	overloadedPingAfter = time.Second
	// The home then has pongPatience and pongTrips round trips: a lost TCP segment takes 200 ms to
	// repair. Before media is up it gets twice that, since only TCP can answer and a handshake is work.
	pongPatience = 300 * time.Millisecond
	pongTrips    = 2
	// If no other relay answers either, it is given up this much later, so that the application knows within 3 s.
	lostAfter = 1500 * time.Millisecond
	// Patience is spent in steps, and a step counts for at most maxStep. So time in which this
	// process did not run, and could not have heard an answer, is not held against the relay.
	step    = 50 * time.Millisecond
	maxStep = 75 * time.Millisecond
	// checkInterval keeps a NAT's binding open and the round trip measured.
	checkInterval = 2500 * time.Millisecond
	maxRoundTrip  = time.Second
	// A relay answers every request within 3 s or loses the client. One that has not by replyLimit will not.
	replyLimit = 2900 * time.Millisecond
)

var (
	errSilent  = errors.New("the relay has gone silent")
	errNoReply = errors.New("the relay has not replied to a request")
)

// liveness decides when a home has gone silent. Silence only starts a search. If the cause is a queue on the
// client's own line, another relay's Hello has to cross that several times, and the home is heard again first.
type liveness struct {
	heard      mono.Time
	paths      paths
	overloaded bool      // by its last Status
	steppedAt  mono.Time // zero unless a probe waits for its answer
	patience   time.Duration
	pinged     bool      // and the WebSocket has delivered nothing since. More pings would only put pongs ahead of notices.
	callDue    mono.Time // see takeCall; zero unless a call waits for a pong
	checkAt    mono.Time // of the last ICE check
	unanswered int       // ICE checks since the last response
	reviewAt   mono.Time // of the next periodic check
}

func (l *liveness) hear(at mono.Time) { l.heard, l.steppedAt = max(l.heard, at), 0 }

func (l *liveness) probeAfter() time.Duration {
	if l.overloaded {
		return overloadedPingAfter
	}
	return pingAfter
}

func (l *liveness) probeAt() mono.Time { return l.heard.Add(l.probeAfter()) }

// silent reports whether a probe has had its time, and nothing has come since.
func (l *liveness) silent() bool { return l.steppedAt != 0 && l.patience <= 0 }

func (l *liveness) deadline() mono.Time {
	if l.silent() {
		return l.steppedAt.Add(step)
	}
	if l.steppedAt != 0 {
		return l.steppedAt.Add(min(step, l.patience))
	}
	return l.probeAt()
}

// replyBy is when the oldest request is overdue.
func (h *home) replyBy() mono.Time {
	if len(h.requests) == 0 {
		return mono.Never
	}
	return h.requests[0].at.Add(replyLimit)
}

// watch probes a quiet home, and returns an error when it is time to hang up, with or without another relay.
func (h *home) watch(roundTrip, forbearance time.Duration, now mono.Time) error {
	if now >= h.replyBy() {
		if h.steppedAt != 0 || now.Sub(h.replyBy()) <= maxStep {
			return errNoReply
		}
		for i := range h.requests { // this process has not run, and the replies may be waiting
			h.requests[i].at = max(h.requests[i].at, now.Add(step-replyLimit))
		}
	}
	switch {
	case h.steppedAt != 0:
		h.patience -= min(now.Sub(h.steppedAt), maxStep)
		h.steppedAt = now
		if h.patience <= -lostAfter || h.silent() && h.phase == joining {
			return errSilent
		}
		if now.Sub(h.checkAt) >= roundTrip+2*step {
			h.check(now)
		}
	case now >= h.probeAt():
		h.steppedAt, h.patience = now, pongPatience+pongTrips*roundTrip+forbearance
		if !h.connected {
			h.patience *= 2
		}
		h.ping(now)
		h.check(now)
	}
	if h.connected && now >= h.reviewAt {
		h.reviewAt = now.Add(checkInterval)
		h.check(now)
	}
	return nil
}

func (h *home) ping(now mono.Time) {
	if !h.pinged {
		h.pinged, h.paths.pingAt, h.paths.awaitsPong = true, now, true
		h.transport.SendMessage(h.id, &protocol.Message{Type: protocol.Ping})
	}
}

// failing reports whether the home is silent on both of its paths, or cut off on one.
func (h *home) failing() bool { return h.silent() || h.mediaCut() || h.socketCut() }

// followSilence doubts the home, and looks for another relay, for as long as it is failing.
func (c *Client) followSilence(now mono.Time) {
	h := c.home
	if h == nil || h.phase == joining || h.failing() == (h.phase == doubted) {
		return
	}
	h.phase = settled
	if h.failing() {
		h.phase = doubted
	}
	if h.told != settled && c.search.mode == inRounds {
		return // a home that stutters would cut every far dial short
	}
	c.endSearch()
	if c.state() != settled {
		c.startSearch(h.relay, now)
	}
}

func (h *home) check(now mono.Time) {
	if h.connected && h.checkAt != now {
		h.checkAt = now
		h.unanswered++
		h.link.Check(now)
	}
}

// noteCheckResponse measures the round trip, if it is clear which check was answered.
func (c *Client) noteCheckResponse(h *home, arrived mono.Time) {
	if sample := min(max(0, arrived.Sub(h.checkAt)), maxRoundTrip); h.unanswered == 1 {
		c.roundTrip = min(sample, c.roundTrip+(sample-c.roundTrip)/4)
	}
	h.unanswered, h.paths.respondedAt = 0, arrived
}
