package event

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
)

func TestAVoiceIsWholeThoughItsRegionIsCutOffFromAllRecorders(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) { recordAFarVoiceThroughACut(t, "far-1", "far-2", "far-3", "far-4") })
}

// far-2 has the trunk to the recorders. The speaker and the witness stay in reach of them by another.
func TestAVoiceIsWholeThoughItsWayToAllRecordersChanges(t *testing.T) {
	t.Parallel()
	for try := 0; try < 16 && !t.Failed(); try++ { // about one run in five loses nothing
		t.Run("cut", func(t *testing.T) {
			relaytest.Virtual(t, func(t *testing.T) { recordAFarVoiceThroughACut(t, "far-2") })
		})
	}
}

func recordAFarVoiceThroughACut(t *testing.T, side ...string) {
	regions := []relaytest.Region{{Name: "east", Relays: 2}, {Name: "west", Relays: 1}, {Name: "far", Relays: 4}}
	w := &taping{world: &world{relaytest.Describe(t, config.Limits{}, regions...), t}, counts: true}
	w.startLed()
	t.Cleanup(must(relaytest.Join(relaytest.Context(t), client.Config{
		Relays: []string{w.URL("far-1")}, Token: w.Token("witness", token.Audience),
		OnSound: func(s client.Sound) {
			w.locked(func() { w.played[recording.Voice] = append(w.played[recording.Voice], numberOf(s.Data)) })
		},
	})).Close)
	w.api("east-1", "PUT /recording", "", http.StatusNoContent)
	w.id = w.list("east-1").Recordings[0].ID
	time.Sleep(5 * time.Second)
	ada := w.join("far-1", "ada", token.Speaker)
	time.Sleep(5 * time.Second)
	w.cut(side...)
	time.Sleep(10 * time.Second)
	w.cut()
	ada.Close()
	time.Sleep(5 * time.Second)
	w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
	time.Sleep(20 * time.Second)
	var lost []uint32
	w.locked(func() { lost = w.played[recording.Voice] })
	heard := len(lost)
	for _, s := range w.samples("east-1") {
		if s.Track == recording.Voice {
			lost = slices.DeleteFunc(lost, func(number uint32) bool { return number == numberOf(s.Data) })
		}
	}
	if got := w.list("east-1").Recordings[0]; len(lost) > 0 || heard < 300 || got.State != recording.Ready || len(w.onDisk()) != 2 {
		t.Errorf("of %d sounds that were heard it lacks %v, and is %+v on %v", heard, lost, got, w.onDisk())
	}
}

func TestARecordingHasNoSoundFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &taping{world: &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}), t}}
		w.join("east-1", "ada", token.Speaker)
		time.Sleep(4 * time.Second)
		w.api("east-2", "PUT /recording", "", http.StatusNoContent)
		w.id = w.list("east-1").Recordings[0].ID
		time.Sleep(10 * time.Second)
		voice := slices.DeleteFunc(w.samples("east-1"), func(s recording.Sample) bool { return s.Track != recording.Voice })
		if first := numberOf(voice[0].Data); first < 100 || first > 110 {
			t.Errorf("its first sound is number %d, and 100 came before the start", first)
		}
	})
}
