package capture

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// habit says of what is captured at a time whether it is sent, by how much its timestamp is behind, and how long it is on its way.
type habit func(at time.Duration) (sent bool, behind, delay time.Duration)

const faultAt = 8500 * ms

func punctual(time.Duration) (bool, time.Duration, time.Duration) { return true, 0, 0 }

// stalls stands still for a span, so many times, with 300 ms between.
func stalls(span time.Duration, times int) habit {
	return func(at time.Duration) (sent bool, behind, delay time.Duration) {
		sent = true
		for i := range times {
			since := at - faultAt - time.Duration(i)*(span+300*ms)
			sent, behind = sent && (since < 0 || since >= span), behind+min(max(since, 0), span)
		}
		return sent, behind, 0
	}
}

// misdated records 30 s of a sender that reports at an interval, if that is not zero. It gives the spans of sound and
// of pictures that have not got the date of their capture.
func misdated(habits [2]habit, reportEvery time.Duration) [2]time.Duration {
	return misdatedWith(1, habits, reportEvery)
}

func misdatedWith(seed uint64, habits [2]habit, reportEvery time.Duration) (wrong [2]time.Duration) {
	steps, rates := [2]time.Duration{20 * ms, 40 * ms}, [2]int64{48, 90}
	random := rand.New(rand.NewPCG(seed, 2))
	var began mono.Time
	tap := newTap(func(at mono.Time, s recording.Sample) {
		if i := s.Source - 1; s.Data != nil && (at.Sub(began)-time.Duration(binary.BigEndian.Uint64(s.Data))).Abs() <= 100*ms {
			wrong[i] -= steps[i]
		}
	})
	began = tap.now
	stamp := func(i int, at time.Duration) uint32 {
		_, behind, _ := habits[i](at)
		return uint32((at - behind).Milliseconds() * rates[i])
	}
	tap.list(feed.Source{ID: 1, Kind: media.Microphone, Voice: feed.Voice{Camera: 2}}, 0)
	tap.list(feed.Source{ID: 2}, 0)
	tap.activeSpeaker(2)
	var next [2]time.Duration
	for at := time.Duration(0); at < 30*time.Second; at += 10 * ms {
		if reportEvery > 0 && at%reportEvery == 0 {
			voice := feed.Voice{Camera: 2, Timed: media.Only(protocol.Low), Timestamp: stamp(0, at), CameraTimestamps: [3]uint32{stamp(1, at)}}
			voice.Stalled = uint32(at.Milliseconds()*rates[0]) - voice.Timestamp
			tap.list(feed.Source{ID: 1, Kind: media.Microphone, Voice: voice}, 0)
		}
		for i, step := range steps {
			for jitter := time.Duration(random.IntN(40)) * ms; ; next[i] += step {
				sent, _, delay := habits[i](next[i])
				if next[i]+delay+jitter > at {
					break
				}
				if !sent {
					continue
				}
				wrong[i] += step
				if data := binary.BigEndian.AppendUint64(nil, uint64(next[i])); i == 0 {
					tap.send(1, media.Header{Codec: media.Opus, Timestamp: stamp(i, next[i])}, media.Sound{Opus: data}.Append(nil))
				} else {
					tap.send(2, media.Header{Key: next[i] == 0, Timestamp: stamp(i, next[i])}, append([]byte{0x10}, data...))
				}
			}
		}
		tap.pass(10 * ms)
	}
	tap.Close()
	return wrong
}

func TestAStallOfASendersTimestampsPutsNothingOutOfStep(t *testing.T) {
	t.Parallel()
	for _, span := range []time.Duration{160 * ms, 400 * ms, 800 * ms, 2 * time.Second, 3600 * ms, 6 * time.Second} {
		once := stalls(span, 1)
		for name, habits := range map[string][2]habit{"the sound": {once, punctual}, "the picture": {punctual, once}, "both": {once, once}} {
			for _, reportEvery := range []time.Duration{0, time.Second, 5 * time.Second} {
				if wrong := misdated(habits, reportEvery); wrong != [2]time.Duration{} {
					t.Errorf("a stall of %s for %v, with a report every %v: %v of sound and pictures are misdated", name, span, reportEvery, wrong)
				}
			}
		}
	}
}

func TestWhatIsSaidBetweenTwoCloseStallsKeepsItsDate(t *testing.T) {
	t.Parallel()
	if wrong := misdated([2]habit{stalls(time.Second, 2), punctual}, time.Second); wrong != [2]time.Duration{} {
		t.Errorf("%v of sound and pictures are misdated", wrong)
	}
}

func TestManyShortStallsPutNothingOutOfStep(t *testing.T) {
	t.Parallel()
	if wrong := misdated([2]habit{stalls(60*ms, 6), punctual}, time.Second); wrong != [2]time.Duration{} {
		t.Errorf("%v of sound and pictures are misdated", wrong)
	}
}

func TestStallsAsShortAsJitterPutNothingOutOfStep(t *testing.T) {
	t.Parallel()
	for _, span := range []time.Duration{20 * ms, 40 * ms} {
		for seed := range uint64(20) {
			for _, habits := range [][2]habit{{stalls(span, 6), punctual}, {stalls(span, 13), stalls(span, 13)}} {
				if wrong := misdatedWith(seed, habits, time.Second); wrong != [2]time.Duration{} {
					t.Errorf("with stalls of %v and seed %d, %v of sound and pictures are misdated", span, seed, wrong)
				}
			}
		}
	}
}

func TestShortStallsMisdateNothingBeyondTheSendersNextReport(t *testing.T) {
	t.Parallel()
	for _, reportEvery := range []time.Duration{time.Second, 5 * time.Second} {
		for seed := range uint64(20) {
			h := stalls(time.Duration(2+seed%2)*20*ms, 13)
			if wrong := misdatedWith(seed, [2]habit{h, h}, reportEvery); max(wrong[0], wrong[1]) > reportEvery {
				t.Errorf("with a report every %v and seed %d, %v of sound and pictures are misdated", reportEvery, seed, wrong)
			}
		}
	}
}

// A sender's date can leap too.
func TestAReportAloneMovesNoSound(t *testing.T) {
	var c clock
	c.rate = 48_000
	for i := range 200 {
		at := followedFrom.Add(time.Duration(i) * 20 * ms)
		if i == 100 {
			c.prove(at, time.Second)
		}
		if c.follow(uint32(960*i), at, false, false); c.dateOf(uint32(960*i)) != at {
			t.Fatalf("packet %d is dated %v late", i, c.dateOf(uint32(960*i)).Sub(at))
		}
	}
}

// Jitter can make either look like the other, so it counts the runs in which anything is misdated.
func TestRepeatedStallsAreToldFromAGrowingQueue(t *testing.T) {
	t.Parallel()
	habits := map[string][]habit{}
	for _, span := range []time.Duration{80 * ms, 120 * ms, 400 * ms, time.Second} {
		habits["stalls"] = append(habits["stalls"], stalls(span, 6), stalls(span, 13))
	}
	for _, percent := range []int{2, 5, 10, 15, 20, 30, 50, 100} {
		habits["queues"] = append(habits["queues"], func(at time.Duration) (bool, time.Duration, time.Duration) {
			since := at - faultAt
			return true, 0, max(0, min(since*time.Duration(percent)/100, time.Second, 10*time.Second-since/2))
		})
	}
	for name, habits := range habits {
		runs, failed := 25*len(habits), 0
		for run := range runs {
			if h := habits[run%len(habits)]; misdatedWith(uint64(run), [2]habit{h, h}, time.Second) != [2]time.Duration{} {
				failed++
			}
		}
		t.Logf("%s: %d of %d runs", name, failed, runs)
		if failed > runs/10 {
			t.Errorf("too many %s are misdated", name)
		}
	}
}

func TestALinesDelayIsNotTakenForAStallOfTimestamps(t *testing.T) {
	t.Parallel()
	delays := map[string]func(since time.Duration) time.Duration{
		"a queue that fills and drains": func(since time.Duration) time.Duration { return min(since/2, time.Second, 3*time.Second-since/2) },
	}
	for _, spare := range []int{100, 50, 20} {
		delays[fmt.Sprint("an outage, after which it gains ", spare, "%")] = func(since time.Duration) time.Duration { return time.Second - since*time.Duration(spare)/100 }
	}
	for name, delay := range delays {
		line := func(at time.Duration) (bool, time.Duration, time.Duration) {
			if at < faultAt {
				return punctual(at)
			}
			return true, 0, max(delay(at-faultAt), 0)
		}
		if wrong := misdated([2]habit{line, line}, time.Second); wrong != [2]time.Duration{} {
			t.Errorf("%s: %v of sound and pictures are misdated", name, wrong)
		}
	}
}

// A delay that leaps and then stands cannot be told from a stall. Its talker pauses for 0.4 s in every 2 s.
func TestNoSpeechIsPiledUpWhenADelayThatPassedForAStallEnds(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{500 * ms, 2 * time.Second} {
		var began, last mono.Time
		var piled, off time.Duration
		tap := newTap(func(at mono.Time, s recording.Sample) {
			if s.Track == recording.Voice && s.Level < media.Silence {
				piled += max(0, 20*ms-at.Sub(last))
				last, off = at, at.Sub(began)-time.Duration(binary.BigEndian.Uint64(s.Data[1:]))
			}
		})
		began = tap.now
		tap.list(feed.Source{ID: 1, Kind: media.Microphone}, 0)
		for at, next := time.Duration(0), time.Duration(0); at < 40*time.Second; at += 10 * ms {
			for ; next <= at && (next < faultAt || next+delay <= at || at > 2*faultAt); next += 20 * ms {
				sound := media.Sound{Level: 30, Opus: binary.BigEndian.AppendUint64([]byte{0xf8}, uint64(next))}
				if next%(2*time.Second) < 400*ms {
					sound.Level = media.Silence
				}
				tap.send(1, media.Header{Codec: media.Opus, Timestamp: uint32(next.Milliseconds() * 48)}, sound.Append(nil))
			}
			tap.pass(10 * ms)
		}
		if tap.Close(); piled > delay/5 || off.Abs() > 420*ms {
			t.Errorf("after a delay of %v, %v of speech overlap, and the last is dated %v late", delay, piled, off)
		}
	}
}
