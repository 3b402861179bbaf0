package clientcore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/clientcore/receive"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const (
	twoRegions = "east-1 east-2 east-3 west-1"
	// soon is time enough to dial, join and shake hands.
	soon = 100 * time.Millisecond
)

func TestCrashMovesAtOnceWithinTheRegion(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.crash("east-1")
		w.wantHome(soon, "east")
		if joins := w.take(protocol.Join); len(joins) != 2 || joins[1].Resume != "of east-1" || w.home == "east-1" {
			t.Fatalf("at %s after joins %v", w.home, joins)
		}
		w.crash("east-2")
		w.crash("east-3")
		w.wantHome(2*soon, "west-1")
		w.relay("east-2").down = false
		w.crash("west-1")
		w.wantHome(2*soon, "east-2")
	})
}

func TestFailoverSpreadsEvenly(t *testing.T) {
	hello := &protocol.Message{Relay: &protocol.Relay{Region: "east", URL: "1"}}
	for _, url := range []string{"2", "3", "4"} {
		hello.Relays = append(hello.Relays, protocol.Relay{Region: "east", URL: url})
	}
	hello.Relays = append(hello.Relays, protocol.Relay{Region: "west", URL: "5"})
	picks := map[string]int{}
	for seed := range uint64(900) {
		list := newRelayList([]protocol.Relay{*hello.Relay})
		list.learn(hello, "1", rand.New(rand.NewPCG(seed, 0)))
		relay, _ := list.best(nil, "1", nil)
		picks[relay.URL]++
	}
	if len(picks) != 3 || min(picks["2"], picks["3"], picks["4"]) < 250 {
		t.Errorf("first choices: %v", picks)
	}
}

func TestPausedRelaysCostLittle(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, name := range []string{"east-1", "east-2", "east-3"} {
			w.relay(name).paused = true
		}
		w.wantHome(400*time.Millisecond, "east-1")
		w.wantHome(400*time.Millisecond, "west-1")
	})
}

func TestNoFalseAlarms(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		home := w.relay("east-1")
		home.stall = 200 * time.Millisecond
		for range 3 { // much longer, and it would have to move to play within 3 s
			home.noUDP = true
			w.run(time.Second)
			home.noUDP = false
			w.run(pingAfter + soon)
		}
		home.noUDP = true
		for awake := range 30 { // the client's process stops at every point of a probe
			w.run(time.Duration(awake) * 15 * time.Millisecond)
			w.asleep, home.noUDP = true, awake%2 == 0
			w.run(time.Second)
			w.asleep = false
		}
		if w.wantHome(time.Second, "east-1"); len(w.dials) != 1 {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

func TestAQueueOnTheClientsOwnLineCausesNoFailover(t *testing.T) {
	for _, queue := range []time.Duration{time.Second, 1800 * time.Millisecond} {
		simulate(t, twoRegions, Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			for range 5 { // a download fills it at once, and ends
				w.queue = queue
				w.run(4 * time.Second)
				w.queue = 0
				w.run(4 * time.Second)
			}
			if joins := w.take(protocol.Join); len(joins) != 1 || len(w.conns) != 1 {
				t.Errorf("behind %v it joined %d times, and has %d connections", queue, len(joins), len(w.conns))
			}
			w.relay("east-1").paused = true
			if w.wantHome(time.Second, "east"); w.home == "east-1" {
				t.Error("it has learned to bear with a silent home")
			}
		})
	}
}

func TestASilentHomeIsLeftForAStrandedRelayOrANewConnectionToItself(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").paused, w.relay("east-2").greeting = true, protocol.Stranded
		w.wantHome(time.Second, "east-2")
	})
	simulate(t, "east-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.conns[w.client.home.id].relay = &fakeRelay{paused: true} // as when the client's address changes
		if w.wantHome(time.Second, "east-1"); len(w.take(protocol.Join)) != 2 {
			t.Error("it has kept the dead connection")
		}
	})
}

func TestASilentHomeWithNoRivalIsGivenUpWithinThreeSeconds(t *testing.T) {
	simulate(t, "east-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").paused = true
		if w.run(2500 * time.Millisecond); w.home != "" {
			t.Error("the application has not been told")
		}
	})
}

func TestLosingOnlyUDPMoves(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").noUDP = true
		w.wantHome(2*time.Second, "east-2")
	})
}

func TestMoveWaitsForCleanHello(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").greeting = protocol.Stranded
		w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Stranded})
		w.wantHome(2*time.Second, "east-1")
		w.relay("east-2").greeting = ""
		if w.wantHome(2*roundPause+soon, "east-2"); len(w.take(protocol.Join)) != 2 {
			t.Error("joined more than twice")
		}
	})
}

func TestStayTakesAMoveBack(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").greeting = protocol.Stranded
		w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Stranded})
		w.wantHome(time.Second, "east-1")
		w.tellHome(protocol.Message{Type: protocol.Stay})
		w.relay("east-2").greeting = ""
		w.wantHome(2*time.Second, "east-1")
		w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Draining})
		w.wantHome(soon, "east-2")
	})
}

func TestLastResortOnlyWhenAllRefuse(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").greeting, w.relay("east-3").greeting = protocol.Stranded, protocol.Full
		w.crash("east-1")
		w.wantHome(2*soon, "west-1")
		w.crash("west-1")
		w.wantHome(4*soon, "east-2")
		if joins := w.take(protocol.Join); len(joins) != 3 || joins[1].LastResort || !joins[2].LastResort {
			t.Errorf("joins: %v", joins)
		}
	})
}

func TestKeepsTryingWhileTheClusterIsDown(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays {
			w.crash(relay.Name)
		}
		if w.run(20 * time.Second); len(w.dials) > 20*15 {
			t.Errorf("%d dials in 20 s", len(w.dials))
		}
		w.relay("west-1").down = false
		w.wantHome(time.Second, "west-1")
	})
}

func TestFirstJoin(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.relay("east-1").greeting = protocol.Full
		w.relay("east-2").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.Full}
		w.relay("east-3").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.NoQuorum}
		w.wantHome(3*soon, "west-1")
	})
	simulate(t, "east-1 east-2", Config{Patient: true}, func(w *world) {
		w.crash("east-1")
		w.run(time.Second)
		w.relay("east-1").down, w.relay("east-1").greeting, w.relay("east-2").greeting = false, protocol.Full, protocol.Full
		w.wantRefused(time.Second, protocol.Full)
	})
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.relay("east-1").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.BadToken}
		w.wantRefused(soon, protocol.BadToken)
	})
	simulate(t, "east-1", Config{}, func(w *world) {
		w.crash("east-1")
		if w.run(soon); !errors.Is(w.err, errReset) {
			t.Errorf("ended with %v", w.err)
		}
	})
	simulate(t, "east-1", Config{}, func(w *world) {
		w.relay("east-1").noUDP = true
		if w.run(connectTimeout + time.Second); !errors.Is(w.err, rtc.ErrTimeout) {
			t.Errorf("ended with %v", w.err)
		}
	})
}

func TestAFirstJoinThatWasNeverSavedStartsAfresh(t *testing.T) {
	for name, fail := range map[string]func(w *world){
		"refused": func(w *world) {
			w.relay("east-1").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.NoQuorum}
		},
		"crashed before its reply": func(w *world) {
			w.relay("east-1").mute = true
			w.run(soon)
			w.crash("east-1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "east-1 east-2", Config{}, func(w *world) {
				w.relay("east-2").forgetful = true
				fail(w)
				w.wantHome(3*soon, "east-2")
				if got := w.client.Resume(); got != "of east-2" {
					t.Errorf("its session is %q", got)
				}
				if joins := w.take(protocol.Join); joins[0].Again || !joins[len(joins)-1].Again {
					t.Errorf("only its new session's join is to say that it has been here: %v", joins)
				}
			})
		})
	}
}

func TestAnEarlierClientsSessionIsNeverStartedAfresh(t *testing.T) {
	simulate(t, "east-1 east-2", Config{Resume: "of an earlier client"}, func(w *world) {
		w.relay("east-1").forgetful = true
		w.wantRefused(soon, protocol.Ended)
	})
}

func TestAFreshJoinThatIsRefusedAsEndedIsNotRepeated(t *testing.T) {
	simulate(t, "east-1", Config{}, func(w *world) {
		w.relay("east-1").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.Ended}
		w.wantRefused(soon, protocol.Ended)
	})
}

func TestMediaAheadOfTheKeysIsKept(t *testing.T) {
	arrivals := 0
	simulate(t, "east-1", Config{Media: receive.Hooks{Arrival: func(*receive.Packet) { arrivals++ }}}, func(w *world) {
		w.relay("east-1").opening = []byte{0: 0x80, 1: 96, 11: 0}
		if w.wantHome(soon, "east-1"); arrivals != 1 {
			t.Errorf("%d packets arrived, want 1", arrivals)
		}
	})
}

func TestEndedAndSupersededAreFinal(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.tellHome(protocol.Message{Type: protocol.Closed, Reason: protocol.Superseded})
		w.wantRefused(soon, protocol.Superseded)
	})
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.Ended}
		w.crash("east-1")
		w.wantRefused(soon, protocol.Ended)
	})
}

func TestAClusterOfSlowRelaysIsNotStormed(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		// Whichever relay it is on stops for a second, every other second.
		stallHomes := func(times int) (joins int) {
			for range times {
				home := w.relay(w.home)
				home.paused = true
				w.run(time.Second)
				home.paused = false
				w.run(time.Second)
			}
			return len(w.take(protocol.Join))
		}
		w.take(protocol.Join)
		if joins := stallHomes(2); joins != 2 {
			t.Errorf("%d moves for the first 2 stalls", joins)
		}
		if joins := stallHomes(30); joins > 15 {
			t.Errorf("%d moves for 30 more", joins)
		}
		if w.run(time.Minute); stallHomes(1) != 1 {
			t.Error("after a calm minute it still bears with a silent home")
		}
	})
}

func TestAClientInPlaceOfAnEarlierOneSaysSo(t *testing.T) {
	simulate(t, "east-1", Config{Again: true}, func(w *world) {
		if w.wantHome(soon, "east-1"); !w.take(protocol.Join)[0].Again {
			t.Error("its join does not")
		}
	})
}
