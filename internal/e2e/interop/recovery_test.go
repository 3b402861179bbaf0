package interop

import (
	"encoding/binary"
	"maps"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/clientcore/receive"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// originID is free in Chromium's offer, so Chromium ignores that extension.
const originID = 12

// conduct is what one receiver did about the slots' packets.
type conduct struct {
	slots    map[uint32]*slotConduct // by SSRC
	feedback int                     // transport-wide packets
	echoes   [][]byte                // of its reference times, yet to be sent
}

type slotConduct struct {
	nacks           map[uint16][]mono.Time
	plis            []mono.Time
	reports, frames int
}

func (c *conduct) slot(ssrc uint32) *slotConduct {
	if c.slots[ssrc] == nil {
		c.slots[ssrc] = &slotConduct{nacks: map[uint16][]mono.Time{}}
	}
	return c.slots[ssrc]
}

func (c *conduct) note(t *testing.T, compound []byte, at mono.Time) {
	packets, err := rtcp.Unmarshal(compound)
	if err != nil {
		t.Fatal(err)
	}
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerNack:
			for _, pair := range packet.Nacks {
				for _, seq := range pair.PacketList() {
					c.slot(packet.MediaSSRC).nacks[seq] = append(c.slot(packet.MediaSSRC).nacks[seq], at)
				}
			}
		case *rtcp.PictureLossIndication:
			c.slot(packet.MediaSSRC).plis = append(c.slot(packet.MediaSSRC).plis, at)
		case *rtcp.ReceiverReport:
			for _, report := range packet.Reports {
				c.slot(report.SSRC).reports++
			}
		case *rtcp.TransportLayerCC:
			c.feedback++
		case *rtcp.ExtendedReport:
			if reference, ok := packet.Reports[0].(*rtcp.ReceiverReferenceTimeReportBlock); ok {
				c.echoes = append(c.echoes, echo(packet.SenderSSRC, reference, slices.Min(slices.Collect(maps.Keys(c.slots)))))
			}
		}
	}
}

// echoedRoundTrip is what echoes show, by stating too short a delay.
const echoedRoundTrip = 40 * time.Millisecond

func echo(to uint32, reference *rtcp.ReceiverReferenceTimeReportBlock, from uint32) []byte {
	early := uint32(echoedRoundTrip << 16 / time.Second)
	block := &rtcp.DLRRReportBlock{Reports: []rtcp.DLRRReport{{SSRC: to, LastRR: uint32(reference.NTPTimestamp>>16) - early}}}
	return must(rtcp.Marshal([]rtcp.Packet{&rtcp.SenderReport{SSRC: from}, &rtcp.ExtendedReport{SenderSSRC: from, Reports: []rtcp.ReportBlock{block}}}))
}

// pair gives the same packets to Chromium, over a real connection, and to the Go client's receiver.
type pair struct {
	t              *testing.T
	socket         *net.UDPConn
	conn           *rtc.Conn
	receiver       *receive.Receiver
	clock          mono.Time // the receiver's
	transportSeq   uint16
	echoes         bool
	chromium, ours conduct
}

// listen serves the connection until an instant.
func (p *pair) listen(until mono.Time) {
	buffer := make([]byte, udp.MaxPacket)
	for now := mono.Now(); now < until; now = mono.Now() {
		p.conn.Poll(now)
		_ = p.socket.SetReadDeadline(time.Now().Add(until.Sub(now)))
		size, from, err := p.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			continue
		}
		if kind, plain := p.conn.Receive(mono.Now(), udp.Path{Remote: from}, buffer[:size]); kind == rtc.RTCP {
			p.chromium.note(p.t, plain, mono.Now())
		}
		for ; p.echoes && len(p.chromium.echoes) > 0; p.chromium.echoes = p.chromium.echoes[1:] {
			must(p.socket.WriteToUDPAddrPort(p.conn.ProtectRTCP(nil, p.chromium.echoes[0]), p.conn.Path().Remote))
		}
	}
}

func (p *pair) advance() {
	now := mono.Now()
	for p.receiver.Deadline() <= now {
		p.clock = max(p.clock, p.receiver.Deadline())
		p.receiver.Advance(p.clock)
		for ; p.echoes && len(p.ours.echoes) > 0; p.ours.echoes = p.ours.echoes[1:] {
			p.receiver.HandleRTCP(p.ours.echoes[0], p.clock)
		}
	}
	p.clock = now
}

func (p *pair) send(packet *rtp.Packet, transportSeqID uint8) {
	p.transportSeq++
	_ = packet.SetExtension(transportSeqID, binary.BigEndian.AppendUint16(nil, p.transportSeq)) // the id is valid
	plain := must(packet.Marshal())
	header := packet.Header.MarshalSize()
	sealed := p.conn.ProtectRTP(nil, plain[:header], plain[header:])
	p.advance()
	must(p.socket.WriteToUDPAddrPort(sealed, p.conn.Path().Remote))
	p.receiver.HandleRTP(plain, false, p.clock, p.clock)
}

// playLosses returns the scripts, and what both receivers made of them.
func playLosses(t *testing.T, losses []loss, echoes bool) (*pair, []*script) {
	browser := openChromium(t)
	offer := call[string](browser, t, `(async () => {
		window.watcher = new RTCPeerConnection({bundlePolicy: 'max-bundle'});
		for (let i = 0; i < %d; i++) watcher.addTransceiver('video', {direction: 'recvonly'});
		await watcher.setLocalDescription();
		return watcher.localDescription.sdp;
	})()`, len(losses))
	p := &pair{t: t, echoes: echoes, socket: must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	p.chromium.slots, p.ours.slots = map[uint32]*slotConduct{}, map[uint32]*slotConduct{}
	defer func() { _ = p.socket.Close() }()
	identity := must(rtc.NewIdentity())
	session, answer, err := rtc.Answerer{Identity: identity, UDP: []netip.AddrPort{netip.MustParseAddrPort(p.socket.LocalAddr().String())}}.Answer(offer)
	if err != nil {
		t.Fatal(err)
	}
	p.conn = rtc.NewConn(session, rtc.Config{Identity: identity, Wake: func() {}, Send: func(path udp.Path, packet []byte) {
		must(p.socket.WriteToUDPAddrPort(packet, path.Remote))
	}})
	defer p.conn.Close()
	call[chromedp.Void](browser, t, "watcher.setRemoteDescription({type: 'answer', sdp: %q})", answer)
	relaytest.Await(t, "Chromium to connect", func() bool {
		p.listen(mono.Now().Add(frameEvery))
		return p.conn.Ready() && call[string](browser, t, "watcher.connectionState") == "connected"
	})

	var scripts []*script
	config := receive.Config{OriginID: originID, TransportSeqID: session.Slots[0].Extensions.TransportCC}
	config.Send = func(compound []byte) { p.ours.note(t, compound, p.clock) }
	for i, section := range session.Slots {
		scripts = append(scripts, newScript(losses[i], section, protocol.SourceID(i+1)))
		config.Slots = append(config.Slots, receive.Slot{SSRC: section.SSRC, RTXSSRC: section.RTXSSRC})
		config.Formats = append(config.Formats, receive.Format(scripts[i].format))
	}
	p.receiver = receive.NewReceiver(config, receive.NewPlayout(receive.Hooks{
		Frame: func(frame *receive.Frame) { p.ours.slot(config.Slots[frame.Last.Slot].SSRC).frames++ },
	}))
	for frame := range scriptFrames {
		next := mono.Now().Add(frameEvery)
		for _, s := range scripts {
			for _, packet := range s.frame(frame) {
				p.send(packet, config.TransportSeqID)
			}
		}
		p.listen(next)
	}
	p.advance()
	for ssrc, frames := range call[map[uint32]int](browser, t, `watcher.getStats().then(stats => Object.fromEntries(
		[...stats.values()].filter(s => s.type === 'inbound-rtp').map(s => [s.ssrc, s.framesDecoded])))`) {
		p.chromium.slot(ssrc).frames = frames
	}
	return p, scripts
}

// retryGap is the median time between two requests for one packet, or zero.
func (c *slotConduct) retryGap() time.Duration {
	var gaps []time.Duration
	for _, times := range c.nacks {
		for i := 1; i < len(times); i++ {
			gaps = append(gaps, times[i].Sub(times[i-1]))
		}
	}
	if len(gaps) < 4 {
		return 0
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// alike leaves room for a busy machine, on which Chromium's timers are late.
func alike(chromium, ours int) bool { return 2*max(chromium, ours) <= 3*min(chromium, ours)+6 }

func TestTheGoClientRepeatsNACKsNoSoonerThanChromiumOnceItKnowsTheRoundTrip(t *testing.T) {
	p, scripts := playLosses(t, []loss{{steps: map[int]step{70: loseFirst}}}, true)
	theirs, ours := p.chromium.slot(scripts[0].section.SSRC).retryGap(), p.ours.slot(scripts[0].section.SSRC).retryGap()
	if t.Logf("Chromium's NACKs are %v apart, and the Go client's %v", theirs, ours); ours < echoedRoundTrip || (theirs-ours).Abs() > theirs/4 {
		t.Error("they repeat NACKs at different rates")
	}
}

func TestTheGoClientRecoversAsChromiumDoes(t *testing.T) {
	p, scripts := playLosses(t, losses, false)
	if !alike(p.chromium.feedback, p.ours.feedback) {
		t.Errorf("Chromium sent transport-wide feedback %d times, and the Go client %d", p.chromium.feedback, p.ours.feedback)
	}
	for _, s := range scripts {
		t.Run("losing "+s.name, func(t *testing.T) {
			theirs, ours := p.chromium.slot(s.section.SSRC), p.ours.slot(s.section.SSRC)
			for who, c := range map[string]*slotConduct{"Chromium": theirs, "the Go client": ours} {
				t.Logf("%s: %d frames, %d reports, %d keyframe requests, NACKs %v apart", who, c.frames, c.reports, len(c.plis), c.retryGap())
				if asks, plays, wantsKey := len(c.nacks) > 0, c.frames > scriptFrames/3, len(c.plis) > 0; asks != s.asks || plays != s.plays || wantsKey != s.wantsKey {
					t.Fatalf("%s asks for packets: %t, plays on: %t, asks for a keyframe: %t", who, asks, plays, wantsKey)
				}
			}
			if a, b := slices.Sorted(maps.Keys(theirs.nacks)), slices.Sorted(maps.Keys(ours.nacks)); !slices.Equal(a, b) {
				t.Errorf("Chromium asked for %v, and the Go client for %v", a, b)
			}
			if a, b := theirs.retryGap(), ours.retryGap(); (a - b).Abs() > a/4 {
				t.Error("they repeat NACKs at different rates")
			}
			if s.wantsKey && theirs.plis[0].Sub(ours.plis[0]).Abs() > 3*time.Second/4 {
				t.Errorf("Chromium asked for a keyframe %v later", theirs.plis[0].Sub(ours.plis[0]))
			}
			if !alike(len(theirs.plis), len(ours.plis)) || !alike(theirs.reports, ours.reports) {
				t.Error("they send keyframe requests or reports at different rates")
			}
		})
	}
}
