package guard

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/edge"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/feedback"
	"trunkline/internal/webrtc/icetcp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func TestFeedbackFloodsDrawLittleAndReachTheSenderOnceASecond(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, floodWithFeedback)
}

func floodWithFeedback(t *testing.T) {
	s := newScene(t, config.Limits{})
	calm, floods := s.connect(west, s.attendee()), []*peer{s.connect(east, s.attendee()), s.connect(west, s.attendee())}
	for _, p := range append(floods, calm) {
		relaytest.Await(t, "media", func() bool { return p.received() > 0 })
	}
	began, asked := time.Now(), s.speaker.Keyframes.Load()
	s.playsDuring(90, func() {
		for _, p := range floods {
			lost, ssrc := make([]uint16, 200), p.agreed.Slots[0].SSRC
			p.locked(func() {
				for i := range lost {
					lost[i] = p.newest - uint16(len(lost)-i)
				}
			})
			p.sendRTCP(feedback.AppendPLI(feedback.AppendNACK(nil, 1, ssrc, lost), 1, ssrc))
		}
		time.Sleep(500 * time.Microsecond)
	})
	asked = s.speaker.Keyframes.Load() - asked
	if took := time.Since(began); asked == 0 || asked > int32(took.Seconds())+2 {
		t.Errorf("the speaker was asked for %d keyframes in %v", asked, took)
	}
	for _, p := range floods {
		if t.Logf("a flood drew %d bytes, and a calm client %d", p.received(), calm.received()); p.received() > 3*calm.received() {
			t.Error("that is too much")
		}
	}
}

// victim watches a source across the trunk, so that what it sends passes through both relays.
func (s *scene) victim(id protocol.SourceID) *peer {
	s.t.Helper()
	a := s.attendee()
	a.join.View = &protocol.View{Version: 1, Tiles: []protocol.Tile{{Source: id}}}
	return s.connect(west, a)
}

func TestASenderFarOverItsRateIsCutDownAndTold(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, sendFarTooMuch)
}

func sendFarTooMuch(t *testing.T) {
	const size, perMillisecond = 1100, 20 // up to 176 Mbps
	c, trunk := relaytest.Describe(t, config.Limits{}, regions...), new(meddler)
	c.Config.Relays[1].Link.Advertise = trunk.before(t, c.Config.Relays[1].Link.Listen)
	c.StartAll()
	s := sceneOn(t, c)
	hog := s.connect(east, apply(t, s.Token("hog", token.Speaker), 0, media.VP8))
	id, seq := hog.answer.Publish[0].Source, uint16(0)
	s.victim(id)
	began, before := time.Now(), trunk.passed.Load()
	s.playsDuring(60, func() {
		for range perMillisecond {
			seq++
			hog.sendRTP(rtp.Header{SequenceNumber: seq, Timestamp: uint32(seq), Marker: true}, vp8(size))
		}
		time.Sleep(time.Millisecond)
	})
	hog.status(id, protocol.RateLimited)
	// The margin is for its first burst, the speaker, headers and parity.
	crossed, took := int(trunk.passed.Load()-before), time.Since(began)
	if t.Logf("it sent %d bytes in %v, and the trunk carried %d", int(seq)*size, took, crossed); edge.MaxSendRate.Time(crossed) > took*3/2+900*time.Millisecond {
		t.Error("that is too much")
	}
}

func TestAFloodOverTCPIsReadSlowly(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const size, packets = 100, 16000 // two seconds' worth, of which one is its burst
		s := newScene(t, config.Limits{})
		p := s.connect(east, s.attendee())
		tcp, err := relaytest.Dial(t.Context(), "tcp", s.Config.Relays[0].HTTP.Listen.String())
		must(t, err)
		defer tcp.Close()
		must(t, tcp.SetDeadline(time.Now().Add(relaytest.Patience)))
		stream, began := icetcp.NewStream(tcp, nil), time.Now()
		send := func(_ udp.Path, packet []byte) {
			_, _ = tcp.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...))
		}
		checker := rtc.NewConn(p.agreed, rtc.Config{Send: send})
		checker.Check(mono.Now())
		for range packets {
			send(udp.Path{}, bytes.Repeat([]byte{0x80}, size))
		}
		checker.Check(mono.Now())
		for answers := 0; answers < 2*len(p.agreed.Candidates); {
			packet, err := stream.Read()
			if must(t, err); stun.IsMessage(packet) {
				answers++
			}
		}
		if took := time.Since(began); took < 900*time.Millisecond {
			t.Errorf("%d packets were taken in %v", packets, took)
		}
		s.plays()
	})
}

// mangler makes authentic packets of which any part may be wrong.
type mangler struct {
	*rand.Rand
	header rtp.Header
}

func (m *mangler) rarely() bool { return m.IntN(20) == 0 }

func (m *mangler) bytes(most int) []byte {
	data := make([]byte, m.IntN(1+m.IntN(most)))
	for i := range data {
		data[i] = byte(m.Uint32())
	}
	return data
}

func (m *mangler) send(p *peer, format media.Codec) {
	h, payload := &m.header, m.bytes(1600)
	if h.SequenceNumber++; m.rarely() {
		h.SequenceNumber += uint16(m.IntN(1 << m.IntN(15)))
	}
	if h.Marker = m.IntN(3) > 0; m.IntN(2) == 0 {
		h.Timestamp += m.Uint32() >> m.IntN(32)
	}
	// Most start like a frame of their codec, or none would get past the sender's relay.
	starts := map[media.Codec][][]byte{
		media.VP8:  {{0x10, 0}, {0x10, 1}, {0x90, 0x80}, {0x90, 0xf0}, {0}},
		media.H264: {{0x67}, {0x65, 0x80}, {0x41, 0x80}, {0x78, 0, 2, 0x67}, {0x7c, 0x85}, {0x7c, 0x45}, {0x0c}},
	}[format]
	if len(starts) > 0 && !m.rarely() {
		copy(payload, starts[m.IntN(len(starts))])
	}
	header := *h
	if header.Padding = m.rarely(); m.rarely() {
		_ = header.SetExtension(uint8(1+m.IntN(14)), append(m.bytes(15), 0))
	}
	if uplink := p.agreed.Uplinks[0]; m.rarely() {
		header.SSRC, header.PayloadType = uplink.RTXSSRC, uplink.Formats[0].RTX
	}
	p.sendRTP(header, payload)
	if m.rarely() {
		body := append(make([]byte, 8), m.bytes(200)...)
		p.sendRTCP(append([]byte{0x80 | byte(m.IntN(16)), byte(200 + m.IntN(7)), 0, byte(m.IntN(len(body)/4 + 2))}, body...))
	}
}

func TestMalformedMediaHarmsNoRelayOnItsWay(t *testing.T) {
	t.Parallel()
	for _, format := range []media.Codec{media.VP8, media.H264, media.Opus} {
		relaytest.Run(t, codec.Name(format), func(t *testing.T) {
			s := newScene(t, config.Limits{})
			bad := s.connect(east, apply(t, s.Token("bad", token.Speaker), 0, format))
			id, m := bad.answer.Publish[0].Source, &mangler{Rand: rand.New(rand.NewPCG(1, uint64(format)))}
			victim := s.victim(id)
			_, err := s.join(west, s.Token("viewer", token.Audience), client.Config{
				View: &protocol.View{Stage: &protocol.Tile{Source: id}}, OnFrame: func(client.Frame) {},
			})
			must(t, err)
			s.playsDuring(60, func() {
				m.send(bad, format)
				m.send(bad, format)
				time.Sleep(time.Millisecond)
			})
			if format != media.Opus && victim.received() == 0 {
				t.Error("nothing crossed the trunk, so nothing was shown")
			}
		})
	}
}

func TestMediaFollowsANewAddressOnlyAfterACheck(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		p := s.connect(east, s.attendee())
		relaytest.Await(t, "media", func() bool { return p.received() > 0 })
		p.rebind(t)
		before := p.received()
		s.playsDuring(10, func() {
			p.sendRTCP(feedback.AppendPLI(nil, 1, 2))
			time.Sleep(10 * time.Millisecond)
		})
		if p.received() != before {
			t.Error("media moved with no check")
		}
		p.check()
		relaytest.Await(t, "media at the new address", func() bool { return p.received() > before })
	})
}
