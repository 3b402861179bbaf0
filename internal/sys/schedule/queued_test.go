package schedule

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestTheWaitsOfAllThreadsAddUpAndNeverFall(t *testing.T) {
	q, now := runQueue{tasks: t.TempDir(), threads: map[string]*thread{}}, mono.Time(time.Hour)
	q.started = func() int {
		entries, _ := os.ReadDir(q.tasks)
		return len(entries)
	}
	for _, step := range []struct {
		thread, schedstat string
		want              time.Duration
	}{
		{"1", "900 100 7\n", 100},
		{"2", "900 30 7\n", 130},
		{"1", "1900 150 8\n", 180},
		{"2", "", 180}, // it has ended
		{"1", "2900 151 9\n", 181},
	} {
		folder := filepath.Join(q.tasks, step.thread)
		if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "schedstat"), []byte(step.schedstat), 0o600)); err != nil {
			t.Fatal(err)
		}
		now = now.Add(queuedLife)
		if got := q.time(now); got != step.want {
			t.Errorf("after %q of thread %s it is %v, want %v", step.schedstat, step.thread, got, step.want)
		}
	}
}
