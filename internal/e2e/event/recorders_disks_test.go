package event

import (
	"net/http"
	"os"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// inPair records for 11 s in a cluster of two, where the first relay serves the speaker.
func inPair(t *testing.T, test func(*testing.T, *taping)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &taping{world: &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}), t}}
		w.join("east-1", "ada", token.Speaker)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		live := w.list("east-1").Recordings[0]
		w.id = live.ID
		time.Sleep(time.Until(live.Started.Add(11 * time.Second)))
		test(t, w)
	})
}

func (w *taping) stateAfterTheStop(relay string) string {
	time.Sleep(10 * time.Second)
	w.api(relay, "DELETE /recording", "", http.StatusNoContent)
	time.Sleep(15 * time.Second)
	return string(w.contents(relay).State)
}

func TestReplacingEachDiskOnceNothingIsAtRiskLosesNoneOfALiveRecording(t *testing.T) {
	inPair(t, func(t *testing.T, w *taping) {
		for _, relay := range []string{"east-2", "east-1"} {
			w.Crash(relay)
			w.ok(os.RemoveAll(must(w.Config.Relay(relay)).DataDir))
			time.Sleep(3 * time.Second)
			w.Restart(relay)
			relaytest.Await(t, "nothing to be at risk", func() bool {
				return w.Relays[relay].Ready() && w.Relays["east-1"].Recordings().Custody().Thin+w.Relays["east-2"].Recordings().Custody().Thin == ""
			})
		}
		if state := w.stateAfterTheStop("east-2"); state != "ready" {
			t.Errorf("it is %s", state)
		}
	})
}

func TestTheLossOfPartOfAWindowIsNamed(t *testing.T) {
	inPair(t, func(t *testing.T, w *taping) {
		time.Sleep(time.Second)
		w.wipe("east-2")
		relaytest.Await(t, "the last whole window", func() bool {
			_, err := os.Stat(w.pieceOn("east-2", 5))
			return err == nil
		})
		time.Sleep(100 * time.Millisecond)
		w.wipe("east-1")
		if state := w.stateAfterTheStop("east-2"); state != "incomplete" {
			t.Errorf("it is %s", state)
		}
	})
}

func TestARecordingIsReadyThoughItsHoldersHaveSwappedVolumes(t *testing.T) {
	inPair(t, func(t *testing.T, w *taping) {
		w.crashAll()
		a, b := must(w.Config.Relay("east-1")).DataDir, must(w.Config.Relay("east-2")).DataDir
		for _, move := range [][2]string{{a, a + ".old"}, {b, a}, {a + ".old", b}} {
			w.ok(os.Rename(move[0], move[1]))
		}
		w.StartAll()
		if state := w.stateAfterTheStop("east-2"); state != "ready" {
			t.Errorf("it is %s", state)
		}
	})
}

func TestARecordingIsWholeThoughAllItsRecordersDisksFillAtOnce(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		w.start()
		time.Sleep(10 * time.Second)
		for _, relay := range w.onDisk() {
			w.fill(relay)
		}
		time.Sleep(15 * time.Second)
		w.stop()
		time.Sleep(20 * time.Second)
		w.isReady()
	})
}

func TestAReaderFindsTheRecordersThatHaveReplacedThoseItKnew(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(10 * time.Second)
		reader := w.other(w.onDisk()...)
		for _, relay := range w.contents(reader).Holders[:2] {
			w.Crash(relay)
		}
		time.Sleep(5 * time.Second)
		if holders := w.contents(reader).Holders; len(holders) < 2 || len(holders) != len(w.list(reader).Recordings[0].Holders) {
			t.Errorf("it names %v, where the list has %+v", holders, w.list(reader))
		}
	})
}
