package mesh

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestTreesGoRoundARelayThatKeepsReadingLate(t *testing.T) {
	const late, prompt = time.Second, time.Millisecond
	var a socketDelay
	now := mono.Time(time.Hour)
	turns := func(count int, unread time.Duration, halts bool) (behind bool) {
		for range count {
			now, a.longest = now.Add(tick), unread
			behind = a.lasting(now, halts)
		}
		return behind
	}
	for range 5 {
		if turns(1, late, true) || turns(10, 0, true) || turns(1, prompt, true) {
			t.Fatal("one stop is taken for arrears")
		}
	}
	if !turns(5, late, true) {
		t.Fatal("half a second of late turns is not")
	}
	if !turns(100, prompt, true) {
		t.Error("the trees come back while it is still short of CPU")
	}
	if turns(1, prompt, false) || turns(int(steadyAfter/tick), prompt, false) || turns(1, prompt, true) {
		t.Error("they stay away once it has CPU again")
	}
}
