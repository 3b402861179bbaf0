package pace

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	ms     = time.Millisecond
	start  = mono.Time(time.Hour)
	packet = 1000 // bytes, which take 10 ms at rate
	rate   = 800 * units.Kbps
)

func TestAQueueGivesItsItemsInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q Queue
	var want []Item
	for id := range int32(2000) {
		item := Item{Since: mono.Time(random.IntN(4)), ID: id ^ 5, Priority: Priority(random.IntN(3))}
		q.Push(item)
		want = append(want, item)
		slices.SortFunc(want, func(a, b Item) int {
			return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.Since, b.Since), cmp.Compare(a.ID, b.ID))
		})
		for len(q) > 0 && random.IntN(2) == 0 {
			q.Pop()
			want = want[1:]
		}
		if !slices.Equal(q, want) {
			t.Fatalf("the queue is %v, and not %v", q, want)
		}
	}
}

func TestAPacerLetsItsBurstGoAndThenItsRate(t *testing.T) {
	var p Pacer
	p.SetRate(rate, 35*ms, time.Second)
	var sent []time.Duration
	for now := start; now < start.Add(time.Second); now = p.Next(now) {
		for ; p.Ready(now); p.Spend(now, packet) {
			sent = append(sent, now.Sub(start))
		}
	}
	if sent[3] != 0 || sent[4] == 0 || len(sent) != 104 {
		t.Errorf("%d packets left, the first at %v", len(sent), sent[:5])
	}
}

// office is viewers behind one Link. Each has frames of two packets to send, at their priorities.
type office struct {
	Link
	now    mono.Time
	pacers [3]Pacer
	frames [3][]Priority
	sent   []int32 // each packet's viewer
	halves [3]bool // it is in the middle of a frame
}

func newOffice(frames [3][]Priority) *office {
	o := &office{now: start, frames: frames}
	o.SetRate(rate)
	for id := range int32(len(o.pacers)) {
		o.pacers[id].SetParent(&o.Link, id)
		o.flush(id)
	}
	return o
}

func (o *office) flush(id int32) {
	for p := &o.pacers[id]; len(o.frames[id]) > 0 && p.Admit(o.now, o.frames[id][0]); {
		p.Spend(o.now, packet)
		if o.sent, o.halves[id] = append(o.sent, id), !o.halves[id]; !o.halves[id] {
			o.frames[id] = o.frames[id][1:]
			p.EndFrame()
		}
	}
}

// drain returns how long that took.
func (o *office) drain() time.Duration {
	for next := o.now; next != mono.Never; next = o.Serve(o.now, func(id int32) *Pacer { return &o.pacers[id] }, o.flush) {
		o.now = next
	}
	return o.now.Sub(start)
}

func TestViewersOfASharedLinkTakeTurnsOfAFrameByPriority(t *testing.T) {
	o := newOffice([3][]Priority{{0, 0, 1}, {1}, {0, 1}})
	took := o.drain()
	if want := []int32{0, 0, 2, 2, 0, 0, 1, 1, 2, 2, 0, 0}; !slices.Equal(o.sent, want) || took < 100*ms || took > 110*ms {
		t.Errorf("in %v the link carried %v, and not %v", took, o.sent, want)
	}
}

func TestAViewerThatHasLeftGetsNoTurn(t *testing.T) {
	o := newOffice([3][]Priority{{0}, {0}, {0}})
	o.pacers[1].SetParent(nil, 0)
	if o.drain(); !slices.Equal(o.sent, []int32{0, 0, 2, 2}) {
		t.Errorf("the link carried %v", o.sent)
	}
}
