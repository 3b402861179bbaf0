package main

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// die ends relays for the rest of the run. Killed ones have closed ports. Silent ones answer nobody, like a machine with no power.
// The survivors must then take a newcomer each. It knows only that relay, and may move on from it.
func (r *run) die(relays []int, silent bool) {
	r.fault(Fault{Kind: "crash", Relays: relays, Detail: fmt.Sprint("for good, silent=", silent)}, func() {
		for _, relay := range relays {
			r.cluster.signal(relay, map[bool]syscall.Signal{false: syscall.SIGKILL, true: syscall.SIGSTOP}[silent])
			r.proxy.setClosed(relay, r.all(), !silent)
		}
		time.Sleep(15 * second)
		r.recallAll()
		var steps []func()
		for _, relay := range r.except(relays) {
			steps = append(steps, func() {
				v := r.guestViewer(relay, meeting, false)
				v.mu.Lock()
				got := fmt.Sprint("media: ", v.call != nil && v.call.rec.MediaUp != 0)
				v.mu.Unlock()
				r.expect("survivors", "a newcomer at "+relayName(relay), "media: true", got)
			})
		}
		r.heels(100*ms, steps...)
		time.Sleep(10 * second)
	})
}

// listOf is a relay and all that its hello names as the failover list.
func (r *run) listOf(relay int) []int {
	d := r.knock(r.ctx, relay)
	defer d.close()
	relays := []int{relay}
	for _, other := range d.hello.Relays {
		relays = append(relays, relayNumber(other.Name))
	}
	slices.Sort(relays)
	return slices.Compact(relays)
}

// checkSurvivors wants the clients to have settled 15 s after relays have died for good: under one dial a second for each.
// Those who wander dial of their own accord, and do not count.
func (c *checker) checkSurvivors() {
	for _, f := range c.Faults {
		if f.Kind != "crash" || c.End-f.To > second || f.To-f.From < 25*second {
			continue
		}
		dials := 0
		for _, p := range c.People {
			for _, at := range p.Dials {
				dials += int(bit(p.Kind != "wanderer" && at > f.From+15*second && at <= f.From+25*second, 0))
			}
		}
		c.Checked["survivors"]++
		c.counts["dials from 15 to 25 s after the deaths"] += dials
		if dials > 10*len(c.People) {
			c.violate("survivors", f.From, "%d clients dialled %d times in 10 s", len(c.People), dials)
		}
	}
}

// rebuild has a region come back with empty disks, twice. Then the busiest relays crash, so that sessions must have been saved anew.
func rebuild(r *run) {
	for i, down := range []T{8 * second, 25 * second} {
		r.each(func() { r.crashed(0, relaysOf(i+1), down, "empty", "empty", "empty") }, r.rest, r.recallAll,
			func() { r.crash(r.busiest(), 2*second, "kept") }, func() { r.crash(r.senderHome(), 2*second, "kept") })
	}
}

// dormant cuts region a off for longer than a session's record lasts, and restarts it meanwhile. Sessions of that region wait in b.
// Those that had left must be closed at the heal, and the others must be found by their tokens alone.
func dormant(r *run) {
	const left = 3
	var stayers []*viewer
	var joins []Message
	for i := range left {
		v := r.guestViewer(i, meeting, true)
		v.mu.Lock()
		v.Style = "token"
		v.mu.Unlock()
		v.orders <- order{relay: perRegion + i}
		join := Message{Token: r.cluster.token(meeting, guestName(), "audience"), View: &View{Version: 9}}
		leaver, _ := r.enter(i, join)
		r.expect("acks_survive", "a leave", "ack", leaver.ask(Message{Type: "leave"}))
		leaver.close()
		join.Resume = leaver.resume
		stayers, joins = append(stayers, v), append(joins, join)
	}
	r.rest()
	steps := []func(){func() { r.partition(relaysOf(0), r.except(relaysOf(0)), false, 380*second) }}
	for i, join := range joins {
		steps = append(steps, func() {
			revenant, _ := r.enter(perRegion+i, join)
			defer revenant.close()
			r.expect("acks_survive", "a session that had left", "ended", revenant.awaitFor(400*second, func(m Message) bool { return m.Type == "closed" }))
		})
	}
	r.heels(second, append(steps, func() {
		time.Sleep(360 * second)
		r.crashed(0, relaysOf(0), second, "kept", "empty")
		time.Sleep(10 * second)
		stayers[0].orders <- order{relay: 2 * perRegion}
	})...)
	r.rest()
	for _, v := range stayers[1:] {
		v.orders <- order{relay: 2 * perRegion}
	}
	r.each(r.rest, r.recallAll)
}

func pairCrashes(r *run) {
	for i, disk := range disks {
		r.each(func() { r.crash(r.busiest(), 6*second, disk) }, func() { r.crashOnAck(disk) }, func() { r.crash(i%2, 50*ms, disk) })
	}
}

// beside repeats each workload while some faults run.
func (r *run) beside(faults func(), workloads ...func()) {
	var wg sync.WaitGroup
	var over atomic.Bool
	for _, work := range workloads {
		wg.Go(func() {
			for !over.Load() {
				work()
			}
		})
	}
	time.Sleep(3 * second)
	faults()
	over.Store(true)
	wg.Wait()
}

// withCallers runs faults under callers of the API, and then reads everything on every relay.
func withCallers(faults func(*run)) func(*run) {
	return func(r *run) {
		r.beside(func() { faults(r) }, r.shuffledNumbers, r.shuffledNumbers, r.heldUp, r.heldUp, func() { r.inTurn(true) }, r.hostNumbers, r.hostRepeats, r.callerRepeats, r.pins(), r.generations, r.generations, r.reread, r.reread)
		time.Sleep(rulingSpreads + second)
		r.readAll()
	}
}

// withMeetings runs faults while brief meetings come and go.
func withMeetings(faults func(*run)) func(*run) {
	return func(r *run) {
		r.beside(func() { faults(r) }, r.briefMeeting, r.briefMeeting, r.briefMeeting)
		r.awaitEvents()
	}
}

// cuts hit the first relays, which report webhook events.
func cuts(r *run) {
	split := func(oneWay bool, side ...int) func() {
		return func() { r.partition(side, r.except(side), oneWay, 9*second) }
	}
	r.each(split(false, 0), split(false, relaysOf(0, 1)...), split(true, relaysOf(0)...), split(false, 1, 4, 5, 9), func() { r.pause(0, 5*second) })
}

func lostDisks(r *run) {
	r.each(func() { r.crash(0, 3*second, "empty") }, func() { r.crash(r.anyRelay(), 50*ms, "old") },
		func() { r.crashed(0, relaysOf(0), 5*second, "empty", "kept", "old") }, func() { r.crashed(0, r.all(), second, "kept") },
		func() {
			r.heels(2*second, func() { r.partition(relaysOf(1), r.except(relaysOf(1)), false, 9*second) }, func() { r.crash(0, second, "empty") })
		}, func() { r.crashed(0, append([]int{0, 5}, r.except([]int{0, 5})...), second, "old", "empty") })
}

// waitingEvents loses disks while the receiver refuses every event.
func waitingEvents(r *run) {
	r.webhookDown.Store(true)
	lostDisks(r)
	r.webhookDown.Store(false)
}

func longCut(r *run) {
	r.each(func() { r.partition(relaysOf(0), r.except(relaysOf(0)), false, 40*second) })
}

// upgradeRecorded replaces the earlier release one relay at a time, while the meeting is recorded. What is new is refused until the last.
func upgradeRecorded(r *run) {
	scene := Scene{Layout: "speaker", People: cast[:1]}
	hasScenes := r.setScene(0, "idle-1", 1, scene).confirmed()
	for i, relay := range r.all() {
		if i > 0 && hasScenes {
			r.expect("off_air", "a scene beside the earlier release is confirmed", "true", fmt.Sprint(r.setScene(0, "idle-1", i+1, scene).confirmed()))
		} else if i > 0 {
			r.expect("off_air", "a scene beside the earlier release", "400", fmt.Sprint(r.setScene(0, "idle-1", i+1, scene).Status))
		}
		r.upgradeOne(relay)
	}
	r.rest()
	r.expect("off_air", "a scene after the upgrade", "204", fmt.Sprint(r.setScene(0, "idle-1", r.cluster.size()+1, scene).Status))
}

func (r *run) upgradeOne(relay int) {
	r.cluster.upgrade(relay)
	r.drain(relay)
	r.expect("keeps_running", relayName(relay)+" after its upgrade", "ready: true", fmt.Sprint("ready: ", r.cluster.awaitReady(relay, 15*second) == nil))
	time.Sleep(3 * second)
}

// upgrade replaces the earlier release one relay at a time, the file's first last, with rulings, a pin and waiting webhook events.
func upgrade(r *run) {
	r.webhookDown.Store(true)
	r.expect("versions", "a pin on the earlier release", "204", fmt.Sprint(r.pinSender(1).Status))
	rehearses := r.read(1, backstage).Status == http.StatusOK
	recording, _ := r.callAPI(1, http.MethodGet, "/meetings/"+meeting+"/recording", change{})
	records := recording.Status == http.StatusOK
	r.beside(func() {
		time.Sleep(8 * second)
		for _, relay := range append(r.all()[1:], 0) {
			if relay != 1 && !records {
				refusal, _ := r.callAPI(1, http.MethodPut, "/meetings/"+meeting+"/recording", change{})
				r.expect("recordings", "recording beside the earlier release", "400", fmt.Sprint(refusal.Status))
			}
			if relay != 1 && !rehearses {
				refusal, _ := r.callAPI(1, http.MethodPut, backstage.path(), change{})
				r.expect("backstage", "going backstage beside the earlier release", "400", fmt.Sprint(refusal.Status))
			}
			r.upgradeOne(relay)
		}
		r.webhookDown.Store(false)
	}, func() { r.inTurn(false) }, r.briefMeeting, r.briefMeeting, r.reread)
	r.awaitEvents()
	r.each(func() { r.crashed(0, r.all(), 0, "kept") }, r.rest)
	r.readAll()
}
