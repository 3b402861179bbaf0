package witness

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

var boxCrash = scenario.Event{Kind: scenario.Crash, Victim: "branch-box-1"}

func withBox(capacity units.Rate) func(*scenario.Scenario) {
	return func(s *scenario.Scenario) {
		inOffice(capacity, boxCrash)(s)
		s.Offices[0].Relays, s.Boxes = 1, []scenario.Box{{Name: boxCrash.Victim}}
	}
}

// basePacket has a fiftieth of a second of a base layer.
func basePacket(seq media.Seq) []byte {
	header := wire.MediaHeader{Header: media.Header{Seq: seq}}
	return append(header.Append(append(wire.Prefix{Type: wire.Media}.Append(nil), 0, 0)), make([]byte, 375+wire.TagSize)...)
}

// Each packet from one number to another is sent twice. There are 100 a second, and a box crashes at the start.
func TestAnOfficesLineIsATrunkForItsRelays(t *testing.T) {
	for _, test := range []struct {
		from, to media.Seq
		first    netem.Outcome
		words    []string
	}{
		{500, 500, netem.Lost, nil},
		{500, 500, netem.Delivered, []string{"the line of branch again"}},
		{100, 150, netem.Delivered, nil},
		{100, 200, netem.Delivered, []string{"were copies"}},
	} {
		r := newRig(t, withBox(0))
		r.strike(0)
		for seq := range media.Seq(600) {
			packet := basePacket(seq)
			if test.from <= seq && seq <= test.to {
				r.collector.EnteredForBox(&r.cast.Offices[0], at(time.Duration(seq)*10*ms), packet, test.first)
			}
			r.collector.EnteredForBox(&r.cast.Offices[0], at(time.Duration(seq)*10*ms), packet, netem.Delivered)
		}
		r.finish(7 * time.Second)
		r.expect(audit.OneCopy, test.words...)
	}
}

// Two viewers' base layers take 600 kbps, and one copy of them 300.
func TestAFullLineIsNoExcuseWhileABoxRunsAndOneCopyFits(t *testing.T) {
	for _, test := range []struct {
		capacity units.Rate
		crashes  bool
		notice   protocol.Reason
		words    []string
	}{
		{700 * units.Kbps, true, protocol.LastMileCongested, nil},
		{700 * units.Kbps, false, protocol.LastMileCongested, []string{"never played"}},
		{450 * units.Kbps, false, protocol.TrunkCongested, []string{"never played"}},
		{440 * units.Kbps, false, protocol.TrunkCongested, nil},
	} {
		r := newRig(t, withBox(test.capacity))
		if test.crashes {
			r.strike(0)
		}
		low := Want{stage.Sender, protocol.Low}
		short := r.watch(low, tile)
		short.Notice(at(0), tile.Sender, test.notice)
		r.play(short, 0, 10*time.Second, low)
		for seq := range media.Seq(500) {
			r.collector.EnteredForBox(&r.cast.Offices[0], at(time.Duration(seq)*20*ms), basePacket(seq), netem.Delivered)
		}
		r.finish(10 * time.Second)
		r.expect(audit.Resume3s, test.words...)
	}
}

func TestTheCrashOfABoxExcusesNoLostMessage(t *testing.T) {
	r := newRig(t, func(s *scenario.Scenario) {
		withBox(0)(s)
		s.Events = append(s.Events, scenario.Event{Kind: scenario.Crash, Victim: "east-1"})
	})
	r.strike(0)
	r.strike(1)
	if r.collector.unpromised() != nil {
		t.Error("it counts as a second lost disk")
	}
}
