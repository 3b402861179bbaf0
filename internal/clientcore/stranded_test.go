package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func (w *world) strand(relays, regions int) {
	w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Stranded, Company: protocol.Company{Relays: relays, Regions: regions}})
}

func TestClientsGatherOnTheGreatestFragment(t *testing.T) {
	for relays, want := range map[int]string{2: "east-1", 3: "east-2"} {
		simulate(t, "east-1 east-2", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			home, other := w.relay("east-1"), w.relay("east-2")
			home.greeting, home.company = protocol.Stranded, protocol.Company{Relays: 2, Regions: 2}
			other.greeting, other.apart, other.company = protocol.Stranded, true, protocol.Company{Relays: relays, Regions: 2}
			w.strand(2, 2)
			w.wantHome(time.Second, want)
			if joins := w.take(protocol.Join); joins[len(joins)-1].LastResort != (want == "east-2") {
				t.Errorf("joins: %+v", joins)
			}
		})
	}
}

func TestAStrandedHomeIsNotLeftForALesserFragment(t *testing.T) {
	for relays, want := range map[int]string{0: "east-1", 1: "east-1", 2: "east-2"} {
		simulate(t, "east-1 east-2", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.relay("east-2").company.Relays = relays
			w.strand(2, 1)
			w.wantHome(time.Second, want)
		})
	}
}

func TestAHomeThatReachesOtherRegionsIsLeftOnlyForItsOwn(t *testing.T) {
	for name, worsen := range map[string]func(w *world){
		"until it reaches none":      func(w *world) { w.strand(1, 1) },
		"unless its own has no room": func(w *world) { w.relay("east-2").down, w.relay("east-2").greeting = false, protocol.Full },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "east-1 east-2 west-1", Config{}, func(w *world) {
				w.wantHome(soon, "east-1")
				w.relay("west-1").company, w.relay("east-2").down = protocol.Company{Relays: 9, Regions: 3}, true
				w.strand(2, 2)
				w.wantHome(time.Second, "east-1")
				worsen(w)
				w.wantHome(time.Second, "west-1")
			})
		})
	}
}

func TestAHomeGetsTimeToRecoverIfItsNeighbourIsApartToo(t *testing.T) {
	for recovers, want := range map[bool]string{true: "east-1", false: "east-2"} {
		simulate(t, "east-1 east-2 west-1", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.relay("east-2").apart = true
			w.strand(0, 0)
			if w.wantHome(choosySpan-soon, "east-1"); recovers {
				w.tellHome(protocol.Message{Type: protocol.Stay})
			}
			w.wantHome(2*soon, want)
		})
	}
}

func TestASessionOutOfReachDoesNotKeepAFirstJoinOut(t *testing.T) {
	for acknowledged, wantResume := range map[bool]string{true: "of east-1", false: ""} {
		simulate(t, "east-1 west-1", Config{}, func(w *world) {
			first, next := w.relay("east-1"), w.relay("west-1")
			first.noUDP, first.mute, next.lacksQuorum = true, !acknowledged, true
			w.run(soon)
			w.crash("east-1")
			w.wantHome(2*time.Second, "west-1")
			if joins := w.take(protocol.Join); joins[len(joins)-1].Resume != wantResume {
				t.Errorf("acknowledged %t: joins %+v", acknowledged, joins)
			}
		})
	}
}

func TestAFirstJoinLeavesAStrandedRelayWithoutItsReplyOrItsSession(t *testing.T) {
	simulate(t, "east-1 west-1", Config{}, func(w *world) {
		w.relay("east-1").mute = true
		w.wantHome(soon, "east-1")
		w.strand(1, 1)
		w.relay("west-1").company.Relays = 2
		w.wantHome(2*soon, "west-1")
		if joins := w.take(protocol.Join); len(joins) != 2 || joins[1].Resume != "" || !joins[1].Again {
			t.Errorf("joins: %+v", joins)
		}
	})
}

func TestAStrandedRelaysClientsGoToOneRegionWhateverTheirLines(t *testing.T) {
	for dial := 20 * time.Millisecond; dial < 400*time.Millisecond; dial += 30 * time.Millisecond {
		simulate(t, "east-1 west-1 west-2 north-1 north-2 south-1 south-2", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			for _, relay := range w.relays {
				relay.apart, relay.dial = true, dial
			}
			w.strand(0, 0)
			w.wantHome(1500*time.Millisecond, "west")
		})
	}
}

func TestAClientThatIsRefusedElsewhereGoesStraightBackToAHomeThatHasRecovered(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.Full}
		w.strand(0, 0)
		w.wantHome(2*soon, "east-1")
	})
}

func TestARegionsOnlyRelayIsLeftThoughItReachesOtherRegions(t *testing.T) {
	simulate(t, "east-1 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("west-1").company = protocol.Company{Relays: 9, Regions: 3}
		w.strand(2, 2)
		w.wantHome(2*soon, "west-1")
	})
}

func TestARelayThatHasJustStalledIsALastResort(t *testing.T) {
	for cluster, want := range map[string]string{"east-1 east-2 west-1": "west-1", "east-1 east-2": "east-2"} {
		simulate(t, cluster, Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.relay("east-2").company = protocol.Company{Regions: 1}
			w.crash("east-1")
			w.wantHome(3*soon, want)
		})
	}
}

func TestTheNextRelayThatWasPutOffGoesBeforeAnyLaterInTheList(t *testing.T) {
	simulate(t, "east-1 west-1 north-1 south-1 far-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays {
			relay.apart, relay.dial = true, 120*time.Millisecond
		}
		w.strand(0, 0)
		w.run(choosySpan - soon)
		w.relay("west-1").greeting = protocol.Stranded
		w.wantHome(time.Second, "north-1")
	})
}

func TestAStutteringHomeDoesNotCutAFarDialShort(t *testing.T) {
	simulate(t, "east-1 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		home := w.relay("east-1")
		w.relay("west-1").dial, w.relay("west-1").company = 900*time.Millisecond, protocol.Company{Relays: 2, Regions: 1}
		w.strand(0, 1)
		for range 2 {
			home.paused = true
			w.run(700 * time.Millisecond)
			home.paused = false
			w.run(15 * time.Millisecond)
		}
		w.wantHome(0, "west-1")
	})
}
