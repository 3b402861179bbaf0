package clientcore

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestAStallIsToldWithinThreeSecondsThoughNoRelaySaysSo(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		var told []*protocol.Message
		w.client.config.Hooks.OwnStatus = func(m *protocol.Message) { told = append(told, m) }
		w.wantHome(soon, "east-1")
		w.show(1)
		w.tellHome(protocol.Message{Type: protocol.Status, Source: 1, Reason: protocol.SourceUnreachable})
		if w.run(4 * time.Second); len(told) > 0 {
			t.Fatalf("told %+v, though the relay had said why", told[0])
		}
		w.show(2)
		w.run(2 * time.Second)
		w.crash("east-1")
		if w.run(time.Second); len(told) != 1 || told[0].Source != 2 || told[0].Reason != protocol.SourceStalled {
			t.Fatalf("told %+v", told)
		}
	})
}

func TestAStallIsJudgedByWhatTheRelayLastSaid(t *testing.T) {
	const start = mono.Time(time.Hour)
	lowered := &protocol.Message{Type: protocol.Status, Source: 1, Layer: new(protocol.Low), Reason: protocol.TrunkCongested}
	stopped := &protocol.Message{Type: protocol.Status, Source: 1, Reason: protocol.LastMileCongested}
	for name, c := range map[string]struct {
		said    []*protocol.Message // before the last packet
		stalls  bool
		becomes protocol.Reason
	}{
		"nothing":                 {nil, true, ""},
		"lowered":                 {[]*protocol.Message{lowered}, true, protocol.TrunkCongested},
		"stopped":                 {[]*protocol.Message{stopped}, false, ""},
		"stopped, then as asked":  {[]*protocol.Message{stopped, {Type: protocol.Status, Source: 1}}, true, ""},
		"stopped by a past relay": {[]*protocol.Message{stopped, {Type: protocol.Answer}}, true, ""},
	} {
		var s stalls
		view := &protocol.View{Tiles: []protocol.Tile{{Source: 1, Layer: protocol.High}}}
		s.follow(view, start)
		for _, message := range c.said {
			s.note(message, view, start)
		}
		w, last, again := &s.waits[0], start.Add(time.Second), start.Add(5*time.Second)
		if w.review(last, last.Add(2*time.Second)) != nil || (w.review(last, again) != nil) != c.stalls {
			t.Errorf("%s: stalled is not %t", name, c.stalls)
		}
		if over := w.review(again, again); (over != nil) != c.stalls || over != nil && (over.Reason != c.becomes || over.Layer == nil) {
			t.Errorf("%s: once media is back it is told %+v", name, over)
		}
	}
}

func TestALoweredScreenMayBeStill(t *testing.T) {
	for kind, want := range map[protocol.Kind]bool{protocol.Screen: false, protocol.Camera: true} {
		var s stalls
		view := &protocol.View{Stage: &protocol.Tile{Source: 1}}
		s.note(&protocol.Message{Type: protocol.Sources, Sources: []protocol.Source{{ID: 1, Kind: kind}}}, view, 1)
		s.note(&protocol.Message{Type: protocol.Status, Source: 1, Layer: new(protocol.Low), Reason: protocol.TrunkCongested}, view, 1)
		if stalled := s.waits[0].review(2, mono.Time(time.Minute)) != nil; stalled != want {
			t.Errorf("a %s is taken for stalled: %t", kind, stalled)
		}
	}
}

func TestAResumeSaysHowLongEachPictureHasStoodWithNoNotice(t *testing.T) {
	simulate(t, twoRegions, Config{Slots: 2}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.client.SetView(protocol.View{Tiles: []protocol.Tile{{Source: 1}, {Source: 2}}}, w.now)
		w.tellHome(protocol.Message{Type: protocol.Status, Source: 1, Reason: protocol.SourceUnreachable})
		w.run(time.Second)
		w.crash("east-1")
		w.wantHome(soon, "east")
		if stood := w.take(protocol.Join)[1].StoodMs; len(stood) != 1 || stood[2]/500 != 2 {
			t.Errorf("it said %v", stood)
		}
	})
}

func TestAClientThatHasHadNoMediaYetSaysHowLongItHasWaited(t *testing.T) {
	simulate(t, twoRegions, Config{Patient: true}, func(w *world) {
		w.relay("east-1").noUDP = true
		w.client.SetView(protocol.View{Tiles: []protocol.Tile{{Source: 1}}}, w.now)
		w.run(time.Second)
		w.crash("east-1")
		w.wantHome(soon, "east")
		if joins := w.take(protocol.Join); len(joins[0].StoodMs) != 0 || joins[1].StoodMs[1] < 900 {
			t.Errorf("it said %v, and then %v", joins[0].StoodMs, joins[1].StoodMs)
		}
	})
}
