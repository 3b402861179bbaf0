package capture

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"
	"weak"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const frameSpan = 20 * ms

// studio has the cameras 1 and 2, and the microphone 3. Each sample says when it was captured.
type studio struct {
	*tap
	taken []taken
}

type taken struct {
	at, captured mono.Time
	recording.Sample
}

// newStudio begins with three seconds of camera 1.
func newStudio() *studio {
	s := new(studio)
	s.tap = newTap(func(at mono.Time, sample recording.Sample) {
		if sample.Data != nil {
			s.taken = append(s.taken, taken{at, mono.Time(binary.BigEndian.Uint64(sample.Data)), sample})
		}
	})
	s.list(feed.Source{ID: 1}, 0)
	s.list(feed.Source{ID: 2}, 0)
	s.list(feed.Source{ID: 3, Kind: media.Microphone}, 0)
	s.activeSpeaker(1)
	s.play(3*time.Second, 1)
	return s
}

func (s *studio) frame(id protocol.SourceID, age time.Duration, key bool) {
	captured := s.now.Add(-age - s.delays[id])
	data, millis := binary.BigEndian.AppendUint64(nil, uint64(captured)), uint32(captured/mono.Time(ms))
	if id == 3 {
		s.send(id, media.Header{Codec: media.Opus, Timestamp: millis * 48}, media.Sound{Opus: data}.Append(nil))
	} else {
		s.send(id, media.Header{Key: key, Timestamp: millis * 90}, append([]byte{0x10}, data...))
	}
}

// burst sends a keyframe of an age, and the frames that follow it up to another.
func (s *studio) burst(id protocol.SourceID, from, to time.Duration) {
	for age := from; age > to; age -= frameSpan {
		s.frame(id, age, age == from)
	}
}

// play passes some time, in which sources send from a keyframe on.
func (s *studio) play(span time.Duration, ids ...protocol.SourceID) {
	for i := range span / frameSpan {
		for _, id := range ids {
			s.frame(id, 0, i == 0)
		}
		s.pass(frameSpan)
	}
}

// shown counts a source's samples that are played, each of which must have the date of its capture.
// A picture that is not played must lead to the next.
func (s *studio) shown(t *testing.T, id protocol.SourceID) (span time.Duration) {
	t.Helper()
	for i, sample := range s.taken {
		if late := sample.at.Sub(sample.captured); late.Abs() <= frameSpan {
			if sample.Source == id {
				span += frameSpan
			}
		} else if next := s.taken[min(i+1, len(s.taken)-1)]; next.Stream != sample.Stream || next.Key || next.at.Sub(sample.at) != leastStep {
			t.Fatalf("a sample of source %d is dated %v late", sample.Source, late)
		}
	}
	return span
}

func TestWhatComesLateIsNotDatedLate(t *testing.T) {
	for name, fault := range map[string]func(*studio){
		"a keyframe from between two turns": func(s *studio) {
			s.play(Tick, 1, 2)
			s.play(1500*ms, 1)
			s.activeSpeaker(2)
		},
		"a replay that breaks off": func(s *studio) {
			s.activeSpeaker(2)
			s.burst(2, 1300*ms, 900*ms)
			s.play(800 * ms)
		},
		"a replay that catches up slowly": func(s *studio) {
			s.activeSpeaker(2)
			for age := 600 * ms; age > 0; age -= frameSpan / 2 {
				s.frame(2, age, age == 600*ms)
				s.pass(frameSpan / 2)
			}
		},
		"the backlog of a pause": func(s *studio) {
			s.now = s.now.Add(5 * time.Second)
			s.activeSpeaker(2)
			for id := range protocol.SourceID(3) {
				s.burst(id+1, 5*time.Second, 4600*ms)
			}
			s.play(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio()
			fault(s)
			s.play(time.Second, 2, 3)
			if pictures, sound := s.shown(t, 2), s.shown(t, 3); min(pictures, sound) < time.Second {
				t.Errorf("it has %v of the pictures and %v of the sound", pictures, sound)
			}
		})
	}
}

func TestAFarSpeakerIsDatedAsAtHomeAndFollowsANearOne(t *testing.T) {
	s := newStudio()
	s.delays = map[protocol.SourceID]time.Duration{2: 240 * ms, 3: 240 * ms}
	s.activeSpeaker(2)
	s.play(2*time.Second, 1, 2, 3)
	if got := s.shown(t, 2); got < 2*time.Second-240*ms-Tick {
		t.Errorf("it has %v of the speaker", got)
	}
}

func TestAShortTurnIsTakenWhileABetterLayerIsAwaited(t *testing.T) {
	s := newStudio()
	s.list(feed.Source{ID: 2, Rates: [3]units.Rate{1, 1, 1}}, 0)
	s.activeSpeaker(2)
	s.play(time.Second)
	s.play(240*ms, 2)
	s.list(feed.Source{ID: 4}, 0)
	s.activeSpeaker(4)
	s.play(time.Second, 4)
	if got := s.shown(t, 2); got != 240*ms {
		t.Errorf("it has %v of the turn", got)
	}
}

// A frame keeps alive the blocks of memory that it shares with other streams.
func TestNoFrameOfAFormerSpeakerIsKept(t *testing.T) {
	s := newStudio()
	last := weak.Make(s.recent[[2]int{1, 0}][0])
	clear(s.recent)
	s.activeSpeaker(2)
	s.play(time.Second, 2)
	runtime.GC()
	if last.Value() != nil {
		t.Error("it is still in memory")
	}
	s.Close()
}
