package publish

import (
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

const ms = time.Millisecond

func TestGate(t *testing.T) {
	var g gate
	now := mono.Time(time.Hour)
	// passes runs the gate for a time, and counts the requests that it lets through.
	passes := func(d time.Duration) (count int) {
		for end := now.Add(d); now < end; now = now.Add(ms) {
			if g.deadline(now) <= now && g.pass(now) {
				count++
			}
		}
		return count
	}
	expect := func(what string, d time.Duration, want int) {
		t.Helper()
		if got := passes(d); got != want {
			t.Fatalf("%s: %d requests, want %d", what, got, want)
		}
	}
	g.shut(now)
	g.want(now, 10)
	expect("after a takeover", feed.KeyframeInterval, 0)
	expect("deferred", 20*ms, 1)
	g.keyframe(now, 20)
	g.want(now, 10)
	expect("answered on the way", 2*time.Second, 0)
	g.want(now, 30)
	expect("unanswered", 10*time.Second, gateTries)

	g.want(now, 30)
	expect("open", ms, 1)
	now = now.Add(5 * time.Second) // paused with the request still in the send queue
	expect("after a pause", feed.KeyframeInterval, 0)
	g.keyframe(now, 40)
	expect("answered", 5*time.Second, 0)
}
