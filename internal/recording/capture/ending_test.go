package capture

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func (t *tap) wait(span time.Duration) {
	for range span / Tick {
		t.pass(Tick)
	}
}

// show has a source send one picture, and rest for five seconds.
func (t *tap) show(id protocol.SourceID, kind media.Kind) {
	t.list(feed.Source{ID: id, Kind: kind, Since: uint64(id)}, 0)
	t.send(id, media.Header{Key: true, Timestamp: uint32(t.now / mono.Time(ms) * 90)}, []byte{0x10, 1})
	t.wait(5 * time.Second)
}

func (t *tap) end(id protocol.SourceID) {
	t.events = append(t.events, feed.SourceGone{Meeting: meeting, ID: id})
	t.wait(5 * time.Second)
}

func TestAPictureLeavesTheStageWithItsSource(t *testing.T) {
	for name, test := range map[string]struct {
		play func(*tap)
		want string // source@second
	}{
		"a screen":                    {func(t *tap) { t.show(1, media.Screen); t.end(1) }, " 1@0 blank@5"},
		"a camera, twice":             {func(t *tap) { t.show(1, media.Camera); t.end(1); t.show(1, media.Camera); t.end(1) }, " 1@0 blank@5 1@10 blank@15"},
		"a camera that sends nothing": {func(t *tap) { t.list(feed.Source{ID: 2}, 0); t.show(1, media.Screen); t.end(1) }, " 1@0 blank@5"},
		"a recorder that was stopped": {func(t *tap) { t.show(1, media.Screen); t.pass(time.Minute); t.end(1) }, " 1@0"},
		"an earlier screen returns": {func(t *tap) {
			t.show(1, media.Screen)
			t.show(2, media.Screen)
			t.send(1, media.Header{Key: true, Timestamp: uint32(t.now / mono.Time(ms) * 90)}, []byte{0x10, 1})
			t.wait(5 * time.Second)
			t.end(2)
		}, " 1@0 2@5 1@15"},
	} {
		got := ""
		test.play(newTap(func(at mono.Time, s recording.Sample) {
			what := fmt.Sprint(s.Source)
			if s.Blank() {
				what = "blank"
			}
			got += fmt.Sprintf(" %s@%.0f", what, at.Sub(mono.Time(time.Hour)).Seconds())
		}))
		if got != test.want {
			t.Errorf("%s: the stage is%s, want%s", name, got, test.want)
		}
	}
}

// A copy takes no sample twice, so the old keyframe would not end the blank.
func TestAScreenThatIsListedAgainIsAskedForANewKeyframe(t *testing.T) {
	tap := newTap(func(mono.Time, recording.Sample) {})
	tap.show(1, media.Screen)
	tap.end(1)
	tap.list(feed.Source{ID: 1, Kind: media.Screen}, 0)
	tap.requests, tap.events = nil, append(tap.events, &feed.Frames{Source: media.KeyOf(meeting, 1), Recent: tap.recent[[2]int{1, 0}]})
	tap.wait(time.Second)
	if !slices.ContainsFunc(tap.requests, func(r feed.Request) bool { _, is := r.(feed.WantKeyframe); return is }) {
		t.Errorf("it asked only for %+v", tap.requests)
	}
}

func TestASpeakerWithNoCameraHasAChapter(t *testing.T) {
	got := ""
	tap := newTap(func(at mono.Time, s recording.Sample) {
		if s.Track == recording.Chapter {
			got += fmt.Sprintf(" %s@%.0f", s.Text, at.Sub(mono.Time(time.Hour)).Seconds())
		}
	})
	speak := func(seconds int, speakers ...string) {
		for i, name := range []string{"Sam", "Nora", "a clip"} {
			voice := feed.Voice{Screen: name == "a clip"}
			if slices.Contains(speakers, name) {
				voice.Loudness = 80
			}
			tap.list(feed.Source{ID: protocol.SourceID(10 + i), Kind: media.Microphone, Participant: name, Voice: voice}, 0)
		}
		tap.wait(time.Duration(seconds) * time.Second)
	}
	tap.list(feed.Source{ID: 1, Participant: "Sam"}, 0)
	tap.activeSpeaker(1)
	speak(4, "Sam")
	speak(1, "Nora")
	speak(5, "Sam", "Nora")
	speak(6, "Nora")
	speak(4, "a clip")
	speak(4, "Sam")
	if want := " Sam@0 Nora@10 Sam@20"; got != want {
		t.Errorf("the chapters are%s, want%s", got, want)
	}
}
