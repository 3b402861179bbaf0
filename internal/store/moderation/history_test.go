package moderation

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// skip lets time pass with no events in it.
func (w *world) skip(span time.Duration) {
	w.now = w.now.Add(span)
	for w.agenda.Next() < w.now {
		w.agenda.Take()()
	}
	w.run(time.Minute)
}

func TestHistoryLapsesOnlyOnceNoRecordingCanNeedIt(t *testing.T) {
	t.Parallel()
	const week = 7 * 24 * time.Hour
	w := newWorld(t, 1, 3).begin()
	r, recordings := w.relays[0], map[string]recording.Info{}
	expect := func(want ...string) {
		t.Helper()
		w.skip(ledger.Retention + week)
		for _, relay := range w.relays {
			got := slices.DeleteFunc([]string{"kept", "deleted", "expired", "renoted", "last"}, func(name string) bool {
				return len(relay.store.History("m", relay.store.MattersOf("m", name, false, []media.Kind{media.Microphone}))) == 0
			})
			if !slices.Equal(got, want) {
				t.Errorf("%s has the history of %v, want %v", relay.Name, got, want)
			}
		}
	}
	for _, name := range []string{"kept", "", "deleted", "", "expired", "", "renoted", "", "last"} {
		r.must(on(protocol.StartRecording, ""))
		info := r.store.Recording("m").Info
		r.store.NoteRecording(info)
		if name != "" {
			r.must(on(protocol.Mute, name))
			r.must(on(protocol.Unmute, name))
			recordings[name] = info
		} else { // it ends the span of the one before
			r.must(on(DeleteRecording, info.ID))
		}
		r.must(on(protocol.StopRecording, ""))
		w.skip(week)
	}
	r.store.NoteExpiry("m", recordings["expired"].ID)
	r.store.NoteExpiry("m", recordings["renoted"].ID)
	r.must(on(DeleteRecording, recordings["deleted"].ID))
	expect("kept", "expired", "renoted", "last")
	r.store.NoteRecording(recordings["renoted"])
	r.must(on(DeleteRecording, recordings["last"].ID))
	expect("kept", "renoted")
}
