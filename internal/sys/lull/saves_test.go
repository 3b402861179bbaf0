package lull

import (
	"testing"
	"testing/fstest"
	"time"

	"trunkline/internal/sys/mono"
)

func TestSavesWaitOnlyAtASwitchWhileThreadsQueueForCores(t *testing.T) {
	threads := fstest.MapFS{}
	saves, now := Saves{Threads: threads}, mono.Time(time.Hour)
	for _, c := range []struct {
		name, first, second string
		switchAge           time.Duration
		waits               bool
	}{
		{"a kernel that does not say", "", "", 0, false},
		{"cores to spare", "9000 10 1", "9000 10 1", 0, false},
		{"a queue, if only lately", "9100 20 2", "9100 300 2", 0, true},
		{"a queue and no switch", "9200 900 3", "9200 900 3", saving.from, false},
		{"cores to spare again", "20000 1000 4", "9300 1000 4", 0, false},
	} {
		threads["1/schedstat"], threads["2/schedstat"] = &fstest.MapFile{Data: []byte(c.first)}, &fstest.MapFile{Data: []byte(c.second)}
		now = now.Add(measureEvery)
		if delay := saves.Delay(now, now.Add(-c.switchAge)); (delay >= saving.from) != c.waits || delay > saving.to {
			t.Errorf("with %s a save waits %v", c.name, delay)
		}
	}
}
