package rtc

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

const (
	// fullDatagram is what a path of 1,280 bytes carries under IPv6.
	fullDatagram = 1232
	// attrFiller is of the range that a reader ignores unless it knows the attribute.
	attrFiller stun.AttrType = 0xc7a1
	// maxPaths covers a client with several interfaces in both families.
	maxPaths = 8
	// checkInterval is the time between a client's first checks. They are small, and a join waits for them.
	checkInterval   = 100 * time.Millisecond
	consentInterval = time.Second
	// checkPriority is that of a peer-reflexive candidate. An ICE-lite peer does not use it.
	checkPriority = 110<<24 | 65535<<8 | 255
)

// checker is an end's state for its own checks. A transaction id is a random prefix and a count.
type checker struct {
	prefix         [8]byte
	sent, answered uint32
	retry          mono.Time
	gauge          gauge
	hello          []byte // DTLS that was sent before any check was answered
}

var messages = sync.Pool{New: func() any { return stun.New() }}

// Ufrag returns the user name of the session that an ICE check is for, to compare with
// Session.Local.Ufrag. Nothing is authenticated yet. It is false for any other packet.
func Ufrag(packet []byte) (string, bool) {
	if !stun.IsMessage(packet) {
		return "", false
	}
	m := messages.Get().(*stun.Message)
	defer messages.Put(m)
	if stun.Decode(packet, m) != nil || m.Type != stun.BindingRequest {
		return "", false
	}
	username, _ := m.Get(stun.AttrUsername)
	local, _, ok := bytes.Cut(username, []byte(":"))
	return string(local), ok
}

func (c *Conn) receiveSTUN(now mono.Time, path udp.Path, packet []byte) Kind {
	m := messages.Get().(*stun.Message)
	defer messages.Put(m)
	switch {
	case stun.Decode(packet, m) != nil:
		return Ignored
	case m.Type == stun.BindingRequest && !c.session.Controlling && c.answerCheck(path, m):
		c.begin(now)
		c.startHandshake()
	case m.Type == stun.BindingSuccess && c.acceptResponse(path, m):
	default:
		return Ignored
	}
	c.heard = now
	return Checked
}

func (c *Conn) answerCheck(path udp.Path, m *stun.Message) bool {
	username, _ := m.Get(stun.AttrUsername)
	local, remote, _ := bytes.Cut(username, []byte(":"))
	integrity := stun.NewShortTermIntegrity(c.session.Local.Password)
	if string(local) != c.session.Local.Ufrag || string(remote) != c.session.Remote.Ufrag || integrity.Check(m) != nil {
		return false
	}
	if c.Ready() && path != c.path && c.seen.has(m.TransactionID) {
		return false
	}
	c.seen.add(m.TransactionID)
	if len(c.checked) == 0 || nominates(m) {
		c.path = path
	}
	if !slices.Contains(c.checked, path) {
		if len(c.checked) == maxPaths {
			oldest := slices.IndexFunc(c.checked, func(p udp.Path) bool { return p != c.path })
			c.checked = slices.Delete(c.checked, oldest, oldest+1)
		}
		c.checked = append(c.checked, path)
	}
	mapped := stun.XORMappedAddress{IP: path.Remote.Addr().AsSlice(), Port: int(path.Remote.Port())}
	asked, err := m.Get(attrFiller)
	fill := filler(len(c.session.TCPCandidates) > 0 && (err != nil || len(asked) > 0))
	if m.Build(stun.NewTransactionIDSetter(m.TransactionID), stun.BindingSuccess, &mapped, fill, integrity, stun.Fingerprint) == nil {
		c.config.Send(path, m.Raw)
	}
	return true
}

// filler makes a response as large as media. A path that is too narrow for that then fails its checks, at the start or
// later, and any browser moves to TCP. A client that checks often declines it, by an empty attrFiller.
type filler bool

var zeros [fullDatagram]byte

func (f filler) AddTo(m *stun.Message) error {
	const header, integrityAndFingerprint = 4, 24 + 8
	if f {
		m.Add(attrFiller, zeros[:fullDatagram-len(m.Raw)-header-integrityAndFingerprint])
	}
	return nil
}

// nominates looks for USE-CANDIDATE among the attributes that the integrity check covers.
func nominates(m *stun.Message) bool {
	for _, attribute := range m.Attributes {
		if attribute.Type == stun.AttrUseCandidate || attribute.Type == stun.AttrMessageIntegrity {
			return attribute.Type == stun.AttrUseCandidate
		}
	}
	return false
}

func (c *Conn) acceptResponse(path udp.Path, m *stun.Message) bool {
	count := binary.BigEndian.Uint32(m.TransactionID[8:])
	if [8]byte(m.TransactionID[:]) != c.checks.prefix || count <= c.checks.answered || count > c.checks.sent ||
		!c.knows(path) || stun.NewShortTermIntegrity(c.session.Remote.Password).Check(m) != nil {
		return false
	}
	c.checks.answered, c.checks.hello = count, nil
	c.checks.gauge.noteAnswer(count)
	if len(c.checked) == 0 {
		c.path, c.checked = path, []udp.Path{path}
	}
	return true
}

// Check sends an ICE check, whose response counts as Heard. A client's moves the relay to its new address
// if a NAT has changed it. Send one every few seconds at least.
func (c *Conn) Check(mono.Time) { c.check(stun.RawAttribute{Type: attrFiller}) }

// Checks counts those that it has sent, and gives the number of the latest that has been answered.
func (c *Conn) Checks() (sent, answered uint32) { return c.checks.sent, c.checks.answered }

func (c *Conn) check(fill stun.Setter) {
	if c.checks.sent == 0 {
		_, _ = rand.Read(c.checks.prefix[:])
	}
	c.checks.sent++
	m := messages.Get().(*stun.Message)
	defer messages.Put(m)
	var id [stun.TransactionIDSize]byte
	binary.BigEndian.PutUint32(id[copy(id[:], c.checks.prefix[:]):], c.checks.sent)
	parts := []stun.Setter{
		stun.NewTransactionIDSetter(id), stun.BindingRequest, stun.NewUsername(c.session.Remote.Ufrag + ":" + c.session.Local.Ufrag),
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, checkPriority)},
	}
	if c.session.Controlling {
		parts = append(parts, stun.RawAttribute{Type: stun.AttrICEControlling, Value: c.checks.prefix[:]}, stun.RawAttribute{Type: stun.AttrUseCandidate}, fill)
	} else {
		parts = append(parts, stun.RawAttribute{Type: stun.AttrICEControlled, Value: c.checks.prefix[:]})
	}
	if m.Build(append(parts, stun.NewShortTermIntegrity(c.session.Remote.Password), stun.Fingerprint)...) == nil {
		c.send(m.Raw)
	}
}

// AskConsent checks, from a relay that is Ready, that a quiet client is still there (RFC 7675). Many send no
// checks of their own, and all answer one. It sends at most one in consentInterval.
func (c *Conn) AskConsent(now mono.Time) {
	if now >= c.checks.retry {
		c.checks.retry = now.Add(consentInterval)
		c.Check(now)
	}
}

// retryCheck repeats a client's first check. The DTLS hello follows each, and does not wait a round
// trip for the response.
func (c *Conn) retryCheck(now mono.Time) mono.Time {
	if now >= c.checks.retry {
		c.checks.retry = now.Add(checkInterval)
		c.Check(now)
		if c.checks.hello != nil {
			c.send(c.checks.hello)
		}
		c.startHandshake()
	}
	return c.checks.retry
}

func (c *Conn) sendFlight(packet []byte) {
	if len(c.checked) == 0 {
		c.checks.hello = packet
	}
	c.send(packet)
}

// send uses the path, or every candidate while there is none.
func (c *Conn) send(packet []byte) {
	if len(c.checked) > 0 {
		c.config.Send(c.path, packet)
		return
	}
	c.path = udp.Path{Remote: c.session.Candidates[0]}
	for _, candidate := range c.session.Candidates {
		c.config.Send(udp.Path{Remote: candidate}, packet)
	}
}
