package hold

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const tick = 10 * time.Millisecond

var unavailable = moderation.Outcome{Err: moderation.ErrUnavailable}

type relay struct {
	*Node
	version uint64
	stops   bool
	ends    []End
	retries []moderation.Request
	// outcome is what a retry gets.
	outcome moderation.Outcome
	deaf    bool
}

func (r *relay) holds() bool { return len(r.In("m")) > 0 }

type world struct {
	now    mono.Time
	relays []*relay
	flying []func()
	loss   float64
}

func newWorld(seed uint64) *world {
	w, random := &world{now: mono.Time(time.Hour)}, rand.New(rand.NewPCG(seed, 0))
	var layout []cluster.Relay
	for i := range 3 {
		r := &relay{outcome: unavailable}
		self := cluster.RelayID(i + 1)
		r.Node = New(Config{
			Self: self, Relays: func() []cluster.Relay { return layout }, Random: random,
			Send: func(to cluster.RelayID, payload []byte) {
				if far := w.relays[to-1]; !far.deaf && !r.deaf && random.Float64() >= w.loss {
					w.flying = append(w.flying, func() { _ = far.Receive(w.now, self, payload) })
				}
			},
			Register:   func(Matter) (uint64, bool) { return r.version, r.stops },
			Superseded: func(request moderation.Request) bool { return request.Sequence == "overtaken:1" },
			Retry: func(id ID, request moderation.Request) {
				r.retries = append(r.retries, request)
				w.flying = append(w.flying, func() { r.Settle(w.now, id, r.outcome) })
			},
			Changed: func(Matter) {}, Ended: func(end End) { r.ends = append(r.ends, end) },
		})
		w.relays, layout = append(w.relays, r), append(layout, cluster.Relay{ID: self, Name: fmt.Sprint("r", i)})
	}
	return w
}

// run checks after each tick.
func (w *world) run(span time.Duration, checks ...func()) {
	for end := w.now.Add(span); w.now < end; w.now = w.now.Add(tick) {
		flying := w.flying
		w.flying = nil
		for _, arrive := range flying {
			arrive()
		}
		for _, r := range w.relays {
			r.Poll(w.now)
		}
		for _, check := range checks {
			check()
		}
	}
}

func request(kind protocol.Type, sequence string) moderation.Request {
	return moderation.Request{Meeting: "m", Message: &protocol.Message{Type: kind, Participant: "bo"}, Subject: "ann", Sequence: sequence}
}

// mute is one that its relay refuses at once.
func (w *world) mute(at int, sequence string) *moderation.Outcome {
	reply := new(moderation.Outcome)
	w.relays[at].Settle(w.now, w.relays[at].Begin(w.now, request(protocol.Mute, sequence), func(o moderation.Outcome) { *reply = o }), unavailable)
	return reply
}

func (w *world) holding() (relays []int) {
	for i, r := range w.relays {
		if r.holds() {
			relays = append(relays, i)
		}
	}
	return relays
}

func (w *world) want(t *testing.T, holding ...int) {
	t.Helper()
	if got := w.holding(); !slices.Equal(got, holding) {
		t.Fatalf("relays %v hold, not %v", got, holding)
	}
}

func TestASlowDecisionIsHeldUntilEachRelayHasItsRuling(t *testing.T) {
	w := newWorld(1)
	var reply *moderation.Outcome
	id := w.relays[0].Begin(w.now, request(protocol.Mute, "a:1"), func(o moderation.Outcome) { reply = &o })
	w.run(Patience, func() { w.want(t) })
	w.run(3 * tick)
	w.want(t, 0, 1, 2)
	for _, r := range w.relays[:2] {
		r.version, r.stops = 7, true
	}
	w.relays[0].Settle(w.now, id, moderation.Outcome{Version: 7})
	w.run(time.Second)
	w.want(t, 2)
	w.relays[2].version, w.relays[2].stops = 7, true
	w.run(repeatEvery + tick)
	w.want(t)
	if reply == nil || reply.Err != nil || len(w.relays[2].ends) != 1 || w.relays[2].ends[0].Reason != "" {
		t.Errorf("the reply is %v, and hosts are told %v", reply, w.relays[2].ends)
	}
}

func TestADecisionThatIsCommittedInTimeIsNotHeld(t *testing.T) {
	w := newWorld(1)
	w.relays[0].Committed(w.relays[0].Begin(w.now, request(protocol.Mute, "a:1"), func(moderation.Outcome) {}))
	w.run(2*Patience, func() { w.want(t) })
}

func TestAHoldOutlastsLossAndIsRetriedOnTheVersionThatWasSeen(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed)
		w.loss, w.relays[0].version, w.relays[2].deaf = 0.05, 4, true
		reply := w.mute(0, "a:1")
		w.run(reachWait + tick)
		if !errors.Is(reply.Err, ErrHeld) || !slices.Equal(reply.Unreached, []string{"r2"}) {
			t.Fatalf("the reply is %+v", reply)
		}
		w.relays[0].version = 9
		w.run(time.Minute, func() { w.want(t, 0, 1) })
		last := w.relays[0].retries[len(w.relays[0].retries)-1]
		if !last.IfSeen || last.Seen != 4 || last.Sequence != "a:1" || w.now.Sub(last.Arrived) > 2*renewEvery {
			t.Fatalf("it is retried as %+v", last)
		}
	}
}

func TestHostsAreToldOfAHoldThatFailsOrLapses(t *testing.T) {
	w := newWorld(1)
	w.mute(0, "a:1")
	w.run(time.Second)
	w.relays[2].deaf = true
	w.run(Lease)
	w.want(t, 0, 1)
	w.relays[0].outcome = moderation.Outcome{Version: 5, Err: moderation.ErrChanged}
	w.relays[0].version, w.relays[1].version = 5, 5
	w.run(2 * renewEvery)
	w.want(t)
	for i, want := range []protocol.Reason{protocol.Superseded, protocol.Superseded, protocol.TimedOut} {
		if ends := w.relays[i].ends; len(ends) != 1 || ends[0].Reason != want {
			t.Errorf("relay %d tells %v", i, ends)
		}
	}
}

func TestALiftAtAnyRelayEndsTheRetriesThoughTheirRelayMissesIt(t *testing.T) {
	w := newWorld(1)
	w.mute(0, "a:1")
	w.run(time.Second)
	w.relays[0].deaf = true
	if !w.relays[1].Lift(w.now, request(protocol.Unmute, "b:1"), nil) {
		t.Fatal("nothing was lifted")
	}
	w.run(2 * Lease)
	w.want(t, 0)
	w.relays[0].deaf = false
	w.run(renewEvery+5*tick, func() { w.holdsNot(t, 1, 2) })
	retries := len(w.relays[0].retries)
	w.run(2 * memory)
	w.want(t)
	for i, r := range w.relays {
		if len(w.relays[0].retries) > retries || len(r.entries) > 0 || len(r.ends) != 1 || r.ends[0].Reason != "" {
			t.Errorf("relay %d keeps %d entries and tells %v, after %d more retries", i, len(r.entries), r.ends, len(w.relays[0].retries)-retries)
		}
	}
}

func (w *world) holdsNot(t *testing.T, relays ...int) {
	t.Helper()
	for _, i := range relays {
		if w.relays[i].holds() {
			t.Fatalf("relay %d holds", i)
		}
	}
}

func TestACallersDelayedRequestNeitherHoldsNorLifts(t *testing.T) {
	w := newWorld(1)
	w.relays[0].Lift(w.now, request(protocol.Unmute, "a:2"), nil)
	if reply := w.mute(0, "a:1"); !errors.Is(reply.Err, moderation.ErrUnavailable) {
		t.Fatalf("the late mute gets %v", reply.Err)
	}
	w.mute(1, "a:1") // at a relay that has not had the unmute
	w.run(time.Second, func() { w.holdsNot(t, 0) })
	w.want(t)
	w.mute(0, "a:4")
	w.run(time.Second)
	if w.relays[1].Lift(w.now, request(protocol.Unmute, "a:3"), nil) {
		t.Error("the late unmute lifts")
	}
	w.run(time.Second)
	w.want(t, 0, 1, 2)
}

func TestARequestOnAnOldVersionNeitherHoldsNorLifts(t *testing.T) {
	w := newWorld(1)
	r, old := w.relays[0], request(protocol.Mute, "")
	r.version, old.Seen, old.IfSeen = 5, 4, true
	r.Settle(w.now, r.Begin(w.now, old, func(moderation.Outcome) {}), unavailable)
	w.mute(0, "overtaken:1")
	w.want(t)
	w.mute(0, "")
	old.Message = &protocol.Message{Type: protocol.Unmute, Participant: "bo"}
	r.Lift(w.now, old, nil)
	w.want(t, 0)
}

func TestOneRelayRenewsABoundedNumberOfHolds(t *testing.T) {
	w := newWorld(1)
	for range MaxOwn {
		w.mute(0, "")
	}
	if reply := w.mute(0, ""); !errors.Is(reply.Err, moderation.ErrUnavailable) {
		t.Errorf("one more gets %v", reply.Err)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add((&record{id: 1, Hold: Hold{Matter: Matter{Meeting: "m"}}}).encode())
	f.Fuzz(func(t *testing.T, datagram []byte) {
		w := newWorld(1)
		_ = w.relays[0].Receive(w.now, 2, datagram)
		w.run(Lease + tick)
		w.want(t)
	})
}
