package capture

import (
	"fmt"
	"slices"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestASpeakerWithNoCameraIsNamedInPlaceOfASilentOne(t *testing.T) {
	var shown []string
	tap := newTap(func(_ mono.Time, s recording.Sample) {
		if s.Track.OnStage() {
			shown = append(shown, fmt.Sprint(s.Source, s.Name()))
		}
	})
	speak := func(id protocol.SourceID, who string, loudness uint8) {
		tap.list(feed.Source{ID: id, Kind: media.Microphone, Participant: who, Name: "Dr " + who, Voice: feed.Voice{Loudness: loudness}}, 0)
	}
	expect := func(ticks int, want ...string) {
		t.Helper()
		shown = nil
		for i := range ticks {
			tap.send(1, media.Header{Key: i%5 == 0, Timestamp: uint32(tap.now / mono.Time(ms) * 90)}, []byte{0x10, 0})
			tap.pass(Tick)
		}
		if got := slices.Compact(shown); !slices.Equal(got, want) {
			t.Fatalf("the stage has %q, want %q", got, want)
		}
	}
	tap.list(feed.Source{ID: 1, Participant: "ada"}, 0)
	tap.activeSpeaker(1)
	speak(2, "ada", 30)
	speak(3, "bea", 40)
	expect(20, "1") // both speak
	speak(2, "ada", 0)
	expect(3, "1") // so far it is a cough
	expect(20, "1", "3Dr bea")
	speak(3, "bea", 0)
	expect(20)
	speak(2, "ada", 30)
	expect(6, "1")
	tap.events = append(tap.events, feed.ActiveSpeakerChanged{Meeting: meeting, Source: 1, Pinned: true})
	speak(2, "ada", 0)
	speak(3, "bea", 40)
	expect(20, "1")
}

func TestNoPictureIsFromBeforeTheStart(t *testing.T) {
	for name, kind := range map[string]media.Kind{"camera": media.Camera, "screen": media.Screen} {
		var first []byte
		tap := newTap(func(_ mono.Time, s recording.Sample) {
			if first == nil && s.Track.OnStage() {
				first = s.Data
			}
		})
		tap.Start = tap.now
		tap.list(feed.Source{ID: 1, Kind: kind}, 0)
		for i := range uint32(30) { // the first ten are a replay
			asked := slices.ContainsFunc(tap.requests, func(r feed.Request) bool {
				want, is := r.(feed.WantKeyframe)
				return is && want.After > 0
			})
			tap.requests = nil
			tap.send(1, media.Header{Key: i == 0 || asked, Timestamp: i * 9000}, []byte{0x10, byte(i)})
			if i >= 9 {
				tap.pass(Tick)
			}
		}
		if len(first) != 1 || first[0] < 10 || first[0] > 12 {
			t.Errorf("%s: the first picture is number %v", name, first)
		}
	}
}
