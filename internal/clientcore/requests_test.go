package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func (w *world) show(source protocol.SourceID) {
	w.client.SetView(protocol.View{Stage: &protocol.Tile{Source: source}}, w.now)
}

func (w *world) wantHeld(version uint64, source protocol.SourceID) {
	w.t.Helper()
	if w.held.Version != version || w.held.Stage.Source != source {
		w.t.Fatalf("the session holds view %d of %d, want view %d of %d", w.held.Version, w.held.Stage.Source, version, source)
	}
	if last := w.replies[len(w.replies)-1]; last.Version != version || last.Refusal != nil {
		w.t.Fatalf("the last reply is %+v, want an acknowledgement of view %d", last, version)
	}
}

func TestUnacknowledgedViewIsRestated(t *testing.T) {
	for _, alone := range []bool{false, true} {
		simulate(t, twoRegions, Config{TokenAlone: alone}, func(w *world) {
			w.show(1)
			w.wantHome(soon, "east-1")
			w.wantHeld(1, 1)
			w.show(2)
			w.crash("east-1")
			w.run(soon)
			if w.wantHeld(2, 2); (w.take(protocol.Join)[1].View == nil) != alone {
				t.Errorf("token alone is %t, and the join does not match", alone)
			}
		})
	}
}

func TestTokenAloneRestatesNothing(t *testing.T) {
	simulate(t, twoRegions, Config{TokenAlone: true}, func(w *world) {
		w.show(1)
		w.wantHome(soon, "east-1")
		w.crash("east-1")
		if w.run(soon); w.take(protocol.Join)[1].View != nil || len(w.take(protocol.SetView)) > 0 {
			t.Error("a view was restated")
		}
		w.show(2)
		w.run(soon)
		w.wantHeld(2, 2)
	})
}

func TestVersionsRiseAboveAnEarlierClients(t *testing.T) {
	for _, wait := range []time.Duration{0, soon} {
		simulate(t, twoRegions, Config{Resume: "earlier"}, func(w *world) {
			w.held = &protocol.View{Version: 40, Stage: &protocol.Tile{Source: 1}}
			w.run(wait)
			w.show(2)
			w.run(soon)
			w.wantHeld(41, 2)
		})
	}
}

func TestNoQuorumKeepsMediaAndSavesLater(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.NoQuorum, protocol.SetView: protocol.NoQuorum}
		w.crash("east-1")
		w.show(1)
		w.wantHome(2*saveRetry, "east-2")
		w.relay("east-2").refuse = nil
		w.run(saveRetry + soon)
		w.wantHeld(1, 1)
	})
}

func TestFloorIsRestatedWithItsAgeUnlessTheNewRelayKnowsOfIt(t *testing.T) {
	for floor, want := range map[protocol.SourceID]int{0: 1, ownSource: 0, 5: 1} {
		simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
			w.client.TakeFloor(w.now)
			w.wantHome(soon, "east-1")
			w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource})
			if w.run(soon); len(w.take(protocol.TakeFloor)) != 1 {
				t.Fatal("the floor was not taken")
			}
			w.floor = floor
			w.crash("east-1")
			w.run(soon)
			if sent := w.take(protocol.TakeFloor); len(sent) != want || want > 0 && sent[0].AgoMs == 0 {
				t.Errorf("with the floor at %d it was not taken %d times", floor, want)
			}
		})
	}
}

func TestAClaimThatWasOnlyAcknowledgedIsRestated(t *testing.T) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.client.TakeFloor(w.now)
		w.run(soon)
		w.crash("east-1")
		w.run(soon)
		if sent := w.take(protocol.TakeFloor); len(sent) != 2 || sent[1].AgoMs == 0 {
			t.Errorf("sent %+v", sent)
		}
	})
}

func TestAClaimThatAPinOverruledIsNotRestated(t *testing.T) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.tellHome(protocol.Message{Type: protocol.Floor, Source: 5, Pinned: true})
		w.run(soon)
		w.client.TakeFloor(w.now)
		w.run(soon)
		w.crash("east-1")
		w.run(soon)
		if sent := w.take(protocol.TakeFloor); len(sent) != 1 {
			t.Errorf("sent %+v", sent)
		}
	})
}

func TestAClaimEndsWhenItsSourceMayNotBeSent(t *testing.T) {
	for name, c := range map[string]struct {
		role     protocol.Role
		muted    []protocol.Kind
		restated int
	}{
		"camera":     {protocol.Speaker, []protocol.Kind{protocol.Camera}, 0},
		"audience":   {protocol.Audience, nil, 0},
		"her screen": {protocol.Speaker, []protocol.Kind{protocol.Screen}, 1},
	} {
		simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource})
			w.tellHome(protocol.Message{Type: protocol.Standing, Role: c.role, Muted: c.muted})
			w.tellHome(protocol.Message{Type: protocol.Standing, Role: protocol.Speaker})
			w.run(soon)
			w.crash("east-1")
			w.run(soon)
			if sent := w.take(protocol.TakeFloor); len(sent) != c.restated {
				t.Errorf("%s: sent %+v", name, sent)
			}
		})
	}
}

func TestAFloorThatTheNewRelayTakesBackIsNotRestated(t *testing.T) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.staleFloor, w.floor = ownSource, 5
		w.crash("east-1")
		if w.run(soon); len(w.take(protocol.TakeFloor)) != 0 {
			t.Error("it took the floor from the speaker")
		}
	})
}

func TestARestatedFloorSaysHowOldItIs(t *testing.T) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.client.TakeFloor(w.now)
		w.run(soon)
		w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource})
		w.run(5 * time.Second)
		w.crash("east-1")
		w.run(soon)
		if sent := w.take(protocol.TakeFloor); len(sent) != 2 || sent[0].AgoMs != 0 || sent[1].AgoMs/200 != 25 {
			t.Errorf("sent %+v", sent)
		}
	})
}

func TestLeaveSurvivesACrash(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.client.Leave(w.now)
		w.crash("east-1")
		if w.run(soon); !w.ended || w.err != nil || len(w.take(protocol.Leave)) != 2 {
			t.Errorf("ended %t, with %v", w.ended, w.err)
		}
	})
}

// A client that began with another's token cannot know that the session has no view.
func TestAResumeRestatesThatItsOwnSessionHasNoView(t *testing.T) {
	for _, earlier := range []string{"", "earlier"} {
		simulate(t, twoRegions, Config{Resume: earlier}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.client.desiredState.view = nil // as if no relay had told it
			w.crash("east-1")
			w.wantHome(soon, "east")
			if view := w.take(protocol.Join)[1].View; (view != nil) != (earlier == "") || view != nil && view.Version != 0 {
				t.Errorf("a client that began with token %q restates %+v", earlier, view)
			}
			w.show(1)
			w.run(soon)
			w.wantHeld(1, 1)
		})
	}
}
