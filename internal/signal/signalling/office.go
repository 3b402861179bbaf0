package signalling

import (
	"errors"
	"net/netip"
	"time"

	"trunkline/internal/edge/shard"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/internal/webrtc/tunnel"
	"trunkline/protocol"
)

// Every steerEvery, up to mostSteered clients are asked to move into an office's relay, or out of one.
const steerEvery, mostSteered = 250 * time.Millisecond, 25

// Offices is an office.Hub.
type Offices interface {
	// Near returns the office relay for a viewer at an address, or nil.
	Near(netip.Addr) Office
	// Linked reports whether there is any.
	Linked() bool
	// SetStanding says whether this relay serves, and whether it is short of CPU.
	SetStanding(fit, halting bool)
}

// Office is a relay inside an office. It takes a viewer's media, and all else stays here.
type Office interface {
	Name() string // of the office
	Answerer() rtc.Answerer
	Attach(shard.Attachment) Media
	// Leaving reports whether its viewers should move.
	Leaving() bool
}

// SetAddress says where the WebSocket comes from. Call it before the first message.
func (c *Conn) SetAddress(address netip.Addr) { c.address = address }

// officeFor returns the office relay that should serve a client who sends nothing, or nil.
func (c *Conn) officeFor(standing moderation.Standing) Office {
	if offices := c.node.config.Offices; offices != nil && c.triesOffice && standing.Role != protocol.Host && !standing.Rehearses() {
		return offices.Near(c.address)
	}
	return nil
}

// answer chooses where a join's media goes.
func (c *Conn) answer(join *protocol.Message, standing moderation.Standing, offer string) (*rtc.Session, string, error) {
	if join.HTTPS != nil {
		c.office, c.triesOffice = nil, false
		if offer != "" || join.Deflated != nil || len(join.Publish) > 0 {
			return nil, "", errors.New("a join with https has no offer, and publishes nothing")
		}
		agreed, err := tunnel.Session(*join.HTTPS)
		return agreed, "", err
	}
	c.triesOffice = join.Office && len(join.Publish) == 0
	c.office = c.officeFor(standing)
	if c.office != nil {
		agreed, answer, err := c.office.Answerer().Answer(offer)
		if err != nil || len(agreed.Uplinks) == 0 {
			return agreed, answer, err
		}
	}
	agreed, answer, err := c.node.answerer().Answer(offer)
	c.office, c.triesOffice = nil, c.triesOffice && err == nil && len(agreed.Uplinks) == 0
	return agreed, answer, err
}

func (c *Conn) attach(a shard.Attachment) Media {
	if c.office != nil {
		return c.office.Attach(a)
	}
	return c.node.config.Shards.Attach(a)
}

func (n *Node) steerDeadline() mono.Time {
	if n.config.Offices == nil || !n.config.Offices.Linked() {
		return mono.Never
	}
	return n.steeredAt.Add(steerEvery)
}

// steer asks the clients whose media is in the wrong place to join this relay again.
func (n *Node) steer() {
	if n.config.Offices == nil || !n.config.Offices.Linked() {
		return
	}
	serving := !n.config.Reach().Starting && !n.draining && !n.stranded
	due := n.now >= n.steerDeadline()
	if due {
		n.steeredAt, n.halting = n.now, n.config.Shards.Contended() || n.config.Shards.Load() >= fullLoad
	}
	n.config.Offices.SetStanding(serving, n.halting)
	if !due || !serving {
		return
	}
	asked := 0
	for c := range n.all() {
		if conn, signalled := c.(*Conn); signalled && asked < mostSteered && conn.misplaced() {
			asked++
			conn.setDeparting(true)
			conn.askedAt = n.now
			conn.send(&protocol.Message{Type: protocol.Prefer, Prefer: n.config.Name, Office: true})
			n.sweepBy(n.now.Add(moveSpan))
		}
	}
}

func (c *Conn) misplaced() bool {
	s := c.session
	if s == nil || !c.triesOffice || !s.linger || !s.mediaUp || s.leaving || s.superseded || c.departing || len(s.waiting) > 0 {
		return false
	}
	if c.office != nil {
		return c.office.Leaving()
	}
	return c.officeFor(s.standing) != nil
}
