package session

import (
	"errors"
	"os"
	"testing"
)

func TestWhenTwoOfThreeDisksAreLostOnlyHeldSessionsGoOn(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			r := newRig(t, 1, 3)
			stores := r.openAll()
			moved := make(chan struct{}, 1)
			held, away := stores[2].Create(meeting, Events{Moved: func() { moved <- struct{}{} }}), stores[2].Create(meeting, Events{})
			must(t, errors.Join(write(held, stateWith(1, 1)), write(away, stateWith(1, 1))))
			var backups [2][]byte
			for relay := range backups {
				backups[relay], _ = os.ReadFile(r.logPath(relay)) // a slow relay may have none yet
			}
			must(t, errors.Join(write(held, stateWith(2, 1)), write(away, stateWith(2, 1))))
			away.Detach()
			before := held.Token()

			for relay, backup := range backups {
				must(t, stores[relay].Close())
				must(t, os.WriteFile(r.logPath(relay)+".copy", backup, 0o600))
				must(t, os.Rename(r.logPath(relay)+".copy", r.logPath(relay)))
				if disk == "empty" {
					must(t, os.Remove(r.logPath(relay)))
				}
			}
			stores[0], stores[1] = r.open(0), r.open(1)
			if _, got, err := resume(stores[2], away.Token(), Events{}); !errors.Is(err, ErrLost) {
				t.Errorf("a session that nobody held resumed with view %d: %v", got.View.Version, err)
			}
			if <-moved; held.Token() == before {
				t.Error("the held session has no new token")
			}
			must(t, stores[2].Close())
			if _, got, err := resume(stores[0], held.Token(), Events{}); err != nil || got.View.Version != 2 {
				t.Errorf("the held session resumed with view %d: %v", got.View.Version, err)
			}
		})
	}
}
