package cascade_test

import (
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

// The world fails the test if a running relay is sent a packet twice, or one crosses a trunk twice.
func TestAGatewaysDeathIsNoticedAtOnce(t *testing.T) {
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		const tries = 8
		keyframes := 0
		for try := range tries {
			w := newChain(t)
			home, viewer, victim := w.inland(0)[0], w.inland(1)[0], w.gateway(ends[0], ends[1])
			home.publish(1, 1)
			viewer.watch(protocol.High)
			w.run(3*time.Second + time.Duration(try)*13*time.Millisecond)
			since, asked := w.now, home.asked[protocol.High]
			victim.down, victim.dead = true, true
			w.run(2 * time.Second)
			keyframes += home.asked[protocol.High] - asked
			if gap := viewer.longestGap(protocol.High, since); gap > 300*time.Millisecond || home.asked[protocol.High] == asked && gap > 140*time.Millisecond {
				t.Errorf("%s died, and the picture stood for %v", victim.Name, gap)
			}
		}
		// In b, the packets that it missed have had their one crossing, so each death takes one.
		if t.Logf("%d keyframes", keyframes); keyframes > map[string]int{"a": tries / 2, "b": tries}[ends[0]] {
			t.Errorf("%d deaths in region %s took %d keyframes", tries, ends[0], keyframes)
		}
	}
}

func TestALateNoticeOfADeathSparesTheNextProcess(t *testing.T) {
	w := newWorld(t, []int{3})
	w.sever("a0a1")
	w.relays["a2"].down = true
	w.relays["a2"].dead = true
	w.run(110 * time.Millisecond)
	w.start(w.relays["a2"].Relay)
	w.run(110 * time.Millisecond)
	w.sever()
	w.run(time.Second)
	for _, name := range []string{"a0", "a1"} {
		if lost := strings.Count(w.relays[name].log.String(), "link lost"); lost != 1 {
			t.Errorf("%s lost %d links", name, lost)
		}
	}
}
