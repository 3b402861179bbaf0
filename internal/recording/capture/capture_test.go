package capture

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	meeting = "m"
	ms      = time.Millisecond
)

// tap stands in for the cascade.
type tap struct {
	*Capture
	now      mono.Time
	events   []feed.Event
	requests []feed.Request
	delays   map[protocol.SourceID]time.Duration
	recent   map[[2]int][]*media.Frame
}

func newTap(emit func(mono.Time, recording.Sample)) *tap {
	t := &tap{now: mono.Time(time.Hour), recent: map[[2]int][]*media.Frame{}}
	t.Capture = New(t.now, meeting, func(r ...feed.Request) { t.requests = append(t.requests, r...) }, emit)
	return t
}

func (t *tap) pass(span time.Duration) {
	t.now = t.now.Add(span)
	if t.now%mono.Time(Tick) == 0 {
		t.Advance(t.now, t.events, t.delays)
		t.events = nil
	}
}

func (t *tap) list(src feed.Source, withheld media.LayerSet) {
	src.Meeting = meeting
	t.events = append(t.events, feed.SourceChanged{Source: src, Withheld: withheld})
}

func (t *tap) activeSpeaker(id protocol.SourceID) {
	t.events = append(t.events, feed.ActiveSpeakerChanged{Meeting: meeting, Source: id})
}

func (t *tap) send(id protocol.SourceID, header media.Header, payloads ...[]byte) {
	key, frame := [2]int{int(id), int(header.Layer)}, &media.Frame{Ready: t.now}
	recent := t.recent[key]
	header.Seq = media.FirstCycle
	if len(recent) > 0 {
		frame.Previous, header.Seq = recent[len(recent)-1].LastSeq(), recent[len(recent)-1].LastSeq()
	}
	for _, payload := range payloads {
		header.Seq++
		frame.Packets = append(frame.Packets, &media.Packet{Header: header, Payload: payload})
	}
	recent = append(recent[max(0, len(recent)-40):], frame)
	t.recent[key] = recent
	if header.Codec == media.Opus {
		recent = recent[len(recent)-1:]
	}
	t.events = append(t.events, &feed.Frames{Source: media.KeyOf(meeting, id), Layer: header.Layer, Recent: recent})
}

func TestSoundStaysWithThePictureFor90Minutes(t *testing.T) {
	for name, test := range map[string]struct {
		soundDrift, pictureDrift float64
		pictureDelay             time.Duration
		pauses, reports          bool
	}{
		"a fast microphone":               {soundDrift: 200e-6, pictureDrift: -100e-6, pictureDelay: 200 * ms, reports: true},
		"a slow microphone that pauses":   {soundDrift: -200e-6, pictureDrift: 100e-6, pictureDelay: 200 * ms, pauses: true, reports: true},
		"an encoder that sends no report": {soundDrift: -150e-6, pictureDrift: 50e-6},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var worst time.Duration
		pictures, dates := 0, map[string]mono.Time{} // by the time of capture
		tap := newTap(func(at mono.Time, s recording.Sample) {
			if other, both := dates[string(s.Data)]; both {
				worst, pictures = max(worst, at.Sub(other).Abs()), pictures+1
			}
			dates[string(s.Data)] = at
		})
		stamp := func(at time.Duration, rate, drift float64) uint32 {
			return uint32(4e9 + uint64(at.Seconds()*rate*(1+drift)))
		}
		tap.list(feed.Source{ID: 1, Kind: media.Camera}, 0)
		tap.activeSpeaker(1)
		var sound, picture time.Duration // when the next were captured
		for at := time.Duration(0); at < 90*time.Minute; at += 10 * ms {
			if at%(30*time.Second) == 0 { // as the home restates a tie that has drifted by 10 ms
				voice := feed.Voice{Camera: 1, Timestamp: stamp(at, 48000, test.soundDrift), CameraTimestamps: [3]uint32{stamp(at, 90000, test.pictureDrift)}}
				if test.reports {
					voice.Timed = media.Only(protocol.Low)
				}
				tap.list(feed.Source{ID: 2, Kind: media.Microphone, Voice: voice}, 0)
			}
			for delay := time.Duration(20+random.IntN(60)) * ms; sound+delay <= at; sound += 20 * ms {
				if phase := sound % (20 * time.Second); !test.pauses || phase < 12*time.Second {
					payload := media.Sound{Opens: test.pauses && phase == 0, Opus: binary.BigEndian.AppendUint64(nil, uint64(sound))}.Append(nil)
					tap.send(2, media.Header{Codec: media.Opus, Timestamp: stamp(sound, 48000, test.soundDrift)}, payload)
				}
			}
			for delay := test.pictureDelay + time.Duration(20+random.IntN(150))*ms; picture+delay <= at; picture += 40 * ms {
				tap.send(1, media.Header{Key: picture == 0, Timestamp: stamp(picture, 90000, test.pictureDrift)}, binary.BigEndian.AppendUint64([]byte{0x10}, uint64(picture)))
			}
			tap.pass(10 * ms)
		}
		t.Logf("%s: at most %v apart in %d pictures", name, worst, pictures)
		if worst > 80*ms || pictures < 75_000 {
			t.Errorf("%s: that is too far, or too few", name)
		}
	}
}

func TestTheStageFollowsTheFloorAScreenAndTheLayersThatCome(t *testing.T) {
	var shown [][2]int
	var last recording.Sample
	var lastAt mono.Time
	tap := newTap(func(at mono.Time, s recording.Sample) {
		if !s.Track.OnStage() {
			return
		}
		if !s.Key && (s.Stream != last.Stream || s.Previous != last.Seq) || lastAt != 0 && (at <= lastAt || at.Sub(lastAt) > 100*ms) {
			t.Errorf("%+v comes %v after %+v", s, at.Sub(lastAt), last)
		}
		shown, last, lastAt = append(shown, [2]int{int(s.Source), int(s.Layer)}), s, at
	})
	// play sends two seconds of some streams. The high layer begins late.
	play := func(streams ...[2]int) {
		for i := range 40 {
			for _, s := range streams {
				if first := s[1]; i >= first {
					tap.send(protocol.SourceID(s[0]), media.Header{Layer: protocol.Layer(s[1]), Key: i == first, Timestamp: uint32(tap.now / mono.Time(ms) * 90)}, []byte{0x10, 1})
				}
			}
			tap.pass(50 * ms)
		}
	}
	camera := func(id protocol.SourceID) feed.Source { return feed.Source{ID: id, Rates: [3]units.Rate{1, 1, 1}} }
	tap.list(camera(1), 0)
	tap.list(camera(2), 0)
	play([2]int{1, 0}, [2]int{1, 2}, [2]int{2, 0}) // nobody has the floor
	tap.activeSpeaker(2)
	play([2]int{2, 0}, [2]int{2, 2})
	tap.list(camera(2), media.Only(protocol.High))
	play([2]int{2, 0}, [2]int{2, 1})
	tap.list(feed.Source{ID: 3, Kind: media.Screen}, 0)
	play([2]int{2, 1}, [2]int{3, 0})
	tap.events = append(tap.events, feed.SourceGone{Meeting: meeting, ID: 3})
	play([2]int{2, 0})
	if got, want := slices.Compact(shown), [][2]int{{1, 2}, {2, 0}, {2, 2}, {2, 1}, {3, 0}, {2, 0}}; !slices.Equal(got, want) {
		t.Errorf("the stage had the sources and layers %v, want %v", got, want)
	}
}

func TestH264IsKeptInAnnexB(t *testing.T) {
	var got []byte
	tap := newTap(func(_ mono.Time, s recording.Sample) { got = s.Data })
	tap.list(feed.Source{ID: 1, Kind: media.Screen}, 0)
	tap.send(1, media.Header{Codec: media.H264, Key: true},
		[]byte{0x78, 0, 2, 0x67, 1, 0, 2, 0x68, 2}, []byte{0x7c, 0x85, 3}, codec.Notes{Orientation: 1}.Attach(media.H264, []byte{0x7c, 0x45, 4}))
	for range 5 {
		tap.pass(Tick)
	}
	if want := []byte{0, 0, 0, 1, 0x67, 1, 0, 0, 0, 1, 0x68, 2, 0, 0, 0, 1, 0x65, 3, 4}; !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

// Another copy has the last speaker until then, and the stage goes to the later keyframe.
func TestARecorderThatStartsDatesNoPictureBeforeItsSourceHadTheFloor(t *testing.T) {
	first := mono.Never
	tap := newTap(func(at mono.Time, _ recording.Sample) { first = min(first, at) })
	tap.list(feed.Source{ID: 1}, 0)
	since := tap.now.Add(-200 * ms)
	tap.events = append(tap.events, feed.ActiveSpeakerChanged{Meeting: meeting, Source: 1, Since: since})
	for i := range uint32(20) { // a second of the cache
		tap.send(1, media.Header{Key: i == 0, Timestamp: i * 4500}, []byte{0x10, 1})
	}
	for range 5 {
		tap.pass(Tick)
	}
	tap.Close()
	if first != since {
		t.Errorf("its first picture is %v from the claim", first.Sub(since))
	}
}
