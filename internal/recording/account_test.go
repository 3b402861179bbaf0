package recording

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestWindowsAreSets(t *testing.T) {
	setOf := func(bits uint32) (w Windows) {
		for _, window := range rand.Perm(32) {
			if bits>>window&1 != 0 {
				w = w.With(Window(window))
			}
		}
		return w
	}
	for range 1000 {
		a, b := rand.Uint32(), rand.Uint32()
		x, y := setOf(a), setOf(b)
		if !slices.Equal(x.With(y), setOf(a|b)) || !slices.Equal(x.Without(y), setOf(a&^b)) || !slices.Equal(x.Within(y), setOf(a&b)) || x.Has(7) != (a>>7&1 != 0) {
			t.Fatalf("%v and %v give %v, %v and %v", x, y, x.With(y), x.Without(y), x.Within(y))
		}
		if open := Before(Forever).Without(x); !slices.Equal(WindowsOf(open.Gaps()), open) {
			t.Fatalf("%v has the gaps %v", open, open.Gaps())
		}
	}
}

func TestOnlyAHostsLatestStopCutsARecording(t *testing.T) {
	stop, idle := End{At: 6 * time.Second, Of: 1}, End{At: Forever, Of: 1, Idle: 4 * time.Second}
	for _, c := range []struct {
		a, b         End
		time, extent time.Duration
	}{
		{stop, End{At: 9 * time.Second, Of: 1}, stop.At, stop.At},
		{stop, End{}, stop.At, stop.At},
		{stop, idle, stop.At, stop.At},
		{idle, End{At: Forever, Of: 1}, Forever, 10 * time.Second},
		{stop, End{At: 20 * time.Second, Of: 2}, 20 * time.Second, 20 * time.Second},
		{stop, End{At: Forever, Of: 2}, Forever, Before(Forever).End()},
	} {
		account := Account{End: c.a.Or(c.b), Covers: Before(10 * time.Second)}
		if account.End != c.b.Or(c.a) || account.End.Time() != c.time || account.Extent().End() != c.extent {
			t.Errorf("%+v or %+v is %+v, which reaches to %v", c.a, c.b, account.End, account.Extent().End())
		}
	}
}
