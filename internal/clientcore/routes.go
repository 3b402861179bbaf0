package clientcore

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const (
	// A route that has failed is passed over for avoidFor. The host may have changed networks by then.
	avoidFor = 10 * time.Minute
	// A route is starved when it has answered checks for starvedFor, and carried none of starvedPackets.
	starvedFor     = 4 * time.Second
	starvedPackets = 20
)

var errStarved = errors.New("ICE checks get through to the relay, and media does not")

// StreamTransport is a Transport that has ICE-TCP too.
type StreamTransport interface {
	// OpenStream is OpenMedia over TCP.
	OpenStream(conn ConnID, remote netip.AddrPort)
}

// route is a place among a relay's candidates: its UDP addresses, and then those for TCP.
type route struct {
	index, of int
	until     mono.Time
}

// openRoute leaves the session one candidate, and opens a socket to it.
func (c *Client) openRoute(h *home, session *rtc.Session, now mono.Time) {
	datagrams, all := len(session.Candidates), session.Candidates
	streams, hasTCP := c.transport.(StreamTransport)
	if hasTCP {
		all = slices.Concat(all, session.TCPCandidates)
	}
	h.route = route{of: len(all)}
	if chosen := c.routes[h.relay.URL]; now < chosen.until {
		h.route.index = chosen.index % len(all)
	}
	remote := all[h.route.index]
	session.Candidates, h.path.Remote = []netip.AddrPort{remote}, remote
	if h.route.index < datagrams {
		c.transport.OpenMedia(h.id, remote)
	} else {
		streams.OpenStream(h.id, remote)
	}
}

// passOverRoute has the next connection to a home take its next route. A round of the search tries them all.
func (c *Client) passOverRoute(h *home, now mono.Time) {
	next := h.route.index + 1
	c.routes[h.relay.URL] = route{index: next, until: now.Add(avoidFor)}
	if next < h.route.of {
		c.search.allowAgain(h.relay.URL)
	}
}

// provesRoute reports whether a home's first route has carried media to the end.
func (h *home) provesRoute() bool {
	return h.connected && h.route.index == 0 && !h.starved && !h.mediaCut()
}

// flow is one direction of a route, since SRTP last got through.
type flow struct {
	since mono.Time // zero just after that
	count uint32    // of packets that had been sent by then
}

func (f *flow) starved(sent uint32, respondedAt, now mono.Time) bool {
	if f.since == 0 {
		*f = flow{now, sent}
	}
	if sent-f.count < starvedPackets {
		f.since = now
	}
	return respondedAt.Sub(f.since) >= starvedFor
}

// noteCounts takes a pong. It notices a firewall that passes only STUN, or a small MTU, if there is another route.
func (h *home) noteCounts(counts protocol.Packets, now mono.Time) {
	if h.connected && h.route.of > 1 {
		h.starved = h.down.starved(counts.Sent, h.paths.respondedAt, now) || h.up.starved(h.packetsSent, h.paths.respondedAt, now)
		if conn, ok := h.link.(*rtc.Conn); ok && conn.Gauge(now) {
			h.starved = true
		}
	}
}
