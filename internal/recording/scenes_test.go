package recording

import (
	"testing"
	"time"
)

func TestNothingOffAirIsErasedOnceItsSceneMayHaveBeenLost(t *testing.T) {
	type note struct {
		author  uint32
		version uint64
	}
	const third = 20*time.Second - rulingSpread
	for name, c := range map[string]struct {
		notes []note
		want  time.Duration
	}{
		"a recorder is cut off":                  {[]note{{1, 1}, {2, 2}, {1, 1}}, Forever},
		"one begins beyond a cut, which heals":   {[]note{{1, 1}, {1, 2}, {2, 1}, {2, 2}}, Forever},
		"one begins after a restore":             {[]note{{1, 1}, {1, 2}, {2, 1}, {2, 3}}, third},
		"the scene lapses while one is going on": {[]note{{1, 1}, {1, 2}, {1, 0}}, third},
	} {
		var directions []Direction
		for i, n := range c.notes {
			directions = append(directions, Direction{Author: n.author, Version: n.version, at: time.Duration(i) * 10 * time.Second})
		}
		if got := sureUntil(directions); got != c.want {
			t.Errorf("%s: it is sure until %v, want %v", name, got, c.want)
		}
	}
}
