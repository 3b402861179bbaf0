package linkaudit

import (
	"maps"
	"reflect"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// planted is a fault, or a near miss when it has no example. Its packet was sent at the start.
type planted struct {
	name, example string
	tell          func(s *story, h media.Header)
}

func runPlanted(t *testing.T, promise string, cases []planted) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := &story{}
			c.tell(s, s.send(0, 1, protocol.High))
			s.expect(t, promise, c.example)
		})
	}
}

func crash(from, until time.Duration) []audit.Event {
	return []audit.Event{{Kind: scenario.Crash, Relay: "a-2", Start: at(from), End: at(until)}}
}

func TestOneCopy(t *testing.T) {
	copiesAfterCrash := func(copies int) func(*story, media.Header) {
		return func(s *story, _ media.Header) {
			s.events = crash(time.Second, time.Minute)
			for i := range 8 {
				when := time.Second + time.Duration(i)*100*ms
				h := s.send(when, 1, protocol.High)
				if s.route(when, h, a1, b1); i < copies {
					s.route(when+ms, h, a1, b2)
				}
			}
		}
	}
	runPlanted(t, audit.OneCopy, []planted{
		{"two trunks", "", func(s *story, h media.Header) { s.route(0, h, a1, b1, c1) }},
		{"resend after drops", "", func(s *story, h media.Header) {
			s.cross(0, h, a1, b1, Lost)
			s.cross(30*ms, h, a1, b1, Overflowed)
			s.route(60*ms, h, a1, b1)
		}},
		{"needless resend", "again, by a-1>b-1", func(s *story, h media.Header) {
			s.route(0, h, a1, b1)
			s.cross(4*time.Second, h, a1, b1, Lost)
		}},
		{"second pair of relays", "by a-2>b-2; an earlier copy got through: a-1>b-1 at 0.000s", func(s *story, h media.Header) {
			s.route(0, h, a1, b1)
			s.route(0, h, a1, a2, b2)
		}},
		{"other direction", "by c-1>b-1", func(s *story, h media.Header) {
			s.route(0, h, a1, b1, c1)
			s.route(50*ms, h, a1, c1, b1)
		}},
		{"copy under another incarnation", "again", func(s *story, h media.Header) {
			s.route(0, h, a1, b1)
			h.Incarnation++
			s.route(ms, h, a1, b1)
		}},
		{"made-up sequence number", "no sender sent", func(s *story, h media.Header) { h.Seq++; s.route(0, h, a1, b1) }},
		{"made-up layer", "no sender sent", func(s *story, h media.Header) { h.Layer = protocol.Low; s.route(0, h, a1, b1) }},
		{"copy long after", "no sender sent in the last", func(s *story, h media.Header) { s.route(time.Minute, h, a1, b1) }},
		{"parity over one packet", "hides a copy", func(s *story, h media.Header) {
			s.route(0, h, a1, b1)
			s.other(ms, SingleParity, a1, b1, Delivered)
		}},
		{"a fifth after a crash", "", copiesAfterCrash(2)},
		{"more after a crash", "27% of the media bytes between a and b", copiesAfterCrash(3)},
	})
}

func TestAPacketThatAStallHeldUpIsNoCopy(t *testing.T) {
	known.Bug(t, "bug-the-lab-forgets-a-late-packet", "no sender sent in the last", func(t *testing.T) {
		s := &story{}
		s.route(8*time.Second, s.send(0, 1, protocol.High), a1, b1)
		if promises, _ := s.audit(t); promises[audit.OneCopy].Violations > 0 {
			t.Error(promises[audit.OneCopy].Examples)
		}
	})
}

func TestATrunksBytesAfterAFaultAreReported(t *testing.T) {
	s := &story{events: crash(2*time.Second, time.Minute)}
	for when := time.Duration(0); when < 6*time.Second; when += 100 * ms {
		h := s.send(when, 1, protocol.High)
		if s.route(when, h, a1, b1); when == 3*time.Second {
			s.route(when+ms, h, a1, b2)
			s.other(when+ms, Control, b1, a1, Delivered)
		}
	}
	_, figures := s.audit(t)
	want := FaultLoad{"the start of events[0]", [2]string{"a", "b"}, 31_100, 1000, 30_000}
	if figures.AfterFaults[0] != want {
		t.Errorf("got %+v, want %+v", figures.AfterFaults[0], want)
	}
}

func TestCopiesThatPassEachOtherAreCounted(t *testing.T) {
	s := &story{}
	h := s.send(0, 1, protocol.Low)
	s.route(0, h, a1, b1, c1)
	s.route(0, h, a1, c1)
	s.route(40*ms, h, c1, b1)
	if _, figures := s.audit(t); figures.SecondArrivals != 1 {
		t.Errorf("%d second arrivals, want the one at b-1", figures.SecondArrivals)
	}
}

func TestNoLoops(t *testing.T) {
	runPlanted(t, audit.NoLoops, []planted{
		{"tree", "", func(s *story, h media.Header) { s.route(0, h, a1, a2, b1, b2, c1) }},
		{"within a region", "back to relay a-1: a-1>a-2 at 0.000s, a-2>a-3 at 0.020s, a-3>a-1 at 0.040s", func(s *story, h media.Header) {
			s.route(0, h, a1, a2, a3, a1)
		}},
		{"round the regions", "back to region a", func(s *story, h media.Header) { s.route(0, h, a1, b1, c1, a3) }},
		{"through a packet rebuilt from parity", "a-1>b-1 at 0.000s (dropped), b-1>c-1", func(s *story, h media.Header) {
			s.cross(0, h, a1, b1, Lost)
			s.route(30*ms, h, b1, c1, a2)
		}},
		{"two copies that pass each other", "", func(s *story, h media.Header) {
			s.route(0, h, a1, b1, c1)
			s.route(0, h, a1, c1)
			s.route(25*ms, h, c1, b1)
		}},
		{"back from a relay that had another copy first", "back to relay b-1: b-1>c-1 at 0.020s, c-1>b-1 at 0.040s", func(s *story, h media.Header) {
			s.route(0, h, a1, b1, c1)
			s.route(0, h, a1, c1)
			s.route(40*ms, h, c1, b1)
		}},
		{"long after its capture", "back to relay a-2", func(s *story, h media.Header) { s.route(time.Minute, h, a2, a3, a2) }},
		{"to a restarted relay", "", func(s *story, h media.Header) {
			s.events = crash(100*ms, 200*ms)
			s.route(0, h, a1, a2, a3)
			s.route(300*ms, h, a3, a2)
		}},
	})
}

func TestParityHasABudget(t *testing.T) {
	// In each second, 20 kB of media cross with this much parity, and so much of something is lost.
	load := func(parity, lost int) func(*story, media.Header) {
		return func(s *story, _ media.Header) {
			for when := time.Duration(0); when < 15*time.Second; when += 50 * ms {
				s.cross(when, s.send(when, 3, protocol.Low), a1, b1, Delivered)
				s.crossings = append(s.crossings,
					Crossing{At: at(when), From: a1, To: b1, Bytes: uint16(parity / 20), Class: Parity},
					Crossing{At: at(when), From: a1, To: b1, Bytes: uint16(lost / 20), Class: Probe, Outcome: Lost})
			}
		}
	}
	runPlanted(t, audit.OneCopy, []planted{
		{"half the media, and the allowance", "", load(15_000, 0)},
		{"more", "trunk a>b carried 148960 bytes of parity, for 196000 of media", load(15_200, 0)},
		{"twice what was dropped besides", "", load(19_000, 2_000)},
		{"more than that", "bytes of parity", load(19_200, 2_000)},
	})
}

func TestEvidenceSaysWhereABaseLayerCouldBeDecoded(t *testing.T) {
	s := &story{}
	for when := time.Duration(0); when < 3*time.Second; when += 100 * ms {
		h := s.send(when, 1, protocol.Low)
		s.cross(when, h, a1, a2, Delivered)
		s.cross(when+audit.PlayAge, h, a1, b2, Delivered)
		s.cross(when, h, a1, c1, [2]Outcome{Delivered, Lost}[when/(2*time.Second)])
		if when != time.Second {
			s.cross(when, h, a1, a3, Delivered)
		}
	}
	s.audit(t)
	until := map[int]time.Duration{}
	for _, d := range s.evidence.Decodable {
		until[d.Relay] = d.To.Sub(launch)
	}
	if want := (map[int]time.Duration{a1: 2900 * ms, a2: 2910 * ms, a3: 910 * ms, c1: 1910 * ms}); !maps.Equal(until, want) {
		t.Errorf("got %v, want %v", until, want)
	}
}

// squeeze sends both layers of source 1 and the base layer of source 2 for 3 s, and leaves the
// latter to the test. An attendee on c-1 wants source 2.
func squeeze(base func(s *story, when time.Duration, h media.Header)) func(*story, media.Header) {
	return func(s *story, _ media.Header) {
		s.ask(0, 2, c1, protocol.Medium, 1)
		for when := 50 * ms; when < 3*time.Second; when += 50 * ms {
			s.route(when, s.send(when, 1, protocol.Low), a1, b1, c1)
			s.route(when, s.send(when, 1, protocol.High), a1, b1, c1)
			s.other(when, Control, b1, a1, Delivered)
			s.other(when, Control, c1, b1, Delivered)
			base(s, when, s.send(when, 2, protocol.Low))
		}
	}
}

func TestBaseLast(t *testing.T) {
	overflowUntil := func(until time.Duration, every time.Duration) func(*story, media.Header) {
		return squeeze(func(s *story, when time.Duration, h media.Header) {
			s.events = []audit.Event{{Index: 1, Kind: scenario.SetTrunk, Start: at(ms)}}
			if when < until && when%every == 0 {
				s.cross(when, h, a1, b1, Overflowed)
			}
			s.route(when+ms, h, a1, b1, c1)
		})
	}
	stopsAtB := func(s *story, when time.Duration, h media.Header) { s.route(when, h, a1, b1) }
	runPlanted(t, audit.BaseLast, []planted{
		{"overflow in the first second", "", overflowUntil(time.Second, 50*ms)},
		{"three overflow a second", "", overflowUntil(time.Minute, 350*ms)},
		{"overflow goes on", "base packets overflowed", overflowUntil(time.Minute, 200*ms)},
		{"withheld at its home", "trunk a>b was offered 20 packets of higher layers and nothing of source 2", squeeze(func(*story, time.Duration, media.Header) {})},
		{"withheld in transit", "trunk b>c", squeeze(stopsAtB)},
		{"near end cannot decode it", "", squeeze(func(s *story, when time.Duration, h media.Header) {
			if !h.Key {
				stopsAtB(s, when, h)
			}
		})},
		{"nobody wants it", "", squeeze(func(s *story, when time.Duration, h media.Header) {
			if stopsAtB(s, when, h); h.Key {
				s.ask(when, 2, c1, protocol.Medium, -1)
			}
		})},
		{"its sender has just moved away from the attendee", "", squeeze(func(s *story, when time.Duration, h media.Header) {
			if when < 2*time.Second {
				s.facts.Frames[len(s.facts.Frames)-1].Relay = c1
				s.route(when, h, c1, b1)
			} else if stopsAtB(s, when, h); when > 2500*ms {
				s.route(when+20*ms, h, b1, c1)
			}
		})},
		{"it goes another way", "", squeeze(func(s *story, when time.Duration, h media.Header) { s.route(when, h, a1, c1) })},
		{"its near end was cut off from the trunk until just now", "", func(s *story, _ media.Header) {
			s.ask(0, 2, b1, protocol.Low, 1)
			for when := 50 * ms; when < 3*time.Second; when += 50 * ms {
				s.other(when, Control, b1, a2, Delivered)
				base, high := s.send(when, 2, protocol.Low), s.send(when, 1, protocol.High)
				switch {
				case when < 2*time.Second:
					s.other(when, Control, a1, a2, Cut)
					s.other(when, Control, b1, a1, Cut)
					s.route(when, high, a2, b1)
				case when < 2500*ms:
					s.route(when, high, a1, b1)
				default:
					s.route(when, base, a1, b1)
				}
			}
		}},
		{"the attendee's relay is cut off", "", squeeze(func(s *story, when time.Duration, h media.Header) {
			if s.other(when, Control, b2, b1, Cut); h.Key {
				s.ask(0, 2, c1, protocol.Medium, -1)
				s.ask(0, 2, b2, protocol.Medium, 1)
			}
		})},
	})
}

func TestFigures(t *testing.T) {
	s := &story{}
	s.ask(0, 1, b2, protocol.High, 1)
	s.facts.Switches = []Switch{{At: at(ms), Meeting: "m", Source: media.SourceKey{ID: 1}, Relay: a1}}
	high := s.send(5*ms, 1, protocol.High)
	s.cross(10*ms, high, a1, b1, Lost)
	s.route(40*ms, high, a1, b1, b2)
	s.route(60*ms, high, b1, c1)                          // nobody there asks
	s.route(0, s.send(0, 1, protocol.Low), a1, b1, b2)    // the base of a wanted source
	s.route(0, s.send(0, 1, protocol.Medium), a1, b1, b2) // nobody asks for this layer
	s.other(0, Parity, a1, b1, Delivered)
	s.other(0, Probe, a1, b1, Delivered)
	s.other(0, Control, a1, b1, Delivered)
	s.other(0, Control, b1, a1, Lost)
	s.other(0, Control, a1, a2, Delivered)

	_, figures := s.audit(t)
	if *figures.Overhead != 5400.0/4000 || *figures.UnneededShare != 2.0/5 || figures.ControlKbpsMax != 1.6 || figures.PeakMbps != 0.0344 {
		t.Errorf("overhead %v, unneeded %v, control %v, peak %v", *figures.Overhead, *figures.UnneededShare, figures.ControlKbpsMax, figures.PeakMbps)
	}
	want := KeyframeTrace{Layer: protocol.High, CapturedMs: 4, Packets: 1, Hops: []HopTrace{
		{From: "a-1", To: "b-1", Trunk: true, EnteredMs: 9, ArrivedMs: 49, Dropped: 1},
		{From: "b-1", To: "b-2", EnteredMs: 59, ArrivedMs: 69},
		{From: "b-1", To: "c-1", Trunk: true, EnteredMs: 59, ArrivedMs: 69},
	}}
	if keyframes := figures.Switches[0].Keyframes; !reflect.DeepEqual(keyframes[len(keyframes)-1], want) {
		t.Errorf("got %+v, want %+v last", keyframes, want)
	}
}

func FuzzRead(f *testing.F) {
	header := wire.MediaHeader{Header: media.Header{Seq: 7}}
	f.Add(append(header.Append(append(wire.Prefix{Type: wire.Media}.Append(nil), 0, 0)), make([]byte, wire.TagSize)...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var c Crossing
		if c.Read(packet); c.Header.Layer >= protocol.LayerCount || c.Class != Media && c.Header != (media.Header{}) {
			t.Errorf("read %+v", c)
		}
	})
}
