package browsertest

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/known"
)

// rule says whether a firewall passes a datagram.
type rule func(datagram []byte, down bool) bool

const firstDTLS, firstRTP = 20, 128 // RFC 7983

func onlySTUN(datagram []byte, _ bool) bool { return datagram[0] < firstDTLS }

// firewall stands in for a relay's UDP port, in one tab. TCP goes past it, and so does what may use only TURN.
func firewall(w *rig.World, tab *rig.Tab, passes *atomic.Pointer[rule]) {
	relay, _ := w.Relay("east-1")
	listen := func() *net.UDPConn {
		socket := rig.Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(relay.Media.Listen.Addr(), 0))))(w.T)
		w.T.Cleanup(func() { _ = socket.Close() })
		return socket
	}
	carry := func(from *net.UDPConn, down bool, send func(datagram []byte, source netip.AddrPort)) {
		for buffer := make([]byte, 2048); ; {
			size, source, err := from.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if rule := passes.Load(); rule == nil || (*rule)(buffer[:size], down) {
				send(buffer[:size], source)
			}
		}
	}
	inner, outer := listen(), map[netip.AddrPort]*net.UDPConn{}
	go carry(inner, false, func(datagram []byte, browser netip.AddrPort) {
		if outer[browser] == nil {
			outer[browser] = listen()
			go carry(outer[browser], true, func(datagram []byte, _ netip.AddrPort) { _, _ = inner.WriteToUDPAddrPort(datagram, browser) })
		}
		_, _ = outer[browser].WriteToUDPAddrPort(datagram, relay.Media.Listen.AddrPort)
	})
	tab.Do(`void (window.RTCPeerConnection = class extends RTCPeerConnection {
		setRemoteDescription({ type, sdp }) {
			if (this.getConfiguration().iceTransportPolicy !== "relay") sdp = sdp.replace(/( udp \d+ \S+ )\d+/g, "$1" + %s);
			return super.setRemoteDescription({ type, sdp });
		}
	})`, inner.LocalAddr().(*net.UDPAddr).Port)
}

func TestAPathThatPassesChecksAndNoMediaGivesWayToTCP(t *testing.T) {
	noRTP := func(datagram []byte, _ bool) bool { return datagram[0] < firstRTP }
	narrow := func(datagram []byte, _ bool) bool { return len(datagram) <= 1000 }
	for name, c := range map[string]struct {
		passes      rule
		late, sends bool
	}{
		"only STUN":             {passes: onlySTUN},
		"only STUN, later":      {passes: onlySTUN, late: true},
		"no RTP":                {passes: noRTP},
		"no RTP from a sender":  {passes: func(datagram []byte, down bool) bool { return down || noRTP(datagram, down) }, late: true, sends: true},
		"narrow":                {passes: narrow},
		"narrow, later":         {passes: narrow, late: true},
		"narrow for its sender": {passes: narrow, late: true, sends: true},
		"narrow upwards":        {passes: func(datagram []byte, down bool) bool { return down || narrow(datagram, down) }, late: true, sends: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
			var passes atomic.Pointer[rule]
			red, viewer := w.Person(), w.Person()
			behind := map[bool]*rig.Tab{true: red, false: viewer}[c.sends]
			firewall(w, behind, &passes)
			red.Do("join({relays: [%s], token: %s}).then(startCamera).then(() => tune())", w.URL("east-1"), w.Token("red", token.Speaker))
			if !c.late {
				passes.Store(&c.passes)
			}
			began := time.Now()
			viewer.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token("viewer", token.Audience))
			viewer.Watch("red", "camera", rig.Large)
			if c.late {
				viewer.Plays("red", "red", rig.HighWidth)
				behind.Expect("udp", transport)
				passes.Store(&c.passes)
				began = time.Now()
			}
			behind.Await("meeting.state === 'connected' && await (async () => " + transport + ")().catch(() => '') === 'tcp'")
			viewer.Plays("red", "red", 0)
			t.Logf("it played over TCP after %v", time.Since(began))
		})
	}
}

func TestAPlainPlayerIsGivenTCPAfterAPathHasPassedOnlyChecks(t *testing.T) {
	playWhereOnlyChecksPass(t, true)
}

func TestAPlainPlayerThatNeverRetriesPlaysWhereOnlyChecksPass(t *testing.T) {
	known.Bug(t, "bug-a-stalled-handshake-and-tcp", "has failed with no picture", func(t *testing.T) { playWhereOnlyChecksPass(t, false) })
}

func playWhereOnlyChecksPass(t *testing.T, retries bool) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	w.Speaker("red", "east-1").Do("meeting.takeFloor()")
	player := w.Person()
	var passes atomic.Pointer[rule]
	passes.Store(new(rule(onlySTUN)))
	firewall(w, player, &passes)
	began := time.Now()
	player.Do(`(async function play() {
		const connection = new RTCPeerConnection();
		window.meeting = { sources: [], stats: () => connection.getStats(), connection };
		connection.oniceconnectionstatechange = () => {
			if (connection.iceConnectionState !== "disconnected" || !%s) return;
			connection.close();
			void play();
		};
		connection.addTransceiver("video", { direction: "recvonly" });
		await connection.setLocalDescription();
		const headers = { "Content-Type": "application/sdp", Authorization: "Bearer " + %s };
		const reply = await fetch(%s, { method: "POST", headers, body: connection.localDescription.sdp });
		await connection.setRemoteDescription({ type: "answer", sdp: await reply.text() });
	})()`, retries, w.Token("player", token.Audience), w.URL("east-1")+"/whep/"+rig.MeetingName)
	const plays = "[...(await meeting.stats()).values()].some(({ framesDecoded }) => framesDecoded > 0)"
	player.Await(plays+" || !%s && ['disconnected', 'failed'].includes(meeting.connection.iceConnectionState)", retries)
	if !rig.Eval[bool](player, plays) {
		t.Fatal("its connection has failed with no picture")
	}
	player.Expect("tcp", transport)
	t.Logf("it played over TCP after %v", time.Since(began))
}

func TestTURNFollowsWhereUDPPassesOnlyChecksAndTCPNothing(t *testing.T) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	startTURN(w, "tcp")
	w.Speaker("red", "east-1")
	viewer := w.Person()
	var passes atomic.Pointer[rule]
	passes.Store(new(rule(onlySTUN)))
	firewall(w, viewer, &passes)
	viewer.Do(`void (window.RTCPeerConnection = class extends RTCPeerConnection {
		setRemoteDescription({ type, sdp }) { return super.setRemoteDescription({ type, sdp: sdp.replace(/^a=candidate:\S+ 1 tcp.*\r\n/gm, "") }); }
	})`)
	viewer.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token("viewer", token.Audience))
	viewer.Watch("red", "camera", rig.Small)
	viewer.Plays("red", "red", rig.LowWidth)
}
