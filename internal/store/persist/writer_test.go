package persist

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/store/quorum"
)

func TestAHungDiskIsReportedAndSoIsItsRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged strings.Builder
		log := &scriptedLog{outcomes: make(chan error)}
		w := StartWriter(log, slog.New(slog.NewTextHandler(&logged, nil)), "sessions", func(error) {})
		w.Save(quorum.Commit{})
		time.Sleep(time.Minute)
		synctest.Wait()
		if strings.Count(logged.String(), "sessions cannot be saved") != 1 {
			t.Errorf("while it hangs: %q", &logged)
		}
		log.outcomes <- nil
		if err := w.Close(); err != nil || !strings.Contains(logged.String(), "sessions are being saved") {
			t.Errorf("afterwards: %q, %v", &logged, err)
		}
	})
}
