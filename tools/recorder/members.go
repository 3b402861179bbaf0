package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// Roster is one relay's reply to GET /relays, when the members have had time to settle.
type Roster struct {
	At      T
	Relay   int
	Members []Member
}

type Member struct {
	Name, Stage string
	Voter       bool
}

// firstRelays of each region run from the start, where others can join.
const firstRelays = 3

func zoneOf(relay int) string { return fmt.Sprint("zone-", relay%3) }

func (c *cluster) listed(relay int) bool {
	return !c.joins || !c.founded && relay%perRegion < firstRelays
}

func (c *cluster) members() (relays []int) {
	for relay := range c.size() {
		if !c.absent[relay].Load() {
			relays = append(relays, relay)
		}
	}
	return relays
}

// near is the relay itself, or as a load balancer would have it, the next member.
func (c *cluster) near(relay int) int {
	for _, other := range slices.Concat([]int{relay, regionOf(relay)*perRegion + (relay+firstRelays)%perRegion}, relaysOf(regionOf(relay)), c.members()) {
		if !c.absent[other].Load() {
			return other
		}
	}
	return relay
}

// arguments has every second relay that joins later take its settings from the cluster.
func (c *cluster) arguments(relay int) []string {
	args := []string{"relay", "--name", relayName(relay), "--config", c.file()}
	if c.listed(relay) {
		return args
	}
	if relay%perRegion >= firstRelays && relay%2 == 1 {
		args = append(args[:3], "--key-file", filepath.Join(c.dir, "cluster.key"))
	} else if c.founded {
		args = append(args, "--founders", "a-1,a-2,a-3")
	}
	for other := range c.size() {
		args = append(args, "--join", c.url(other))
	}
	return append(args, "--region", regionName(regionOf(relay)), "--zone", zoneOf(relay), "--host", "127.0.0.1", "--data-dir", c.data(relay), "--link-listen", c.addr(relay, linkPort),
		"--link-advertise", c.addr(relay, proxyPort), "--media-listen", c.addr(relay, mediaPort), "--http-listen", c.addr(relay, httpPort))
}

// command runs one of the build's, with the cluster file.
func (r *run) command(args ...string) (string, error) {
	out, err := exec.CommandContext(r.ctx, r.cluster.binary, append(args, "--config", r.cluster.file())...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, out)
	}
	return string(out), err
}

func (r *run) together(relays []int, do func(relay int)) {
	var steps []func()
	for _, relay := range relays {
		steps = append(steps, func() { do(relay) })
	}
	r.heels(0, steps...)
}

func (r *run) inQuickTurn(do func(relay int), relays ...int) {
	gap := r.between(300*ms, 900*ms)
	r.together(relays, func(relay int) {
		time.Sleep(gap * T(slices.Index(relays, relay)))
		do(relay)
	})
}

func (r *run) join(disk string, relays ...int) {
	r.fault(Fault{Kind: "join", Relays: relays, Detail: disk + " disk"}, func() {
		r.together(relays, func(relay int) {
			r.cluster.setDisk(relay, disk)
			r.proxy.setClosed(relay, relaysOf(regionOf(relay)), false)
			r.cluster.upgrade(relay)
			r.cluster.start(relay)
			r.expect("members", "a join within 30 s", "<nil>", fmt.Sprint(r.cluster.awaitReady(relay, 30*second)))
			r.cluster.absent[relay].Store(false)
		})
	})
}

// leave has relays leave for good, all at once.
func (r *run) leave(relays ...int) {
	r.fault(Fault{Kind: "drain", Relays: relays, ForGood: true, Detail: "to leave"}, func() {
		r.together(relays, func(relay int) {
			p, outcome := r.cluster.process(relay), "still running after 60 s"
			p.told.Store(true)
			if r.cluster.listed(relay) {
				go func() { _, _ = r.command("drain", "--leave", "--name", relayName(relay)) }() // the relay's own exit is judged
			} else {
				r.cluster.signal(relay, syscall.SIGTERM)
			}
			select {
			case <-p.exited:
				outcome = fmt.Sprint("exit with error ", p.err)
			case <-time.After(60 * second):
				<-r.cluster.signal(relay, syscall.SIGKILL)
			}
			r.expect("members", "the leave of "+relayName(relay), "exit with error <nil>", outcome)
			r.cluster.absent[relay].Store(true)
		})
	})
}

// lose kills relays for good.
func (r *run) lose(relays ...int) {
	r.fault(Fault{Kind: "crash", Relays: relays, ForGood: true, Detail: "for good"}, func() {
		r.together(relays, func(relay int) {
			<-r.cluster.signal(relay, syscall.SIGKILL)
			r.cluster.absent[relay].Store(true)
		})
	})
}

// get reads a reply of the admin API.
func (r *run) get(relay int, path string, into any) (status int) {
	status, body := r.request(relay, http.MethodGet, "/api/v1"+path, r.cluster.adminToken(), "", "")
	if status == http.StatusOK {
		must(json.Unmarshal(body, into))
	}
	return status
}

// muster records every member's roster, once they are right or after 20 s.
func (r *run) muster() {
	members := r.all()
	rosters := make([]Roster, len(members))
	for until := r.now() + 20*second; r.now() < until; time.Sleep(500 * ms) {
		at := r.now()
		r.together(members, func(relay int) {
			var reply struct{ Relays []Member }
			r.get(relay, "/relays", &reply)
			rosters[slices.Index(members, relay)] = Roster{at, relay, reply.Relays}
		})
		if !slices.ContainsFunc(rosters, func(one Roster) bool { return one.fault(rosters[0], members) != "" }) {
			break
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.Rosters = append(r.rec.Rosters, rosters...)
}

// sleeper is a session whose client leaves or just goes away, and asks after it up to 40 s later, until it has an answer.
func (r *run) sleeper(faults context.Context) {
	h := &hopper{run: r, token: r.cluster.token("idle-3", guestName(), "audience"), stated: 7}
	relay, got := r.anyRelay(), ""
	h.now, got = r.enter(relay, Message{Token: h.token, View: &View{Version: 1}})
	h.note("join on "+relayName(relay), got)
	if got == "ack" && h.ask(Message{Type: "view", View: &View{Version: h.stated}}) == "ack" {
		h.held = h.stated
		if r.pick(3) == 0 {
			h.leaving = true
			h.left = h.ask(Message{Type: "leave"}) == "ack"
		}
	}
	h.now.close()
	if h.held == 0 {
		time.Sleep(500 * ms)
		return
	}
	until := r.now() + 85*second
	sleep(faults, r.between(second, 40*second))
	for got = ""; got != "ack" && got != "ended" && r.now() < until; time.Sleep(second) {
		got = h.resume(r.anyOrNewest(), len(h.tokens)-1)
		h.now.close()
	}
	h.expect("a session that was away is wrongly answered", h.left && got != "ended" || !h.leaving && got != "ack")
}

// withEverything runs faults under every kind of confirmed data: sessions, rulings, posts, votes, webhook events and recordings.
func withEverything(faults func(*run)) func(*run) {
	return withRecordings(withShow(func(r *run) {
		ctx, cancel := context.WithCancel(r.ctx)
		workloads := append(slices.Repeat([]func(){func() { r.sleeper(ctx) }}, 30), r.briefMeeting, r.callRoll, r.visitor, r.reread, func() {
			r.inTurn(true)
			r.heldUp()
			time.Sleep(500 * ms)
		})
		r.beside(func() { faults(r); cancel() }, workloads...)
		r.awaitEvents()
		r.readAll()
		r.takeAttendance()
	}))
}

// inEach is the relays at some places of every region.
func (r *run) inEach(places ...int) (relays []int) {
	for region := range r.cluster.regions {
		for _, place := range places {
			relays = append(relays, region*perRegion+place)
		}
	}
	return relays
}

// replaceAll replaces every relay at once, and again under the first names with empty disks. Then the power is cut.
func replaceAll(r *run) {
	first, next := r.inEach(0, 1, 2), r.inEach(3, 4, 5)
	r.each(r.rest, func() { r.join("empty", next...); r.leave(first...); r.muster() },
		func() { r.join("empty", first...); r.leave(next...); r.muster() },
		func() { r.crashed(0, r.all(), second); r.muster() })
}

// troubledLeaves has leaves beside a crash, a cut and a pause, and those who have left return with old and kept disks.
func troubledLeaves(r *run) {
	r.each(func() { r.join("empty", r.inEach(3, 4)...) },
		func() {
			r.heels(r.between(0, 2*second), func() { r.leave(0, 1) }, func() { r.crash(3, 2*second, "empty") })
			r.muster()
		},
		func() {
			r.heels(r.between(0, 2*second), func() { r.leave(6, 7) }, r.split(8*second, relaysOf(1)...))
			r.muster()
		},
		func() {
			r.heels(r.between(0, second), func() { r.leave(12, 15) }, func() { r.pause(12, 5*second) })
			r.muster()
		},
		func() {
			r.heels(0, func() { r.join("old", 0, 6) }, func() { r.join("kept", 1, 12) }, func() { r.leave(2, 8) })
			r.muster()
		})
}

// troubledHeirs has relays lose their disks, one at a time, while others hand on to them. Then leaves come under a second apart.
func troubledHeirs(r *run) {
	handOn := func(heir int, disk string, leavers ...int) func() {
		return func() {
			r.heels(r.between(300*ms, 3*second), func() { r.leave(leavers...) }, func() { r.crash(heir, 50*ms, disk) })
			r.muster()
		}
	}
	r.each(r.rest, func() { r.join("empty", 3, 4, 5, 6, 7) }, handOn(3, "empty", 0, 1), r.cluster.snapshot, handOn(5, "old", 2, 4),
		func() { r.join("empty", 0, 1, 2) },
		func() { r.inQuickTurn(func(relay int) { r.leave(relay) }, 3, 5, 6); r.crashed(0, r.all(), second) }, r.muster)
}

// newcomers has relays join and return, while a region whose trunks lag confirms changes that are at once read and overwritten on them.
func newcomers(r *run) {
	fresh := []int{0, 3, 4}
	race := func() {
		g, far, relay := r.freshRegister(), 2*perRegion+r.pick(firstRelays), fresh[r.pick(len(fresh))]
		first := r.write(far, g, change{value: g.value(0), rank: 1, sequence: "first:1"})
		if first.confirmed() && r.write(far, g, change{value: g.value(1), rank: 3, sequence: "other:1"}).confirmed() {
			r.heels(0, func() { r.read(relay, g) }, func() { r.write(relay, g, change{value: g.value(0), rank: 2, ifMatch: first.ETag, sequence: "late:1"}) })
		}
	}
	churn := func() {
		for range 2 {
			r.join("empty", fresh...)
			time.Sleep(2 * second)
			r.leave(fresh...)
		}
	}
	r.leave(0)
	r.beside(func() { churn(); r.lag(400*ms, churn, trunkOf(0, 2), trunkOf(1, 2)) }, slices.Repeat([]func(){race}, 24)...)
	r.muster()
}

// voters are those of the last roster.
func (r *run) voters() (relays []int) {
	r.muster()
	for _, m := range r.rec.Rosters[len(r.rec.Rosters)-1].Members {
		if m.Voter {
			relays = append(relays, relayNumber(m.Name))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

// votersDisks loses the disks of two voters in different regions while relays join and leave, and cuts the power during a join.
func votersDisks(r *run) {
	two := func() []int {
		voters := slices.DeleteFunc(r.voters(), func(relay int) bool { return relay%perRegion >= firstRelays })
		voters = append(voters, 0, perRegion)
		return []int{voters[0], voters[slices.IndexFunc(voters, func(relay int) bool { return regionOf(relay) != regionOf(voters[0]) })]}
	}
	amid := func(change func(), victims []int, disks ...string) {
		r.heels(r.between(100*ms, 700*ms), change, func() { r.crashed(0, victims, second, disks...) })
		r.rest()
	}
	amid(func() { r.join("empty", r.inEach(3)...) }, two(), "empty", "old")
	amid(func() { r.leave(r.inEach(3)...) }, two(), "old", "empty")
	victims := two()
	amid(func() { r.join("empty", r.inEach(4)...) }, append(victims, r.except(victims)...), "empty", "old")
	r.each(func() { r.leave(r.inEach(0)...) }, r.muster)
}

// takenOut has one relay die and another cut off until both are taken out. They return with their disks.
func takenOut(r *run) {
	r.each(func() { r.join("empty", r.inEach(3)...) }, r.rest, func() {
		r.lose(3)
		r.split(195*second, 9)()
		r.muster()
	}, func() { r.join("kept", 3) }, func() { r.leave(0, 6); r.muster() })
}

func (r *run) takeOutTheDead() {
	_, err := r.command("recover", "--url", r.cluster.url(1))
	r.expect("members", "trunkline recover", "<nil>", fmt.Sprint(err))
	r.muster()
}

// recovered loses a region for good, has the operator say so, and builds it anew.
func recovered(r *run) {
	r.each(r.rest, r.rest, func() { r.lose(12, 13, 14) }, r.takeOutTheDead,
		func() { r.join("empty", 15, 16) }, func() { r.join("kept", 12, 13, 14) }, r.muster)
}
