package event

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// framings are each as "ada@0,25 bo@50,25", with the stage's name in brackets.
func (w *taping) framings(relay string) (told []string, from []time.Duration) {
	for _, scene := range w.contents(relay).Scenes {
		var shots []string
		for _, shot := range scene.Shots {
			if shot.Main() {
				shots = append(shots, "["+shot.Name+"]")
			} else {
				shots = append(shots, fmt.Sprintf("%s@%d,%d", shot.Name, shot.X, shot.Y))
			}
		}
		told, from = append(told, strings.Join(shots, " ")), append(from, time.Duration(scene.At*float64(time.Second)))
	}
	return told, from
}

// spanOf is from the first of a source's samples on a track to the last. They must follow each other, with no freeze.
func (w *taping) spanOf(samples []recording.Sample, track recording.Track, source protocol.SourceID) (from, to time.Duration) {
	w.t.Helper()
	own := slices.DeleteFunc(slices.Clone(samples), func(s recording.Sample) bool { return s.Track != track || s.Source != source || s.Blank() })
	for i := 1; i < len(own); i++ {
		if numberOf(own[i].Data) != numberOf(own[i-1].Data)+1 || own[i].At-own[i-1].At > 200*time.Millisecond {
			w.t.Fatalf("track %d has sample %d at %v, and then %d at %v", track, numberOf(own[i-1].Data), own[i-1].At, numberOf(own[i].Data), own[i].At)
		}
	}
	if len(own) == 0 {
		return 0, 0
	}
	return own[0].At, own[len(own)-1].At
}

func TestARecordingHasEveryPictureOfEachSceneAndNothingOffAir(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.ok(w.host.SetScene(t.Context(), protocol.Scene{Layout: protocol.SpeakerLayout, People: []string{"ada"}}))
		bo, feed, crew := w.join("west-2", "bo", token.Speaker), w.join("east-2", "feed", token.Speaker), w.join("east-2", "crew", token.Speaker)
		w.start()
		began, changed := w.contents("east-1").Started, []time.Duration{}
		change := func(scene protocol.Scene) {
			time.Sleep(12 * time.Second)
			changed = append(changed, time.Since(began))
			w.ok(w.host.SetScene(t.Context(), scene))
		}
		change(panelOf("bo", "ada"))
		time.Sleep(3 * time.Second)
		holders := w.contents("east-1").Holders
		lost := holders[slices.IndexFunc(holders, func(name string) bool { return name != "east-2" && name != "west-2" })]
		w.Crash(lost)
		change(protocol.Scene{Layout: protocol.ClipLayout, From: "feed", People: []string{"bo"}})
		w.Restart(lost)
		time.Sleep(5 * time.Second)
		end := time.Since(began)
		w.stop()

		told, from := w.framings("east-2")
		if want := []string{"[ada]", "bo@0,25 ada@50,25", "[] bo@80,40"}; !slices.Equal(told, want) {
			t.Fatalf("the scenes are %q from %v, want %q", told, from, want)
		}
		samples, camera := w.samples("east-2"), func(p *person) protocol.SourceID { return p.Source(protocol.Camera) }
		// A panel hides the stage, which its recorders have left a moment apart.
		samples = slices.DeleteFunc(samples, func(s recording.Sample) bool {
			return s.Track == recording.Camera && s.Source == camera(w.ada) && s.At >= from[1] && s.At < from[1]+time.Second
		})
		for name, want := range map[string]struct {
			track    recording.Track
			source   protocol.SourceID
			from, to time.Duration
		}{
			"Ada on the stage": {recording.Camera, camera(w.ada), 0, changed[0]}, "Ada's face": {recording.Face, camera(w.ada), changed[0], changed[1]},
			"Bo's face": {recording.Face, camera(bo), changed[0], end}, "the clip": {recording.Camera, camera(feed), changed[1], end},
			"Ada's voice": {recording.Voice, w.ada.Source(protocol.Microphone), 0, changed[1]}, "Bo's voice": {recording.Voice, bo.Source(protocol.Microphone), changed[0], end},
		} {
			if from, to := w.spanOf(samples, want.track, want.source); from < want.from-200*time.Millisecond || from > want.from+1500*time.Millisecond || (to-want.to).Abs() > time.Second {
				t.Errorf("it has %s from %v to %v, want from %v to %v", name, from, to, want.from, want.to)
			}
		}
		voices := map[uint32]time.Duration{}
		for _, s := range samples {
			if s.Source == camera(crew) || s.Source == crew.Source(protocol.Microphone) {
				t.Fatalf("at %v it has the crew", s.At)
			} else if s.Source == bo.Source(protocol.Microphone) && s.Track == recording.Voice {
				voices[numberOf(s.Data)] = s.At
			}
		}
		for _, s := range samples {
			if s.Track == recording.Face && s.Source == camera(bo) {
				if said, has := voices[numberOf(s.Data)]; has && (s.At-said).Abs() > 80*time.Millisecond {
					t.Fatalf("Bo's picture is at %v, and its sound at %v", s.At, said)
				}
			}
		}
	})
}

func TestAnEndingBringsBackNoSceneThatADeadRecorderLastNoted(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		bo := w.join("west-2", "bo", token.Speaker)
		w.ok(w.host.SetScene(t.Context(), panelOf("bo", "ada")))
		w.start()
		time.Sleep(5 * time.Second)
		holders := w.contents("east-1").Holders
		w.Crash(holders[slices.IndexFunc(holders, func(name string) bool { return name != "east-2" && name != "west-2" })])
		time.Sleep(5 * time.Second)
		w.ok(w.host.SetScene(t.Context(), protocol.Scene{Layout: protocol.SpeakerLayout, People: []string{"ada"}}))
		offAir := time.Since(w.contents("east-2").Started)
		time.Sleep(5 * time.Second)
		w.ok(w.host.EndMeeting(t.Context()))
		time.Sleep(10 * time.Second)
		if told, from := w.framings("east-2"); told[0] != "bo@0,25 ada@50,25" || strings.Contains(strings.Join(told[1:], " "), "bo") {
			t.Errorf("the scenes are %q from %v", told, from)
		}
		for _, s := range w.samples("east-2") {
			if s.At > offAir+time.Second && (s.Source == bo.Source(protocol.Camera) || s.Source == bo.Source(protocol.Microphone)) {
				t.Fatalf("bo is played at %v, off air", s.At)
			}
		}
	})
}

func TestWithNoSceneARecordingHasThePresenterBesideTheirSlides(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(3 * time.Second)
		var key bool
		slides := must(relaytest.Join(relaytest.Context(t), client.Config{
			Relays: []string{w.URL("west-1")}, Token: w.Token("ada", token.Speaker), Tracks: []client.Track{{Kind: protocol.Screen, Layers: 1}},
			OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { w.locked(func() { key = true }) },
		}))
		defer slides.Close()
		for i := range 50 {
			data := []byte{1, 0, 0, 0}
			w.locked(func() {
				if key || i == 0 {
					data[0], key = 0, false
				}
			})
			w.ok(slides.WriteFrame(protocol.Screen, protocol.Low, time.Duration(i)*200*time.Millisecond, data))
			time.Sleep(200 * time.Millisecond)
		}
		w.ok(slides.Leave(t.Context()))
		time.Sleep(3 * time.Second)
		w.stop()
		told, at := w.framings("west-3")
		if !slices.Equal(told, []string{"[] ada@80,40", ""}) {
			t.Fatalf("the scenes are %q from %v", told, at)
		}
		if from, to := w.spanOf(w.samples("west-3"), recording.Face, w.ada.Source(protocol.Camera)); (from-at[0]).Abs() > 1500*time.Millisecond || (to-at[1]).Abs() > 500*time.Millisecond {
			t.Errorf("the slides last from %v to %v, and the face from %v to %v", at[0], at[1], from, to)
		}
	})
}

func TestWhatARecorderTookOfTheCrewBeyondAPartitionIsNotPlayedAndLeavesTheDisks(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		crew := w.join("west-2", "crew", token.Speaker)
		w.ok(w.host.SetScene(t.Context(), panelOf("ada", "crew")))
		w.start()
		time.Sleep(5 * time.Second)
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.api("east-1", "PUT /scene", `{"layout": "panel", "people": ["ada"]}`, http.StatusAccepted)
		offAir := time.Since(w.contents("east-1").Started)
		time.Sleep(15 * time.Second)
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		var last time.Duration
		for _, s := range w.samples("west-1") {
			if s.Source == crew.Source(protocol.Camera) || s.Source == crew.Source(protocol.Microphone) {
				last = s.At
			}
		}
		if told, from := w.framings("west-1"); (last-offAir).Abs() > 1500*time.Millisecond || told[len(told)-1] != "[ada]" || from[len(from)-1] > offAir+1500*time.Millisecond {
			t.Errorf("the crew went off air at %v, and is played until %v. The scenes are %q from %v", offAir, last, told, from)
		}
		time.Sleep(time.Minute)
		var stored time.Duration
		for _, relay := range w.onDisk() {
			for window := range recording.WindowOf(offAir + 25*time.Second) {
				for _, s := range must(recording.Parse(must(os.ReadFile(w.pieceOn(relay, window))))) {
					if s.Data != nil && !s.Blank() && (s.Source == crew.Source(protocol.Camera) || s.Source == crew.Source(protocol.Microphone)) {
						stored = max(stored, recording.StartOf(window)+s.At)
					}
				}
			}
		}
		if (stored - offAir).Abs() > 1500*time.Millisecond {
			t.Errorf("the crew went off air at %v, and is on disk until %v", offAir, stored)
		}
	})
}
