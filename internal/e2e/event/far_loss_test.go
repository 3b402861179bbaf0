package event

import (
	"os"
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
)

func TestWhatLostRecordersBeyondACutHadIsNamedIfAnotherRelayThereSurvives(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"their disks are lost": true, "they only restart": false} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(t *testing.T, w *taping) {
				w.start()
				time.Sleep(5 * time.Second)
				w.cut(west...)
				time.Sleep(5 * time.Second)
				bea := w.join("west-1", "bea", token.Speaker)
				time.Sleep(20 * time.Second)
				bea.Close()
				recorders := slices.DeleteFunc(w.onDisk(), func(relay string) bool { return !slices.Contains(west, relay) })
				w.cut(recorders...) // so that they fail together
				for _, relay := range recorders {
					w.Crash(relay)
					if lost {
						w.ok(os.RemoveAll(must(w.Config.Relay(relay)).DataDir))
					}
				}
				w.cut()
				for _, relay := range recorders {
					w.Restart(relay)
				}
				time.Sleep(30 * time.Second)
				w.stop()
				got := w.contents("east-1").Listing
				missing := recording.WindowsOf(got.Missing)
				named := recording.Windows{{6, 15}}.Without(missing) == nil && !missing.Has(1) && !missing.Has(25)
				if named != lost || (got.State == recording.Ready) == lost {
					t.Errorf("it is listed as %+v", got)
				}
			})
		})
	}
}
