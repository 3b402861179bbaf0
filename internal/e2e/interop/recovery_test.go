package interop

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// Chromium's timers are late on a busy machine. So the Go client runs on a simulated clock, against what Chromium did on a quiet one.
var record = flag.Bool("record", false, "write what Chromium does about losses to testdata; the machine must be quiet")

// originID is free in Chromium's offer, so Chromium ignores that extension.
const originID = 12

// play is a script for each slot, and the file that has what Chromium made of them.
type play struct {
	file   string
	losses []loss
	echoes bool
}

var (
	withNoRoundTrip = play{"testdata/chromium-losses.json", losses, false}
	withARoundTrip  = play{"testdata/chromium-round-trip.json", []loss{{name: "a packet", steps: map[int]step{70: loseFirst}}}, true}
)

func (p play) recorded(t *testing.T) (s summary) {
	if err := json.Unmarshal(must(os.ReadFile(p.file)), &s); err != nil {
		t.Fatal(err)
	}
	return s
}

// run sends the scripts' packets, and calls wait after each frame.
func run(scripts []*script, transportSeqID uint8, send func(plain []byte, header int), wait func(frames int)) {
	var transportSeq uint16
	for frame := range scriptFrames {
		var packets []*rtp.Packet
		for _, s := range scripts {
			packets = append(packets, s.frame(frame)...)
		}
		for _, packet := range packets {
			transportSeq++
			_ = packet.SetExtension(transportSeqID, binary.BigEndian.AppendUint16(nil, transportSeq)) // the id is valid
			send(must(packet.Marshal()), packet.Header.MarshalSize())
		}
		wait(frame + 1)
	}
}

func (p play) toGoClient(t *testing.T) summary {
	const began, transportSeqID = mono.Time(time.Hour), 4
	formats := []rtc.Format{{Codec: media.VP8, PayloadType: 96, RTX: 97}, {Codec: media.H264, PayloadType: 98, RTX: 99}}
	seen, now := newConduct(), began
	config := receive.Config{OriginID: originID, TransportSeqID: transportSeqID, Send: func(compound []byte) { seen.note(t, compound, now) }}
	var scripts []*script
	for i, l := range p.losses {
		section := rtc.Section{Formats: formats, SSRC: uint32(100 + i), RTXSSRC: uint32(200 + i)}
		scripts = append(scripts, newScript(l, section, protocol.SourceID(i+1)))
		config.Slots = append(config.Slots, receive.Slot{SSRC: section.SSRC, RTXSSRC: section.RTXSSRC})
		config.Formats = append(config.Formats, receive.Format(scripts[i].format))
	}
	receiver := receive.NewReceiver(config, receive.NewPlayout(receive.Hooks{
		Frame: func(frame *receive.Frame) { seen.slot(config.Slots[frame.Last.Slot].SSRC).frames++ },
	}))
	run(scripts, transportSeqID, func(plain []byte, _ int) { receiver.HandleRTP(plain, false, now, now) }, func(frames int) {
		until := began.Add(time.Duration(frames) * frameEvery)
		for receiver.Deadline() <= until {
			now = max(now, receiver.Deadline())
			receiver.Advance(now)
			for ; p.echoes && len(seen.echoes) > 0; seen.echoes = seen.echoes[1:] {
				receiver.HandleRTCP(seen.echoes[0], now)
			}
		}
		now = until
	})
	return seen.summarise(scripts, began)
}

// watcher is the relay's end of a connection to Chromium.
type watcher struct {
	t      *testing.T
	socket *net.UDPConn
	conn   *rtc.Conn
	echoes bool
	seen   *conduct
}

// listen serves the connection until an instant.
func (w *watcher) listen(until mono.Time) {
	buffer := make([]byte, udp.MaxPacket)
	for now := mono.Now(); now < until; now = mono.Now() {
		w.conn.Poll(now)
		_ = w.socket.SetReadDeadline(time.Now().Add(until.Sub(now)))
		size, from, err := w.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			continue
		}
		if kind, plain := w.conn.Receive(mono.Now(), udp.Path{Remote: from}, buffer[:size]); kind == rtc.RTCP {
			w.seen.note(w.t, plain, mono.Now())
		}
		for ; w.echoes && len(w.seen.echoes) > 0; w.seen.echoes = w.seen.echoes[1:] {
			must(w.socket.WriteToUDPAddrPort(w.conn.ProtectRTCP(nil, w.seen.echoes[0]), w.conn.Path().Remote))
		}
	}
}

// toChromium listens on after the scripts until it has seen enough.
func (p play) toChromium(t *testing.T, enough func(summary) bool) summary {
	browser := openChromium(t)
	offer := call[string](browser, t, `(async () => {
		window.watcher = new RTCPeerConnection({bundlePolicy: 'max-bundle'});
		for (let i = 0; i < %d; i++) watcher.addTransceiver('video', {direction: 'recvonly'});
		await watcher.setLocalDescription();
		return watcher.localDescription.sdp;
	})()`, len(p.losses))
	w := &watcher{t: t, echoes: p.echoes, seen: newConduct(), socket: must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	defer func() { _ = w.socket.Close() }()
	identity := must(rtc.NewIdentity())
	session, answer, err := rtc.Answerer{Identity: identity, UDP: []netip.AddrPort{netip.MustParseAddrPort(w.socket.LocalAddr().String())}}.Answer(offer)
	if err != nil {
		t.Fatal(err)
	}
	w.conn = rtc.NewConn(session, rtc.Config{Identity: identity, Wake: func() {}, Send: func(path udp.Path, packet []byte) {
		must(w.socket.WriteToUDPAddrPort(packet, path.Remote))
	}})
	defer w.conn.Close()
	call[chromedp.Void](browser, t, "watcher.setRemoteDescription({type: 'answer', sdp: %q})", answer)
	relaytest.Await(t, "Chromium to connect", func() bool {
		w.listen(mono.Now().Add(frameEvery))
		return w.conn.Ready() && call[string](browser, t, "watcher.connectionState") == "connected"
	})

	var scripts []*script
	for i, section := range session.Slots {
		scripts = append(scripts, newScript(p.losses[i], section, protocol.SourceID(i+1)))
	}
	began := mono.Now()
	run(scripts, session.Slots[0].Extensions.TransportCC, func(plain []byte, header int) {
		must(w.socket.WriteToUDPAddrPort(w.conn.ProtectRTP(nil, plain[:header], plain[header:]), w.conn.Path().Remote))
	}, func(frames int) {
		w.listen(max(began.Add(time.Duration(frames)*frameEvery), mono.Now().Add(frameEvery/2)))
	})
	relaytest.Await(t, "Chromium's requests", func() bool {
		w.listen(mono.Now().Add(time.Millisecond))
		return enough(w.seen.summarise(scripts, began))
	})
	for ssrc, frames := range call[map[uint32]int](browser, t, `watcher.getStats().then(stats => Object.fromEntries(
		[...stats.values()].filter(s => s.type === 'inbound-rtp').map(s => [s.ssrc, s.framesDecoded])))`) {
		w.seen.slot(ssrc).frames = frames
	}
	return w.seen.summarise(scripts, began)
}

func TestChromiumStillAsksForWhatItWasRecordedToAskFor(t *testing.T) {
	for _, p := range []play{withNoRoundTrip, withARoundTrip} {
		t.Run(p.file, func(t *testing.T) {
			if *record {
				text := must(json.MarshalIndent(p.toChromium(t, func(summary) bool { return true }), "", "\t"))
				if err := os.WriteFile(p.file, append(text, '\n'), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			recorded := p.recorded(t)
			live := p.toChromium(t, func(live summary) bool {
				for name, then := range recorded.Slots {
					now := live.Slots[name]
					if then.PLIs > 0 && now.PLIs == 0 || slices.ContainsFunc(then.Asked, func(seq uint16) bool { return !slices.Contains(now.Asked, seq) }) {
						return false
					}
				}
				return live.Feedback > 0
			})
			for _, l := range p.losses {
				if live.Slots[l.name].Frames == 0 && recorded.Slots[l.name].Frames > 0 {
					t.Errorf("losing %s, it decodes nothing", l.name)
				}
			}
		})
	}
}

func alike(chromium, ours int) bool { return 2*max(chromium, ours) <= 3*min(chromium, ours)+6 }

func TestTheGoClientRepeatsNACKsNoSoonerThanChromiumOnceItKnowsTheRoundTrip(t *testing.T) {
	theirs, ours := withARoundTrip.recorded(t).Slots["a packet"].RetryGap, withARoundTrip.toGoClient(t).Slots["a packet"].RetryGap
	if t.Logf("Chromium's NACKs are %v apart, and the Go client's %v", theirs, ours); ours < echoedRoundTrip || (theirs-ours).Abs() > theirs/4 {
		t.Error("they repeat NACKs at different rates")
	}
}

func TestTheGoClientRecoversAsChromiumDoes(t *testing.T) {
	chromium, client := withNoRoundTrip.recorded(t), withNoRoundTrip.toGoClient(t)
	if !alike(chromium.Feedback, client.Feedback) {
		t.Errorf("Chromium sent transport-wide feedback %d times, and the Go client %d", chromium.Feedback, client.Feedback)
	}
	for _, l := range losses {
		t.Run("losing "+l.name, func(t *testing.T) {
			theirs, ours := chromium.Slots[l.name], client.Slots[l.name]
			for who, c := range map[string]slotSummary{"Chromium": theirs, "the Go client": ours} {
				t.Logf("%s: %+v", who, c)
				if asks, plays, wantsKey := len(c.Asked) > 0, c.Frames > scriptFrames/3, c.PLIs > 0; asks != l.asks || plays != l.plays || wantsKey != l.wantsKey {
					t.Fatalf("%s asks for packets: %t, plays on: %t, asks for a keyframe: %t", who, asks, plays, wantsKey)
				}
			}
			if !slices.Equal(theirs.Asked, ours.Asked) {
				t.Errorf("Chromium asked for %v, and the Go client for %v", theirs.Asked, ours.Asked)
			}
			if (theirs.RetryGap - ours.RetryGap).Abs() > theirs.RetryGap/4 {
				t.Error("they repeat NACKs at different rates")
			}
			if later := theirs.FirstPLI - ours.FirstPLI; later.Abs() > 3*time.Second/4 {
				t.Errorf("Chromium asked for a keyframe %v later", later)
			}
			if !alike(theirs.PLIs, ours.PLIs) || !alike(theirs.Reports, ours.Reports) {
				t.Error("they send keyframe requests or reports at different rates")
			}
		})
	}
}
