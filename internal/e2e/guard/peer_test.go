package guard

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// eachPacket reads a socket until it is closed.
func eachPacket(socket relaytest.PacketConn, take func(packet []byte, from netip.AddrPort)) {
	for buffer := make([]byte, 2048); ; {
		n, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		take(buffer[:n], from)
	}
}

// applicant is a join that has been written but not sent.
type applicant struct {
	join     protocol.Message
	identity *rtc.Identity
	offer    *rtc.Offer
}

// apply asks for slots, and publishes one layer of a camera for each codec given: one at most.
func apply(t *testing.T, signed string, slots int, codecs ...media.Codec) applicant {
	t.Helper()
	identity, err := rtc.NewIdentity()
	must(t, err)
	shape := rtc.Shape{VideoSlots: slots}
	for _, codec := range codecs {
		shape.Uplinks = append(shape.Uplinks, rtc.UplinkShape{Codec: codec, Layers: 1})
	}
	offer, err := rtc.NewOffer(identity, shape)
	must(t, err)
	a := applicant{protocol.Message{Type: protocol.Join, Token: signed, Offer: offer.SDP}, identity, offer}
	for i, mid := range offer.UplinkMIDs {
		kind := protocol.Camera
		if codecs[i] == media.Opus {
			kind = protocol.Microphone
		}
		a.join.Publish = append(a.join.Publish, protocol.Publication{MID: mid, Kind: kind})
	}
	return a
}

func (s *scene) attendee() applicant {
	s.t.Helper()
	a := apply(s.t, s.Token("attendee", token.Audience), 1)
	a.join.View = s.view()
	return a
}

// peer is a client with real keys and no manners: it sends whatever a test gives it.
type peer struct {
	*relaytest.Signal
	answer protocol.Message
	agreed *rtc.Session

	mu     sync.Mutex
	conn   *rtc.Conn
	socket relaytest.PacketConn
	bytes  int    // of RTP received
	newest uint16 // in its first slot
}

func (s *scene) connect(relay string, a applicant) *peer {
	s.t.Helper()
	p := &peer{Signal: s.Dial(relay)}
	p.Must(a.join)
	p.answer = p.Expect(protocol.Answer)
	var err error
	p.agreed, err = a.offer.Accept(p.answer.SDP)
	must(s.t, err)
	p.conn = rtc.NewConn(p.agreed, rtc.Config{Identity: a.identity, Send: p.send, Wake: func() {}})
	p.rebind(s.t)
	s.t.Cleanup(func() { p.locked(p.conn.Close) })
	relaytest.Await(s.t, "DTLS", func() (ready bool) {
		p.locked(func() {
			p.conn.Poll(mono.Now())
			ready = p.conn.Ready()
		})
		return ready
	})
	return p
}

func (p *peer) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

// rebind moves to a new port, as a NAT may make a client do. The old one hears nothing more.
func (p *peer) rebind(t *testing.T) {
	t.Helper()
	socket := relaytest.ListenUDP(t)
	p.locked(func() { p.socket = socket })
	go eachPacket(socket, func(packet []byte, from netip.AddrPort) {
		p.locked(func() {
			if p.socket == socket {
				p.receive(packet, from)
			}
		})
	})
}

func (p *peer) receive(packet []byte, from netip.AddrPort) {
	size := len(packet)
	if kind, plain := p.conn.Receive(mono.Now(), udp.Path{Remote: from}, packet); kind == rtc.RTP || kind == rtc.Replayed {
		p.bytes += size
		if kind == rtc.RTP && binary.BigEndian.Uint32(plain[8:]) == p.agreed.Slots[0].SSRC {
			p.newest = binary.BigEndian.Uint16(plain[2:])
		}
	}
}

func (p *peer) received() (bytes int) {
	p.locked(func() { bytes = p.bytes })
	return bytes
}

func (p *peer) send(path udp.Path, packet []byte) {
	_, _ = p.socket.WriteToUDPAddrPort(packet, path.Remote)
}

func (p *peer) check() { p.locked(func() { p.conn.Check(mono.Now()) }) }

func (p *peer) sendRTCP(packet []byte) {
	p.locked(func() { p.send(p.conn.Path(), p.conn.ProtectRTCP(nil, packet)) })
}

// sendRTP fills in the version, and the uplink's SSRC and payload type where they are zero.
func (p *peer) sendRTP(header rtp.Header, payload []byte) {
	uplink := p.agreed.Uplinks[0]
	if header.Version = 2; header.SSRC == 0 {
		header.SSRC, header.PayloadType = uplink.SSRC, uplink.Formats[0].PayloadType
	}
	head, _ := header.Marshal()
	p.locked(func() { p.send(p.conn.Path(), p.conn.ProtectRTP(nil, head, payload)) })
}

// vp8 is the payload of a whole keyframe.
func vp8(size int) []byte {
	payload := make([]byte, size)
	payload[0] = 0x10
	return payload
}

// status waits for a notice about a source.
func (p *peer) status(id protocol.SourceID, reason protocol.Reason) {
	p.Next("a status of "+string(reason), func(m protocol.Message) bool {
		return m.Type == protocol.Status && m.Source == id && m.Reason == reason
	})
}

// keyframes returns a function that sends the next small keyframe, and waits for a frame's time.
func (p *peer) keyframes() func() {
	header := rtp.Header{Marker: true}
	return func() {
		header.SequenceNumber++
		header.Timestamp += 3000
		p.sendRTP(header, vp8(100))
		time.Sleep(33 * time.Millisecond)
	}
}
