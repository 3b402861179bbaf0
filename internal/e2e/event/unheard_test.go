package event

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// unheardOf has the windows in which a listing says that a relay may have had more.
func unheardOf(listing recording.Listing, relay string) (windows recording.Windows) {
	for _, stretch := range listing.Unheard {
		if slices.Contains(stretch.Relays, relay) {
			windows = windows.With(recording.WindowsOf([]recording.Gap{stretch.Gap}))
		}
	}
	return windows
}

// speakBeyondAPartition has somebody speak in the west from the 11th second to the 17th.
func (w *taping) speakBeyondAPartition() {
	w.start()
	began := w.contents("east-1").Started
	time.Sleep(time.Until(began.Add(6 * time.Second)))
	w.cut(west...)
	time.Sleep(5 * time.Second)
	bea := w.join("west-1", "bea", token.Speaker)
	time.Sleep(6 * time.Second)
	bea.Close()
}

func TestWhatOnlyLostDisksBeyondACutHadIsNamed(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.speakBeyondAPartition()
		w.wipe(west...)
		w.cut()
		time.Sleep(20 * time.Second)
		w.stop()
		time.Sleep(time.Minute)
		for _, got := range []recording.Listing{w.contents("east-1").Listing, *w.ready[0].Recording} {
			if named := unheardOf(got, "west-1"); (recording.Windows{{3, 9}}).Without(named) != nil || named.Has(15) || unheardOf(got, "east-1") != nil {
				t.Errorf("it is listed as %+v", got)
			}
		}
	})
}

func TestAStopInAPartitionNamesTheFarRelaysUntilTheHeal(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) { w.stopInAPartition() })
}

func hearsOfARelayLater(t *testing.T, s *store) { tape(t, s.kept).stopInAPartition() }

func (w *taping) stopInAPartition() {
	w.speakBeyondAPartition()
	w.stop()
	time.Sleep(20 * time.Second)
	for _, got := range []recording.Listing{w.contents("east-1").Listing, *w.ready[0].Recording} {
		if (recording.Windows{{3, 9}}).Without(unheardOf(got, "west-1")) != nil {
			w.t.Errorf("it is listed as %+v", got)
		}
	}
	w.cut()
	relaytest.Await(w.t, "no relay to be named", func() bool {
		time.Sleep(time.Second)
		return w.list("east-1").Recordings[0].Unheard == nil
	})
	voices := map[uint32]bool{}
	for _, s := range w.samples("east-1") {
		if s.Track == recording.Voice {
			voices[uint32(s.Source)] = true
		}
	}
	if len(voices) != 2 {
		w.t.Errorf("it has %d voices", len(voices))
	}
}

// The recorders have heard of the scene long before the voice's home, and so have its listing as on air from the first.
func TestAVoiceThatComesOnAirAtAHealIsNotNamed(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.api("east-1", "PUT /scene", withAda, http.StatusNoContent)
		w.cut(west...)
		time.Sleep(5 * time.Second)
		bo := w.join("west-1", "bo", token.Speaker)
		w.api("east-1", "PUT /scene", `{"layout": "panel", "people": ["ada", "bo"]}`, http.StatusAccepted)
		w.start()
		time.Sleep(5 * time.Second)
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		time.Sleep(10 * time.Second)
		if from, to := w.spanOf(w.samples("east-1"), recording.Voice, bo.Source(protocol.Microphone)); to-from < 5*time.Second {
			t.Errorf("it has the voice from %v to %v", from, to)
		}
		if got := w.contents("east-1").Listing; got.Unheard != nil {
			t.Errorf("it is listed as %+v", got)
		}
	})
}

func TestTheLastSecondsOfARecorderAreNamedOnlyIfItsDiskIsLost(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"it is lost": true, "it restarts": false} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(t *testing.T, w *taping) {
				w.start()
				time.Sleep(time.Until(w.contents("east-1").Started.Add(21 * time.Second)))
				far := w.onDisk()[2]
				if lost {
					w.wipe(far)
				} else {
					w.Restart(far)
				}
				time.Sleep(20 * time.Second)
				w.stop()
				got := *w.ready[0].Recording
				if named := unheardOf(got, far); got.State != recording.Ready || (named.Has(8) && named.Has(10)) != lost || named.Has(3) || !lost && got.Unheard != nil {
					t.Errorf("the webhook has %+v", got)
				}
			})
		})
	}
}

func TestTheLastSecondsOfARecorderAreNamedThoughTheOthersHaveRestarted(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(time.Until(w.contents("east-1").Started.Add(21 * time.Second)))
		w.locked(func() { w.counts = false })
		far := w.onDisk()[2]
		w.crashAll()
		time.Sleep(20 * time.Second)
		for _, relay := range w.Config.Relays {
			if relay.Name != far {
				w.Restart(relay.Name)
			}
		}
		time.Sleep(10 * time.Second)
		if got := w.contents("east-1").Listing; !unheardOf(got, far).Has(10) {
			t.Errorf("it is listed as %+v", got)
		}
	})
}
