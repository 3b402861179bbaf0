package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

// Packet n is made at 20n ms, and is 200 ms on its way. Its line stalls from 1.2 s to 3.2 s, if at all. The change is at 2.2 s.
func TestAnEncodersVoiceFromBeforeAnUnmuteOrGoingLiveIsNotHeard(t *testing.T) {
	microphone := []protocol.Publication{{MID: "0", Kind: protocol.Microphone, Source: 1, Incarnation: 1}}
	for name, hide := range map[string]func(*loneSender){
		"muted":      func(s *loneSender) { s.client.Publish(nil) },
		"rehearsing": func(s *loneSender) { s.client.SetPhase(s.now, media.Rehearsing, microphone) },
	} {
		for _, stalls := range []bool{false, true} {
			s, sent := newLoneSender(t, protocol.Microphone, true), uint16(0)
			hide(s)
			for due := range uint16(200) {
				if due == 100 {
					s.client.SetPhase(s.now, media.Live, microphone)
					s.publish()
					s.passed = nil
				}
				for ; sent <= due && (!stalls || due < 50 || due >= 150); sent++ {
					s.send(sent, 960*uint32(sent), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
				}
				s.run(20 * ms)
			}
			s.run(time.Second)
			if len(s.passed) == 0 {
				t.Fatalf("%s, with a stall %v: nothing was heard", name, stalls)
			}
			if first := uint16(s.passed[0].Seq); first < 110 || first > 116 {
				t.Errorf("%s, with a stall %v: it was heard from packet %d on", name, stalls, first)
			}
		}
	}
}

func TestAnEncoderWhoseClockStoodInAMuteIsSoonHeard(t *testing.T) { clockStandsInAMute(t, true) }

func TestAnEncoderWhoseClockStoodIsSoonHeardThoughItAnswersNoCheck(t *testing.T) {
	known.Bug(t, "bug-a-muted-packet-comes-late", "packets were heard", func(t *testing.T) { clockStandsInAMute(t, false) })
}

func clockStandsInAMute(t *testing.T, answers bool) {
	s := newLoneSender(t, protocol.Microphone, true)
	s.client.Publish(nil)
	for seq := range uint16(150) {
		if seq == 50 {
			s.run(6 * time.Second)
			s.publish()
			s.run(time.Second)
		}
		if answers {
			s.answerChecks()
		}
		s.send(seq, 960*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
		s.run(20 * ms)
	}
	if len(s.passed) < 80 {
		t.Errorf("%d of 100 packets were heard", len(s.passed))
	}
}

func TestAnEncodersRehearsalStaysBackstageThoughItsLineStaysBehind(t *testing.T) {
	s := newLoneSender(t, protocol.Microphone, true)
	microphone := []protocol.Publication{{MID: "0", Kind: protocol.Microphone, Source: 1, Incarnation: 1}}
	s.client.SetPhase(s.now, media.Rehearsing, microphone)
	for seq := range uint16(200) {
		if seq == 50 {
			s.run(2 * time.Second)
			s.client.SetPhase(s.now, media.Live, microphone)
			s.passed = nil
		}
		s.send(seq, 960*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
		s.run(20 * ms)
	}
	if len(s.passed) == 0 || len(s.passed) > 50 {
		t.Errorf("%d packets were heard, and 50 were made live", len(s.passed))
	}
}

// Packet n is made at 20n ms. From packet 100 on, its line is 3 s behind. It is hidden at packet 1,500, and shown at 3,000.
func TestNothingUnseenIsForwardedThoughTheLineHasLongBeenBehind(t *testing.T) {
	const lag, change = 150, 3000
	for _, kind := range []protocol.Kind{protocol.Microphone, protocol.Camera} {
		published := []protocol.Publication{{MID: "0", Kind: kind, Source: 1, Incarnation: 1}}
		for name, c := range map[string]struct {
			rehearses, answers bool
			step               uint32 // of its timestamps, in ms
		}{
			"a mute": {false, false, 20}, "a rehearsal": {true, false, 20},
			"a mute, with answers and a fast clock": {false, true, 25}, "a rehearsal, with answers and a fast clock": {true, true, 25},
		} {
			s := newLoneSender(t, kind, true)
			var checks [change + 2*lag]uint32 // that it has had, as it makes each packet
			for tick := range uint16(len(checks)) {
				switch {
				case tick == change/2 && c.rehearses:
					s.client.SetPhase(s.now, media.Rehearsing, published)
				case tick == change/2:
					s.client.Publish(nil)
				case tick == change:
					s.client.SetPhase(s.now, media.Live, published)
					s.passed = nil
				}
				s.settle()
				checks[tick] = s.checks
				seq := tick
				if tick >= 100+lag {
					seq -= lag
				}
				if seq < 100 || tick >= 100+lag {
					if c.answers {
						s.client.Answered(s.now, checks[seq])
					}
					s.send(seq, uint32(seq)*c.step*map[protocol.Kind]uint32{protocol.Camera: 90, protocol.Microphone: 48}[kind], true, loneKeyframe...)
				}
				s.run(20 * ms)
			}
			if len(s.passed) == 0 {
				t.Errorf("after %s, nothing of a %s was forwarded", name, kind)
			} else if first := uint16(s.passed[0].Seq); first < change || first > change+16 {
				t.Errorf("after %s, a %s was forwarded from packet %d on", name, kind, first)
			}
		}
	}
}

// As ffmpeg, it answers no check, and sends a report every 5 s. Packet n is made at 20n ms. It is hidden at 2,000, and shown at 3,000.
func TestAnEncodersReportsTellALateClockFromALateLine(t *testing.T) {
	const change = 3000
	stalls := func(at int) func(int) int { return func(n int) int { return 20 * (n - min(max(n-at, 0), 400)) } }
	for _, kind := range []protocol.Kind{protocol.Microphone, protocol.Camera} {
		published := []protocol.Publication{{MID: "0", Kind: kind, Source: 1, Incarnation: 1}}
		for name, c := range map[string]struct {
			stamp  func(n int) int // in ms
			latest int             // packet to be the first
		}{
			"has stalled before":         {stalls(1000), change + 16},
			"has stalled while hidden":   {stalls(2200), change + 16},
			"has stalled until just now": {stalls(change - 420), change + 250},
			"is 1% slow":                 {func(n int) int { return n * 198 / 10 }, change + 20},
		} {
			for _, rehearses := range []bool{false, true} {
				for _, lag := range []int{0, 150} {
					s, seq := newLoneSender(t, kind, true), uint16(0)
					var made []int
					for tick := range change + 500 {
						switch {
						case tick == 2000 && rehearses:
							s.client.SetPhase(s.now, media.Rehearsing, published)
						case tick == 2000:
							s.client.Publish(nil)
						case tick == change:
							s.client.SetPhase(s.now, media.Live, published)
							s.passed = nil
						}
						s.settle()
						n := tick
						if tick >= 100+lag {
							n -= lag
						}
						if n < 100 || tick >= 100+lag {
							if n%250 == 1 {
								s.reportFrom(time.Duration(tick-n)*20*ms, seq)
							}
							if c.stamp(n+1) > c.stamp(n) {
								s.send(seq, uint32(c.stamp(n))*map[protocol.Kind]uint32{protocol.Camera: 90, protocol.Microphone: 48}[kind], true, loneKeyframe...)
								seq, made = seq+1, append(made, n)
							}
						}
						s.run(20 * ms)
					}
					first := -1
					if len(s.passed) > 0 {
						first = made[uint16(s.passed[0].Seq)]
					}
					if first < change || first > c.latest {
						t.Errorf("a %s whose clock %s, %d packets behind, rehearsing %v, is forwarded from packet %d on", kind, name, lag, rehearses, first)
					}
				}
			}
		}
	}
}
