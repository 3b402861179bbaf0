package clientcore

import (
	"errors"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Media is cut once cutPongs pings in a row have had their pongs, and the ICE checks beside them nothing.
	cutPongs = 6
	// suspectPongs do for a handshake in a region where another relay's media has just been cut.
	suspectPongs = 4

	// A quiet WebSocket is pinged after quiet, or after strainedQuiet where pings would add to a strain.
	quiet, strainedQuiet = 400 * time.Millisecond, 2 * time.Second
	// A viewer that gets heartbeats pings only when one is overdue. Its wait for that counts towards a cut.
	overdue = protocol.HeartbeatAfter + pingAfter/2
	// It is cut once the ping is cutChecks answered ICE checks old. They are a resend of TCP apart, so that is time for three.
	cutChecks = 7
	// A lost check shows that TCP may have lost more, and backed off for as long. So each, up to mostLost, calls for another.
	mostLost = 25
	// A home that is short of CPU, or a full line, gets strainedTimes as many.
	strainedTimes = 3
	// A viewer waits as long as its notices can: its pictures play on, and a relay in a rush of joins is late for all its viewers at once.
	viewerPatience = 2 * time.Second
	// With no other relay the home is given up only spareTrips later: a path may just be stalled, and a new
	// connection would have to cross it too.
	spareTrips = 30
)

var (
	errMediaCut  = errors.New("media does not get through to or from the relay")
	errSocketCut = errors.New("the relay's WebSocket has gone silent")
)

// paths notices that only one of a home's two paths has failed. It counts round trips on the other, and not time.
// A queue on the line, or a process that does not run, holds up both and so adds nothing to the count.
type paths struct {
	messageAt, pingAt mono.Time
	awaitsPong        bool
	pongTook          time.Duration // the last time, with any queue on the line
	sends             bool
	heartbeats        bool
	waited            time.Duration // for a heartbeat, beyond quiet, before the last ping
	strained          bool          // by its last Status
	lenience          int           // further round trips, while one home after another fails
	suspect           bool          // its neighbour's media has just been cut

	reportedAt mono.Time // when the home last told of media that it got
	mediaAt    mono.Time // provenAt, as of the last pong
	pongs      int       // since then

	checkedAt      mono.Time // zero, or the last check since a ping that the WebSocket has been silent to
	respondedAt    mono.Time // to any check
	answered, lost int       // such checks
}

// notePathOf takes any message of the home's.
func (c *Client) notePathOf(h *home, message *protocol.Message, now mono.Time) {
	p := &h.paths
	p.messageAt, p.checkedAt, p.answered, p.lost, p.waited = now, 0, 0, 0, 0
	p.heartbeats = p.heartbeats || message.Heartbeats
	if message.Type == protocol.Status {
		p.strained = message.Reason == protocol.Overloaded || p.strained && message.Reason != ""
	}
	if message.Type == protocol.Pong && p.awaitsPong {
		h.callDue = 0
		p.awaitsPong, p.pongTook = false, min(now.Sub(p.pingAt), maxRoundTrip)
		c.countPong(h, now)
		h.noteCounts(message.Packets, now)
	}
	c.due = min(c.due, c.pathsDeadline(h))
}

func (c *Client) countPong(h *home, now mono.Time) {
	p := &h.paths
	if !c.judgesMedia(h) {
		return
	}
	if proven := h.provenAt(); proven != p.mediaAt {
		p.mediaAt, p.pongs = proven, 0
	}
	if p.mediaAt < p.pingAt {
		p.pongs++
	}
	if p.pongs > 1 { // more checks, so that chance does not lose them all
		h.check(now)
	}
	if h.mediaCut() {
		c.due = min(c.due, now)
	}
}

// judgesMedia is true of a handshake too, until its first datagram, unless it is a first join's last chance.
// A home stops media as soon as it is asked for what ends the session, whose reply may take seconds.
func (c *Client) judgesMedia(h *home) bool {
	return c.desiredState.leaveBy == 0 && !h.isEnding() && (h.connected || h.answered() && !h.office && h.link.Heard() == 0 && c.hasChoice())
}

// hasChoice is false of a first join that has no relay left which it has not been to.
func (c *Client) hasChoice() bool { return c.entered || c.hasUntried() }

// provenAt is when media was last known to get through. For a sender that takes an answer, since the pictures
// that it watches say nothing of the way up.
func (h *home) provenAt() mono.Time {
	if h.paths.sends && h.connected {
		return max(h.paths.respondedAt, h.paths.reportedAt)
	}
	return h.link.Heard()
}

func (h *home) mediaCut() bool {
	pongs := cutPongs
	if h.paths.suspect && !h.connected {
		pongs = suspectPongs
	}
	return h.paths.pongs >= pongs+h.paths.lenience && h.provenAt() == h.paths.mediaAt
}

// avoids reports whether a relay is passed over because its media did not get through. It is taken when all
// others have failed, but never in place of a connection to it that may yet recover.
func (c *Client) avoids(relay protocol.Relay, now mono.Time) bool {
	h := c.home
	return c.relays.shuns(relay, now) && c.hasChoice() && (!c.search.retrying || h != nil && h.relay.URL == relay.URL && h.mediaCut())
}

func (h *home) socketCut() bool {
	p := &h.paths
	return p.answered >= h.checksToCut() && (p.sends || p.checkedAt.Sub(p.pingAt)+p.waited >= viewerPatience+time.Duration(p.lenience+min(p.lost, mostLost))*pingAfter)
}

func (h *home) checksToCut() int {
	checks := cutChecks
	if h.thin || h.paths.strained {
		checks *= strainedTimes
	}
	return checks + min(h.paths.lost, mostLost) + h.paths.lenience - int(h.paths.waited/pingAfter)
}

// pathsDeadline is when to ping, or while a ping has had no answer, when to check.
func (c *Client) pathsDeadline(h *home) mono.Time {
	p := &h.paths
	switch {
	case h.pinged && h.connected:
		return max(p.pingAt, p.checkedAt).Add(pingAfter + max(c.roundTrip, p.pongTook))
	case h.pinged || !c.judgesMedia(h):
		return mono.Never
	}
	next := p.messageAt.Add(quiet)
	if h.overloaded || len(c.config.Tracks) == 0 && (h.thin || p.strained) {
		next = p.messageAt.Add(strainedQuiet)
	} else if p.heartbeats {
		next = p.messageAt.Add(overdue)
	}
	if p.awaitsPong {
		return next
	}
	// A home that is silent on both paths is probed sooner. This is for one whose messages put that off.
	return min(next, max(h.provenAt().Add(2*h.probeAfter()), p.pingAt.Add(h.probeAfter())))
}

// watchPaths probes a path that is quiet, and returns an error when it is time to hang up.
func (c *Client) watchPaths(h *home, now mono.Time) error {
	p := &h.paths
	p.lenience, p.sends = int(c.backoff.extra(now)/pingAfter), len(c.config.Tracks) > 0
	switch {
	case now < c.pathsDeadline(h):
	case h.pinged:
		if p.checkedAt != 0 && p.respondedAt >= p.checkedAt {
			p.answered++
		} else if p.checkedAt != 0 {
			p.lost++
		}
		p.checkedAt = now
		h.check(now)
	default:
		if silence := now.Sub(p.messageAt); p.heartbeats && silence >= overdue && silence < strainedQuiet {
			p.waited = overdue - quiet
		}
		h.ping(now)
		if now.Sub(h.provenAt()) >= pingAfter {
			h.check(now)
		}
	}
	if h.mediaCut() {
		c.relays.shun(h.relay, now)
	}
	switch {
	case h.mediaCut() && !h.connected:
		c.passOverCut(h, now)
		return errMediaCut
	case h.mediaCut() && (h.phase == joining || p.pongs >= cutPongs+p.lenience+spareTrips):
		return errMediaCut
	case h.socketCut() && (h.phase == joining || p.answered >= h.checksToCut()+spareTrips):
		return errSocketCut
	}
	return nil
}

// passOverCut plans the search after a handshake that no datagram has answered.
func (c *Client) passOverCut(h *home, now mono.Time) {
	s := &c.search
	c.passOverRoute(h, now)
	if h.paths.suspect { // the cut may be the whole region's
		c.relays.fallback, _ = c.relays.bestOf(outside(h.relay.Region), s.tried)
	}
	if !c.entered && s.left == "" { // it may only be slow, so it has a whole turn if no other will do
		s.left = h.relay.URL
		s.allowAgain(s.left)
	}
}
