package main

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

func (r *run) between(low, high T) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	return low + T(r.random.Int64N(int64(high-low)))
}

func (r *run) pick(n int) int { return int(r.between(0, T(n))) }

// senderHome is the relay of one of the three most watched senders.
func (r *run) senderHome() int { return max(0, r.senders[r.pick(3)].home()) }

// busiest is the relay with most viewers.
func (r *run) busiest() int {
	counts := make([]int, r.cluster.size())
	for _, v := range r.viewers {
		if home := v.home(); home >= 0 {
			counts[home]++
		}
	}
	return largest(counts)
}

func (r *run) all() []int { return r.cluster.members() }

// fault records what during does.
func (r *run) fault(f Fault, during func()) {
	f.From = cmp.Or(f.From, r.now())
	during()
	f.To = r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.Faults = append(r.rec.Faults, f)
}

// rest lets the cluster reach steady state.
func (r *run) rest() { time.Sleep(r.between(4*second, 5*second)) }

// each runs some steps in turn, with a rest after each.
func (r *run) each(steps ...func()) {
	for _, step := range steps {
		step()
		r.rest()
	}
}

// heels starts each step a time after the one before it started, and waits for all.
func (r *run) heels(gap T, steps ...func()) {
	var wg sync.WaitGroup
	for i, step := range steps {
		time.Sleep(gap * T(min(i, 1)))
		wg.Go(step)
	}
	wg.Wait()
}

func (r *run) crash(relay int, down T, disk string) { r.crashed(0, []int{relay}, down, disk) }

// crashed kills relays, and starts them again. The first get the disks that are named, and the others keep theirs.
func (r *run) crashed(at T, relays []int, down T, disks ...string) {
	r.fault(Fault{Span: Span{From: at}, Kind: "crash", Relays: relays, Disks: disks, Detail: strings.Join(disks, ", ") + " disk"}, func() {
		for _, relay := range relays {
			r.cluster.signal(relay, syscall.SIGKILL)
		}
		for _, relay := range relays {
			<-r.cluster.process(relay).exited
			r.proxy.setClosed(relay, relaysOf(regionOf(relay)), !r.scenario.silentPorts)
		}
		time.Sleep(down)
		for i, relay := range relays {
			if i < len(disks) {
				r.cluster.setDisk(relay, disks[i])
			}
			r.proxy.setClosed(relay, relaysOf(regionOf(relay)), false)
			r.cluster.start(relay)
		}
		time.AfterFunc(second, r.recallAll)
		if len(relays) > 1 {
			time.AfterFunc(3500*ms, r.recallAll)
		}
	})
}

// crashOnAck kills a relay from inside the handler of one of its acknowledgements.
func (r *run) crashOnAck(disk string) {
	victim := make(chan int)
	var at T
	r.onAck.Store(new(func(relay int) {
		at = r.now()
		r.cluster.signal(relay, syscall.SIGKILL)
		victim <- relay
	}))
	relay := <-victim
	r.crashed(at, []int{relay}, 2*second, disk)
}

func (r *run) recallAll() {
	for _, v := range r.viewers {
		v.mu.Lock()
		if v.call != nil && v.call.told {
			v.send(Message{Type: "recall"})
		}
		v.mu.Unlock()
	}
}

func (r *run) drain(relay int) {
	r.fault(Fault{Kind: "drain", Relays: []int{relay}}, func() {
		p, outcome := r.cluster.process(relay), "still running after 4 s"
		select {
		case <-r.cluster.signal(relay, syscall.SIGTERM):
			outcome = fmt.Sprint("exit with error ", p.err)
		case <-time.After(4 * second):
			<-r.cluster.signal(relay, syscall.SIGKILL)
		}
		r.expect("keeps_running", "a drain of "+relayName(relay), "exit with error <nil>", outcome)
		r.cluster.start(relay)
	})
}

func (r *run) pause(relay int, span T) {
	r.fault(Fault{Kind: "pause", Relays: []int{relay}}, func() {
		r.cluster.signal(relay, syscall.SIGSTOP)
		time.Sleep(span)
		r.cluster.signal(relay, syscall.SIGCONT)
	})
}

// stutter stops a relay for 100 to 390 ms at a time, for 10 s, and lets it run from low to high in between.
func (r *run) stutter(relay int, low, high T) {
	r.fault(Fault{Kind: "stutter", Relays: []int{relay}, Share: float64(low+high) / float64(low+high+490*ms), Detail: fmt.Sprintf("runs %v to %v", low, high)}, func() {
		for until := r.now() + 10*second; r.now() < until; time.Sleep(r.between(low, high)) {
			r.cluster.signal(relay, syscall.SIGSTOP)
			time.Sleep(r.between(100*ms, 390*ms))
			r.cluster.signal(relay, syscall.SIGCONT)
		}
	})
}

// throttle holds each relay, for 10 s, to a share of the CPU that it used in the 3 s before. It gets its quota every 100 ms,
// on a beat of its own, and is stopped when that is gone. What it overdraws comes out of the next.
func (r *run) throttle(relays []int, share float64) {
	const period, measured = 100 * ms, 3 * second
	before := map[int]T{}
	for _, relay := range relays {
		before[relay] = r.cluster.cpu(relay)
	}
	time.Sleep(measured)
	quotas, texts := map[int]T{}, []string{}
	for _, relay := range relays {
		quotas[relay] = T(share * float64(r.cluster.cpu(relay)-before[relay]) * float64(period) / float64(measured))
		texts = append(texts, fmt.Sprintf("%.1f", quotas[relay].Seconds()*1e3))
	}
	r.fault(Fault{Kind: "throttle", Relays: relays, Share: share, Detail: fmt.Sprintf("to %.0f%%, which is %s ms in 100", 100*share, strings.Join(texts, " "))}, func() {
		var wg sync.WaitGroup
		for _, relay := range relays {
			until, beat := r.now()+10*second, r.now()+r.between(ms, period)
			wg.Go(func() {
				defer r.cluster.signal(relay, syscall.SIGCONT)
				for allowed := r.cluster.cpu(relay) + quotas[relay]*(beat-r.now())/period; r.now() < until; beat += period {
					if r.cluster.cpu(relay) < allowed {
						r.cluster.signal(relay, syscall.SIGCONT)
					}
					for left := allowed - r.cluster.cpu(relay); left > 0 && r.now() < beat; left = allowed - r.cluster.cpu(relay) {
						time.Sleep(min(max(left/2, ms/2), beat-r.now()))
					}
					if from := r.now(); from < beat {
						r.cluster.signal(relay, syscall.SIGSTOP)
						time.Sleep(min(beat, until) - from)
						r.mu.Lock()
						r.rec.Stops = append(r.rec.Stops, Stop{Span{from, r.now()}, relay})
						r.mu.Unlock()
					}
					allowed = min(allowed, r.cluster.cpu(relay)) + quotas[relay]
				}
			})
		}
		wg.Wait()
	})
}

func names(relays []int) string {
	var all []string
	for _, relay := range relays {
		all = append(all, relayName(relay))
	}
	return strings.Join(all, " ")
}

func (r *run) except(relays []int) []int {
	return slices.DeleteFunc(r.all(), func(relay int) bool { return slices.Contains(relays, relay) })
}

// partition loses what one side sends to the other, and unless it is one way, the reverse. Relays on neither side reach all.
func (r *run) partition(side, other []int, oneWay bool, span T) {
	f := Fault{Kind: "cut", Detail: names(side) + map[bool]string{false: " | ", true: " >| "}[oneWay] + names(other)}
	if len(side)+len(other) == r.cluster.size() && len(other) > len(side) {
		f.Detail = strings.Replace(f.Detail, names(other), "the rest", 1)
	} else if len(side)+len(other) == r.cluster.size() {
		f.Detail = strings.Replace(f.Detail, names(side), "the rest", 1)
	}
	for _, a := range side {
		for _, b := range other {
			f.Cut = append(f.Cut, [2]int{a, b})
			if !oneWay {
				f.Cut = append(f.Cut, [2]int{b, a})
			}
		}
	}
	r.fault(f, func() {
		r.proxy.block(f.Cut, +1)
		time.Sleep(span)
		r.proxy.block(f.Cut, -1)
	})
}

// isolate loses what a relay sends to the others (out), what they send to it (in), or both.
func (r *run) isolate(relay int, how string) {
	side, other := []int{relay}, r.except([]int{relay})
	if how == "in" {
		side, other = other, side
	}
	r.partition(side, other, how != "both", 5*second)
}

func (r *run) cutTrunk(a, b int, oneWay bool) {
	r.partition(relaysOf(a), relaysOf(b), oneWay, 6*second)
	time.Sleep(3 * second) // routes return to a trunk only some seconds after it does
}

// grey has all of a relay's links lose a share. It excuses no freeze.
func (r *run) grey(relay int, loss float64) {
	r.fault(Fault{Kind: "grey", Detail: fmt.Sprintf("%s, %.0f%% lost", relayName(relay), 100*loss)}, func() {
		r.proxy.setLosses(map[int]float64{relay: loss})
		hold()
		status, _ := r.request(relay, http.MethodGet, "/readyz", "", "", "")
		r.expect("survivors", "the readiness of grey "+relayName(relay), "503", fmt.Sprint(status))
		r.proxy.setLosses(nil)
	})
}

func hold() { time.Sleep(9 * second) }

func trunkNames(trunks [][2]int) (text string) {
	for _, t := range trunks {
		text += regionName(t[0]) + "-" + regionName(t[1]) + " "
	}
	return text
}

// squeeze limits trunks both ways, by their queue or by a policer. Below 1 Mbps one has no room for the base layers that cross it.
func (r *run) squeeze(bps float64, bucket int, during func(), trunks ...[2]int) {
	r.fault(Fault{Kind: "squeeze", Trunks: trunks, Capacity: bps, Detail: fmt.Sprintf("%s%.0f kbps, policer %d", trunkNames(trunks), bps/1e3, bucket)}, func() {
		r.proxy.reshape(trunks, func(l *Line) { l.Capacity, l.Bucket = bps, bucket })
		during()
		r.proxy.reshape(trunks, nil)
	})
}

// lag lets trunks fall behind, in steps that their links survive.
func (r *run) lag(by T, during func(), trunks ...[2]int) {
	r.fault(Fault{Kind: "lag", Trunks: trunks, Lag: by, Detail: fmt.Sprint(trunkNames(trunks), by)}, func() {
		for extra := 200 * ms; extra <= by; extra += 200 * ms {
			r.proxy.reshape(trunks, func(l *Line) { l.Delay += extra })
			time.Sleep(400 * ms)
		}
		during()
		r.proxy.reshape(trunks, nil)
		time.Sleep(by)
	})
}
