package rtc

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/srtp"
)

// ConnectTimeout is how long ICE and DTLS may take, from a Conn's first Poll or Receive.
const ConnectTimeout = 10 * time.Second

// ErrTimeout is a Conn's error when it did not connect in time.
var ErrTimeout = errors.New("the media connection timed out: UDP to the relay may be blocked")

// ErrClosedByPeer is the error of a Conn with OnPeerClose whose peer has ended DTLS.
var ErrClosedByPeer = errors.New("the client has closed its media connection")

// Kind says what Receive made of a packet.
type Kind uint8

// The kinds of packet.
const (
	Ignored  Kind = iota // malformed, forged, or from an address that has passed no check
	Checked              // an authentic ICE check or response: its path belongs to this Conn
	Control              // DTLS
	RTP                  // authentic and new
	RTCP                 // authentic and new
	Replayed             // authentic RTP that has arrived before, or is too old to tell
)

// Config ties a Conn to its owner.
type Config struct {
	Identity *Identity
	// Send sends an ICE or DTLS packet, and must not keep it. It is called only within the Conn's methods.
	Send func(path udp.Path, packet []byte)
	// Wake asks the owner to call Poll soon. It is called from the handshake's goroutines, possibly
	// just after Close, and must not block.
	Wake func()
	// OnPeerClose keeps DTLS's keys after the handshake, to read the peer's close_notify.
	OnPeerClose bool
}

// Conn is one end of a WebRTC transport. One goroutine owns it. It has goroutines of its own only
// while the DTLS handshake may still need them.
type Conn struct {
	srtp  *srtp.Context // nil until the handshake is done
	path  udp.Path
	heard mono.Time

	session   *Session
	config    Config
	handshake *handshake
	farewell  atomic.Pointer[[]byte] // a sealed close_notify, which the handshake leaves behind
	alerts    *alertReader           // nil without OnPeerClose
	early     []byte                 // the last alert that came before alerts had its keys
	checked   []udp.Path             // oldest first
	checks    checker
	seen      seenChecks
	deadline  mono.Time // for connecting
	err       error
}

// NewConn returns a Conn for a session. Call Poll next, and Close at the end.
func NewConn(session *Session, config Config) *Conn { return &Conn{session: session, config: config} }

// Ready reports whether media can be protected and sent. It becomes true within Poll or Receive.
func (c *Conn) Ready() bool { return c.srtp != nil }

// Err is why the Conn failed to connect or has ended, or nil.
func (c *Conn) Err() error { return c.err }

// Path is where to send media. At the relay it follows the client, among paths that passed a check.
func (c *Conn) Path() udp.Path { return c.path }

// Paths are those that passed a check, of which a Conn keeps a few. It ignores all but checks from others.
func (c *Conn) Paths() []udp.Path { return c.checked }

// Heard is when the last authentic packet came, or zero.
func (c *Conn) Heard() mono.Time { return c.heard }

// Overhead is how many bytes ProtectRTP adds. The Conn must be Ready.
func (c *Conn) Overhead() int { return c.srtp.Overhead() }

// ProtectRTP is srtp.Context.ProtectRTP; mind its rule on resends. The Conn must be Ready.
func (c *Conn) ProtectRTP(dst, header, payload []byte) []byte {
	return c.srtp.ProtectRTP(dst, header, payload)
}

// ProtectRTCP is srtp.Context.ProtectRTCP. The Conn must be Ready.
func (c *Conn) ProtectRTCP(dst, packet []byte) []byte { return c.srtp.ProtectRTCP(dst, packet) }

// Receive takes a packet, sorted by its first bytes as in RFC 7983. For RTP, RTCP and Replayed it
// decrypts in place and returns the plain packet.
func (c *Conn) Receive(now mono.Time, path udp.Path, packet []byte) (Kind, []byte) {
	switch moved := path != c.path; {
	case len(packet) < 2 || c.err != nil:
	case packet[0] < 4:
		return c.receiveSTUN(now, path, packet), nil
	case moved && !c.knows(path):
	case packet[0]>>6 == 2:
		kind, plain := c.receiveMedia(now, packet)
		if moved && (kind == RTP || kind == RTCP) && !c.session.Controlling {
			c.path = path
		}
		return kind, plain
	case c.alerts != nil && protocol.ContentType(packet[0]) == protocol.ContentTypeAlert:
		c.alerts.deliver(packet)
		return Control, nil
	case packet[0] >= 20 && packet[0] < 64 && c.handshake != nil:
		if c.config.OnPeerClose && protocol.ContentType(packet[0]) == protocol.ContentTypeAlert {
			c.early = slices.Clone(packet) // the handshake may have ended, and would then keep it to itself
		}
		c.handshake.deliver(packet)
		return Control, nil
	}
	return Ignored, nil
}

func (c *Conn) knows(path udp.Path) bool {
	if c.session.Controlling {
		return slices.Contains(c.session.Candidates, path.Remote)
	}
	return slices.Contains(c.checked, path)
}

// IsRTCP tells RTCP from all else on a port, protected or not (RFC 7983 and RFC 5761, section 4).
func IsRTCP(packet []byte) bool {
	return len(packet) > 1 && packet[0]>>6 == 2 && packet[1] >= 192 && packet[1] < 224
}

func (c *Conn) receiveMedia(now mono.Time, packet []byte) (Kind, []byte) {
	if c.srtp == nil {
		c.collectHandshake()
		if c.srtp == nil {
			return Ignored, nil
		}
	}
	kind := RTP
	var err error
	if IsRTCP(packet) {
		kind = RTCP
		packet, err = c.srtp.UnprotectRTCP(packet)
	} else {
		packet, err = c.srtp.UnprotectRTP(packet)
	}
	if err != nil {
		if kind == RTP && errors.Is(err, srtp.ErrReplayed) {
			return Replayed, packet
		}
		return Ignored, nil
	}
	c.heard = now
	c.dropHandshake() // the peer has its keys, so it needs no flight again
	return kind, packet
}

// Poll sends what is due, and returns when to call it again. That is mono.Never once the Conn is
// Ready or has failed, unless Wake is called.
func (c *Conn) Poll(now mono.Time) mono.Time {
	if c.err != nil {
		return mono.Never
	}
	c.begin(now)
	next := c.deadline
	if c.session.Controlling && len(c.checked) == 0 {
		next = min(next, c.retryCheck(now))
	}
	c.collectHandshake()
	if c.alerts != nil && c.alerts.closed.Load() {
		c.fail(ErrClosedByPeer)
	}
	if c.srtp == nil && c.err == nil && now >= c.deadline {
		c.fail(ErrTimeout)
	}
	if c.srtp != nil || c.err != nil {
		return mono.Never
	}
	return next
}

func (c *Conn) begin(now mono.Time) {
	if c.deadline == 0 {
		c.deadline = now.Add(ConnectTimeout)
	}
}

// startHandshake starts DTLS, the first time that it is called.
func (c *Conn) startHandshake() {
	if c.handshake == nil && c.srtp == nil {
		c.handshake = startHandshake(c.session, c.config, &c.farewell)
	}
}

// collectHandshake sends what the handshake has written, and takes its result.
func (c *Conn) collectHandshake() {
	if c.handshake == nil {
		return
	}
	flights, context, state, err := c.handshake.collect()
	for _, packet := range flights {
		c.sendFlight(packet)
	}
	switch {
	case err != nil:
		c.fail(err)
	case context != nil && c.srtp == nil:
		c.srtp, c.checks.hello = context, nil
		if c.config.OnPeerClose {
			c.alerts = &alertReader{state: state, wake: c.config.Wake}
		}
		if c.early != nil {
			c.alerts.deliver(c.early)
		}
		if c.session.DTLSClient { // it sends no last flight that could be lost
			c.dropHandshake()
		}
	}
}

func (c *Conn) dropHandshake() {
	if c.handshake != nil {
		c.handshake.stop()
		c.handshake = nil
	}
}

func (c *Conn) fail(err error) {
	c.err = err
	c.dropHandshake()
}

// NotifyClose sends a DTLS close_notify to a peer that has sent media. It is repeated, since nothing acknowledges it.
func (c *Conn) NotifyClose() {
	const copies = 3
	if alert := c.farewell.Load(); alert != nil && c.err == nil {
		for range copies {
			c.config.Send(c.path, *alert)
		}
	}
}

// Close ends the handshake if it still runs. It tells the peer nothing.
func (c *Conn) Close() {
	if c.err == nil {
		c.fail(errors.New("the media connection is closed"))
	}
}
