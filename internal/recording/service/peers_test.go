package service

import (
	"testing"
	"time"
)

func TestAResendPutsAnAnswersAgeInDoubtAndDistanceDoesNot(t *testing.T) {
	const delay, resend = 40 * time.Millisecond, 300 * time.Millisecond
	for _, way := range [][2]time.Duration{{delay, delay}, {delay + resend, delay}, {delay, delay + resend}} {
		now := time.Now()
		p := peer{askedAt: now.Add(-way[0] - way[1]), answeredAt: now, delay: delay}
		if age, doubt := p.age(now); (age - way[1]).Abs() != doubt {
			t.Errorf("after %v there and back it is %v old, give or take %v", way, age, doubt)
		}
	}
}
