package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

var oneCamera = []Track{{Kind: protocol.Camera, Layers: 1}}

// stream has the home send RTCP without a pause, so that it is never silent on both paths.
func (w *world) stream() {
	id := w.client.home.id
	var send func()
	send = func() {
		if conn := w.conns[id]; conn != nil {
			packet := conn.link.ProtectRTCP(nil, []byte{0x80, 201, 0, 1, 0, 0, 0, 1})
			w.after(oneWay+w.queue, func() { w.client.HandleDatagram(id, packet, w.now, w.now) })
			w.after(50*time.Millisecond, send)
		}
	}
	send()
}

func TestAWebSocketThatFallsSilentWhileMediaFlowsIsLeft(t *testing.T) {
	for within, config := range map[time.Duration]Config{2500 * time.Millisecond: {Tracks: oneCamera}, 2800 * time.Millisecond: {}} {
		for _, streams := range []bool{true, false} {
			simulate(t, "east-1 east-2", config, func(w *world) {
				if w.wantHome(soon, "east-1"); streams {
					w.stream()
				}
				w.run(time.Second)
				w.relay("east-1").noTCP = true
				w.wantHome(within, "east-2")
			})
		}
	}
}

func TestMediaPlaysOnForAWhileIfNoRelaysWebSocketAnswers(t *testing.T) {
	simulate(t, "east-1 east-2", Config{Tracks: oneCamera}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.stream()
		w.relay("east-1").noTCP, w.relay("east-2").noTCP = true, true
		w.wantHome(6*time.Second, "east-1")
		if w.run(4 * time.Second); w.home != "" {
			t.Error("the application has not been told")
		}
	})
}

func TestALatePongIsBorneWhileTheLineOrTheRelayIsStrained(t *testing.T) {
	for name, strain := range map[string]func(*world){
		"no CPU": func(w *world) {
			w.tellHome(protocol.Message{Type: protocol.Status, Reason: protocol.Overloaded, Layer: new(protocol.Low)})
		},
		"a thin line": func(w *world) {
			w.tellHome(protocol.Message{Type: protocol.Status, Reason: protocol.LastMileCongested})
		},
		"loss": func(w *world) {
			for i := range 100 {
				w.after(time.Duration(i)*210*time.Millisecond, func() { w.relay("east-1").noUDP = i%3 == 0 })
			}
		},
	} {
		simulate(t, "east-1 east-2", Config{Tracks: oneCamera}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.stream()
			strain(w)
			w.relay("east-1").stall = 3 * time.Second
			if w.run(20 * time.Second); len(w.dials) != 1 {
				t.Errorf("%s: dialled %v", name, w.dials)
			}
		})
	}
}

func TestAViewerOfAStrainedRelayPingsRarely(t *testing.T) {
	simulate(t, "east-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.stream()
		w.tellHome(protocol.Message{Type: protocol.Status, Reason: protocol.Overloaded, Layer: new(protocol.Low)})
		w.run(20 * time.Second)
		if pings := len(w.take(protocol.Ping)); pings > 10 {
			t.Errorf("%d pings in 20 s", pings)
		}
	})
}

func TestMessagesDoNotHideThatMediaIsCut(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").noUDP = true
		for range 20 {
			w.tell(1, protocol.Message{Type: protocol.Count})
			w.run(soon)
		}
		w.wantHome(0, "east-2")
	})
}

func TestARelayWhoseMediaIsCutIsTakenLast(t *testing.T) {
	simulate(t, "east-1 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").noUDP, w.relay("west-1").dial = true, 300*time.Millisecond
		w.wantHome(2*time.Second, "west-1")
		w.relay("east-1").noUDP = false
		w.crash("west-1")
		w.wantHome(time.Second, "east-1")
	})
	simulate(t, "east-1 east-2", Config{Spare: true}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").noUDP = true
		w.wantHome(2*time.Second, "east-2")
		w.tellHome(protocol.Message{Type: protocol.Prefer, Prefer: "east-1"}) // it has the most room
		if w.wantHome(time.Second, "east-2"); len(w.take(protocol.Join)) != 2 {
			t.Error("it has gone back")
		}
	})
}

func TestAFailoverDoesNotWaitOutARelayWhoseMediaIsCut(t *testing.T) {
	simulate(t, "east-1 east-2 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").noUDP = true
		w.crash("east-1")
		w.wantHome(2*time.Second, "west-1")
	})
}

func TestStalledMediaIsWaitedForIfNoOtherRelayAnswers(t *testing.T) {
	for _, names := range []string{"east-1", "east-1 east-2"} {
		simulate(t, names, Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			home := w.relay("east-1")
			for _, other := range w.relays[1:] {
				other.down = true
			}
			home.noUDP = true
			w.wantHome(6*time.Second, "east-1")
			home.noUDP = false
			if w.wantHome(5*time.Second, "east-1"); len(w.take(protocol.Join)) != 1 {
				t.Errorf("%s: it gave up a connection that recovered", names)
			}
			home.noUDP = true
			if w.run(9 * time.Second); w.home != "" {
				t.Errorf("%s: the application has not been told", names)
			}
			home.noUDP = false
			w.wantHome(3*time.Second, "east-1")
		})
	}
}

func TestWhatASenderWatchesDoesNotHideThatItsWayUpIsCut(t *testing.T) {
	simulate(t, "east-1 east-2", Config{Tracks: oneCamera}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.stream()
		w.wantHome(10*time.Second, "east-1")
		w.relay("east-1").noUDP = true // the stream still comes down
		w.wantHome(2*time.Second, "east-2")
	})
}
