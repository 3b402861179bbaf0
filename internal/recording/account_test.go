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

func TestAStopThatWasMissedEndsWhereItCameIntoForce(t *testing.T) {
	heard := End{At: 30 * time.Second, Of: 1, Earliest: 10 * time.Second, Missed: 50_000}
	for name, c := range map[string]struct {
		end          End
		kept, played time.Duration
	}{
		"no leader's note has come": {heard, 30 * time.Second, 11 * time.Second},
		"it was committed at once":  {heard.InForceBy(50_000), 11 * time.Second, 11 * time.Second},
		"it is dated ahead":         {heard.InForceBy(45_000), 11 * time.Second, 11 * time.Second},
		"it was committed late":     {heard.InForceBy(59_000), 20 * time.Second, 20 * time.Second},
		"another copy has the note": {heard.Or(heard.InForceBy(59_000)), 20 * time.Second, 20 * time.Second},
		"an earlier leader had it":  {heard.InForceBy(59_000).InForceBy(50_000), 11 * time.Second, 11 * time.Second},
		"a later leader had it too": {heard.InForceBy(50_000).InForceBy(59_000), 11 * time.Second, 11 * time.Second},
		"no recorder missed it":     {End{At: 30 * time.Second, Of: 1, Earliest: 10 * time.Second}.InForceBy(50_000), 30 * time.Second, 30 * time.Second},
	} {
		if account := (Account{End: c.end}); c.end.Time() != c.kept || account.PlayedUntil() != c.played {
			t.Errorf("%s: %v is kept, and %v is played", name, c.end.Time(), account.PlayedUntil())
		}
	}
}

func TestOnlyARelayThatWasAwayUntilALateCommitCanHaveHadAnEarlierOne(t *testing.T) {
	late := End{At: 30 * time.Second, Of: 1, Earliest: 10 * time.Second, Missed: 50_000}.InForceBy(59_000)
	for back, played := range map[time.Duration]time.Duration{14 * time.Second: late.At, 20 * time.Second: late.Earliest} {
		if account := (Account{End: late, Away: ByRelay{"west-1": Between(8*time.Second, back)}}); account.PlayedUntil() != played {
			t.Errorf("with a relay away until %v, %v is played", back, account.PlayedUntil())
		}
	}
}
