package edge

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestOnlyAFewJumpsASecondAreFollowed(t *testing.T) {
	var l losses
	now, followed := mono.Time(time.Hour), 0
	for n := range uint16(1000) {
		if _, fresh := l.arrive(now.Add(time.Duration(n)*time.Millisecond), n*8000, false); fresh {
			followed++
		}
	}
	if followed < 10 || followed > 25 {
		t.Errorf("%d jumps were followed in a second", followed)
	}
}
