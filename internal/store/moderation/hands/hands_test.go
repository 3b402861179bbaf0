package hands

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// world is three relays, of which the first has a host.
type world struct {
	boards []*Board
	now    mono.Time
	mail   []func()
	bytes  int
	listed []protocol.Hand
	count  int
}

func newWorld(t *testing.T) *world {
	w := &world{now: 1}
	for id := range cluster.RelayID(3) {
		w.boards = append(w.boards, New(Config{
			Date:    func(now mono.Time) uint64 { return uint64(time.Duration(now).Milliseconds()) },
			Changed: func(_ string, listed []protocol.Hand, count int) { w.listed, w.count = listed, count },
			Listen: func(meeting string, listens bool) {
				w.mail = append(w.mail, func() {
					for other, b := range w.boards {
						if b != nil && cluster.RelayID(other) != id {
							b.SetListener(w.now, meeting, id, listens)
						}
					}
				})
			},
			Send: func(to cluster.RelayID, packet []byte) {
				w.bytes += len(packet)
				w.mail = append(w.mail, func() {
					if b := w.boards[to]; b != nil && (len(packet) > quorum.MaxPacket || b.Receive(w.now, id, packet) != nil) {
						t.Errorf("a bad datagram of %d bytes", len(packet))
					}
				})
			},
		}))
	}
	return w
}

func (w *world) wait(span time.Duration) {
	for end := w.now.Add(span); w.now < end; w.now = w.now.Add(10 * time.Millisecond) {
		mail := w.mail
		w.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for _, b := range w.boards {
			if b != nil {
				b.Poll(w.now)
			}
		}
	}
}

func (w *world) raise(relay, who int) {
	w.boards[relay].Raise(w.now, "m", uint64(who), protocol.Hand{Participant: fmt.Sprint(who)})
	w.wait(10 * time.Millisecond)
}

func (w *world) want(t *testing.T, span time.Duration, who ...string) {
	t.Helper()
	w.wait(span)
	if w.count != len(who) || !slices.EqualFunc(w.listed, who, func(h protocol.Hand, name string) bool { return h.Participant == name }) {
		t.Errorf("got %v of %d, want %v", w.listed, w.count, who)
	}
}

func TestHostsSeeHandsInOrderUntilTheirRelayDies(t *testing.T) {
	w := newWorld(t)
	w.raise(2, 7)
	w.raise(0, 8)
	w.raise(1, 9)
	if w.wait(time.Second); w.bytes > 0 {
		t.Error("hands were sent though there is no host")
	}
	w.boards[0].Watch("m", +1)
	w.want(t, 3*tick, "7", "8", "9")
	w.boards[1].Lower("m", 9)
	w.want(t, 3*tick, "7", "8")
	w.raise(2, 5)
	w.want(t, 3*tick, "7", "8", "5")
	w.boards[2] = nil
	w.raise(1, 7)
	w.want(t, 3*tick, "7", "8", "5")
	w.want(t, lease, "8", "7")

	w.boards[0].Watch("m", -1)
	w.boards[0].Lower("m", 8)
	w.boards[1].Lower("m", 7)
	if w.wait(lease + tick); w.boards[0].meetings.Len()+w.boards[1].meetings.Len() > 0 {
		t.Error("a meeting is remembered with no host and no hand")
	}
}

func TestAShowOfHandsIsCountedAndNotSent(t *testing.T) {
	const each = 5000
	w := newWorld(t)
	w.boards[0].Watch("m", +1)
	for who := range 2 * each {
		w.boards[1+who%2].Raise(w.now, "m", uint64(who), protocol.Hand{Participant: fmt.Sprint(who)})
	}
	if w.wait(time.Second); w.count != 2*each || len(w.listed) != MaxListed || w.bytes > 8*quorum.MaxPacket {
		t.Errorf("%d hands of %d are listed, for %d bytes", len(w.listed), w.count, w.bytes)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add((&meeting{own: []hand{{Hand: protocol.Hand{Participant: "ada"}}}}).encode("m", 1))
	f.Fuzz(func(t *testing.T, packet []byte) {
		w := newWorld(t)
		w.boards[0].Watch("m", +1)
		_ = w.boards[0].Receive(w.now, 1, packet)
		if w.wait(2 * tick); len(w.listed) > MaxListed {
			t.Errorf("%d hands", len(w.listed))
		}
	})
}
