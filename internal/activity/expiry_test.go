package activity

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAnOldDiskBringsNothingBackThoughItsErasureHasExpired(t *testing.T) {
	w := newWorld(t, 1, 4)
	away := w.hosts[3]
	away.open("ann", protocol.Host).expect("", chat("secret"))
	w.run(settle)
	away.node = nil
	w.hosts[0].call((*Node).Erase)
	w.date = w.date.Add(Retention + time.Hour)
	w.run(2 * expireEvery)
	for _, h := range w.hosts[:3] {
		h.disk = nil
		h.start()
		w.run(settle)
	}
	present := w.hosts[0].open("bo", protocol.Host)
	present.expect("", chat("hello"))
	away.start()
	away.open("cy", protocol.Host).expectOrder("hello")
	present.expectOrder("hello")
	w.expectOnNoDisk("secret")
}

func TestAMeetingThatIsWrittenToEachWeekKeepsAll(t *testing.T) {
	w, lines := newWorld(t, 1, 5), []string{"one", "two", "three", "four"}
	for i, line := range lines {
		(&tab{Who: Who{Meeting: allHands, Role: protocol.Host}, host: w.hosts[4-i%3]}).expect("", chat(line))
		w.date = w.date.Add(Retention - time.Hour)
		w.run(3 * expireEvery)
	}
	w.hosts[0].disk = nil
	w.hosts[0].start()
	w.run(2 * expireEvery)
	for _, h := range w.hosts {
		h.open("cy", protocol.Host).expectOrder(lines...)
	}
}

func TestNoSideOfACutExpiresAMeetingThatTheOtherUses(t *testing.T) {
	for _, writer := range []int{0, 7} {
		w := newWorld(t, 1, 3, 3, 3)
		ann := w.hosts[writer].open("ann", protocol.Host)
		ann.expect("", chat("first"))
		w.date = w.date.Add(Retention - time.Hour)
		w.run(settle)
		w.apart = lastRegionApart
		ann.expect("", chat("second"))
		other := w.hosts[7-writer].open("bo", protocol.Host)
		w.date = w.date.Add(2 * time.Hour)
		w.run(3 * expireEvery)
		w.apart = never
		if w.run(3 * expireEvery); len(other.items) != 2 {
			t.Errorf("the other side has %v", other.items)
		}
		for _, h := range w.hosts {
			h.start()
			h.open("cy", protocol.Host).expectOrder("first", "second")
		}
	}
}

func TestTwoDeadRelaysOnlyPutAnExpiryOff(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.hosts[0].open("ann", protocol.Host).expect("", chat("secret"))
	w.hosts[3].node, w.hosts[4].node = nil, nil
	w.date = w.date.Add(Retention + longestCut + time.Hour)
	w.expectOnNoDisk("secret")
}
