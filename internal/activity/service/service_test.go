package service

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

func TestInputsShareTurnsAndACallDoesNotWait(t *testing.T) {
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // a bubble begins before package mono's zero
		s, err := Open(activity.Config{
			Reach: func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) { return nil, nil, nil },
			Date:  func(mono.Time) time.Time { return time.Now() },
		}, t.TempDir(), slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		s.Start()
		var longest time.Duration
		turns := map[mono.Time]bool{}
		for range 1000 {
			asked := mono.Now()
			s.Do(func(now mono.Time, _ *activity.Node) { turns[now], longest = true, max(longest, now.Sub(asked)) })
			time.Sleep(1001 * time.Microsecond)
		}
		asked := mono.Now()
		answered, _ := Call(t.Context(), s, func(now mono.Time, _ *activity.Node, done func(mono.Time)) { done(now) })
		if len(turns) > 27 || longest > pace || answered != asked {
			t.Errorf("1,000 inputs took %d turns and waited up to %v, and a call %v", len(turns), longest, answered.Sub(asked))
		}
	})
}
