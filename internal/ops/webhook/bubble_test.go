package webhook

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// inBubble is synctest.Test on one thread. In Go 1.26 a bubble's timers share one context of the race detector,
// which crashes if two threads run timers that are due at the same instant (golang/go#78156).
func inBubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
