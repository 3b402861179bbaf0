package event

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAHostIsNotWarnedWhileARecorderTakesItsPlaceBack(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &taping{world: &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}), t}}
		w.StartAll()
		time.Sleep(10 * time.Second)
		w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
		w.start()
		time.Sleep(20 * time.Second)
		recorder := slices.Max(w.onDisk())
		w.Crash(recorder)
		w.told(1)
		w.told(2)
		w.Restart(recorder)
		for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
			if told, _ := w.host.Recording(); told.Copies != nil && *told.Copies != 2 {
				t.Fatalf("%v after the restart, the host is told of %d copies", time.Since(began), *told.Copies)
			}
		}
	})
}
