package persist

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// scriptedLog answers each Save with the next of its outcomes.
type scriptedLog struct {
	outcomes chan error
	closes   int
}

func (l *scriptedLog) Save([]byte, bool) error { return <-l.outcomes }
func (l *scriptedLog) Close() error            { l.closes++; return nil }

func TestAFailingDiskIsReportedOnceAndSoIsItsRecovery(t *testing.T) {
	full := errors.New("disk full")
	log, due, saved := &scriptedLog{outcomes: make(chan error)}, make(chan struct{}, 1), make(chan error)
	var logged strings.Builder
	var k *Runner
	k = New(Config{
		Log: log, Logger: slog.New(slog.NewTextHandler(&logged, nil)), Contents: "sessions",
		Saved: func(err error) { saved <- err },
		Turn: func() mono.Time {
			select {
			case <-due:
				k.Save(quorum.Commit{})
			default:
			}
			return mono.Never
		},
	})
	k.Start()
	for _, outcome := range []error{nil, full, full, nil, nil} {
		due <- struct{}{}
		k.Wake()
		log.outcomes <- outcome
		if got := <-saved; !errors.Is(got, outcome) {
			t.Errorf("Saved got %v, want %v", got, outcome)
		}
	}
	if err := errors.Join(k.Close(), k.Close()); err != nil || log.closes != 1 {
		t.Errorf("closing twice gave %v, and closed the log %d times", err, log.closes)
	}
	lines := strings.Split(strings.TrimSpace(logged.String()), "\n")
	if !slices.EqualFunc(lines, []string{"sessions cannot be saved", "sessions are being saved"}, strings.Contains) {
		t.Errorf("logged %q", lines)
	}
}
