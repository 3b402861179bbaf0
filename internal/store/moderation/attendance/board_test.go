package attendance

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// world is some relays, of which the first has a host.
type world struct {
	boards          []*Board
	now             mono.Time
	mail            []func()
	bytes           int
	listed          []protocol.Hand
	count           int
	present         [][]Attendee
	sent, loseEvery int
}

func newWorld(t *testing.T) *world { return newWorldOf(t, 3) }

func newWorldOf(t testing.TB, relays int) *world {
	w := &world{now: 1, present: make([][]Attendee, relays)}
	for id := range cluster.RelayID(relays) {
		w.boards = append(w.boards, New(Config{
			Date:    func(now mono.Time) uint64 { return uint64(time.Duration(now).Milliseconds()) },
			Changed: func(_ string, roll Roll) { w.listed, w.count, w.present[id] = roll.Hands, roll.HandCount, roll.Present },
			Listen: func(meeting string, listens bool) {
				w.mail = append(w.mail, func() {
					for other, b := range w.boards {
						if b != nil && cluster.RelayID(other) != id {
							b.SetListener(meeting, id, listens)
						}
					}
				})
			},
			Send: func(to cluster.RelayID, packet []byte) {
				w.bytes, w.sent = w.bytes+len(packet), w.sent+1
				if w.loseEvery > 0 && w.sent%w.loseEvery == 0 {
					return
				}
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
	w.boards[relay].Add(w.now, "m", uint64(who), Attendee{Participant: fmt.Sprint(who), Raised: true})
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
	w.boards[1].Remove("m", 9)
	w.want(t, 3*tick, "7", "8")
	w.raise(2, 5)
	w.want(t, 3*tick, "7", "8", "5")
	w.boards[2] = nil
	w.raise(1, 7)
	w.want(t, 3*tick, "7", "8", "5")
	w.want(t, lease, "8", "7")

	w.boards[0].Watch("m", -1)
	w.boards[0].Remove("m", 8)
	w.boards[1].Remove("m", 7)
	if w.wait(lease + tick); w.boards[0].meetings.Len()+w.boards[1].meetings.Len() > 0 {
		t.Error("a meeting is remembered with no host and no hand")
	}
}

func TestAShowOfHandsIsCountedAndNotSent(t *testing.T) {
	const each = 5000
	w := newWorld(t)
	w.boards[0].Watch("m", +1)
	for who := range 2 * each {
		w.boards[1+who%2].Add(w.now, "m", uint64(who), Attendee{Participant: fmt.Sprint(who), Raised: true})
	}
	if w.wait(time.Second); w.count != 2*each || len(w.listed) != MaxHands || w.bytes > 8*quorum.MaxPacket {
		t.Errorf("%d hands of %d are listed, for %d bytes", len(w.listed), w.count, w.bytes)
	}
}

func TestEveryHostGetsTheSameRollOfAFullStage(t *testing.T) {
	const speakers = 90
	w := newWorld(t)
	w.loseEvery = 23
	w.boards[0].Watch("m", +1)
	w.boards[1].Watch("m", +1)
	for who := range speakers + 150 {
		role, name := protocol.Speaker, strings.Repeat("n", who%128)
		if who >= speakers {
			role = protocol.Audience
		}
		w.boards[who%3].Add(w.now, "m", uint64(who), Attendee{Participant: fmt.Sprint(who), Name: name, Role: role, Raised: who >= speakers})
	}
	onStage := func() int {
		return len(slices.DeleteFunc(slices.Clone(w.present[0]), func(a Attendee) bool { return a.Raised }))
	}
	if w.wait(2 * restateInterval); !slices.Equal(w.present[0], w.present[1]) || onStage() != speakers || !w.present[0][0].Raised {
		t.Errorf("the hosts are told of %d and %d people, with %d on stage", len(w.present[0]), len(w.present[1]), onStage())
	}
	w.boards[2] = nil
	if w.wait(lease + tick); onStage() != speakers*2/3 {
		t.Errorf("%d are on stage after a third of them have gone", onStage())
	}
}

var sample = statement{version: 7, hands: 2, entries: []entry{{Attendee: Attendee{"ada", "Ada", protocol.Speaker, true, 5, 0, false}, since: 6}}}

func TestGoldenBytes(t *testing.T) {
	const golden = "3217" + "0a03616461" + "1203416461" + "1a07737065616b6572" + "2005" + "2806" + "0a016d" + "1007" + "1802" + "2801"
	packet := sample.pages("m")[0]
	if p, err := parsePage(packet); hex.EncodeToString(packet) != golden || err != nil || !slices.Equal(p.entries, sample.entries) {
		t.Errorf("%x is read as %+v, %v", packet, p, err)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(sample.pages("m")[0])
	f.Fuzz(func(t *testing.T, packet []byte) {
		w := newWorld(t)
		w.boards[0].Watch("m", +1)
		_ = w.boards[0].Receive(w.now, 1, packet)
		if w.wait(2 * tick); len(w.listed) > MaxHands {
			t.Errorf("%d hands", len(w.listed))
		}
	})
}
