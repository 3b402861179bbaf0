package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

var guests atomic.Int32

func guestName() string { return fmt.Sprint("guest-", guests.Add(1)) }

// guestSender has a camera, or else a microphone that talks all the time. It returns when its media is up.
func (r *run) guestSender(relay int, camera, stubborn bool) *sender {
	return r.guestSenderIn(meeting, relay, camera, stubborn)
}

func (r *run) guestSenderIn(room string, relay int, camera, stubborn bool) *sender {
	s := &sender{client: r.newClient(&Person{Name: guestName(), Sender: true, Guest: true, Stubborn: stubborn}, room, "speaker", regionOf(relay)), talks: true}
	s.role, s.camera.on, s.microphone.on = s, camera, !camera
	s.start(relay)
	s.await(func(k *call) bool { return k.told && k.rec.MediaUp != 0 })
	return s
}

// guestViewer keeps trying to get in, whatever it is told.
func (r *run) guestViewer(relay int, room string, stubborn bool) *viewer {
	v := &viewer{client: r.newClient(&Person{Name: guestName(), Kind: "follow", Style: "view", Guest: true, Stubborn: stubborn}, room, "audience", regionOf(relay))}
	v.role, v.defiant = v, true
	v.choose()
	r.wg.Go(func() { v.live(relay) })
	v.await(func(k *call) bool { return k.told && k.rec.MediaUp != 0 })
	return v
}

func (c *client) quit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	if c.call != nil {
		c.call.end("quit")
	}
}

// company brings four cameras to a relay, and waits until they are listed and watched.
func (r *run) company(relay int) (all []*sender) {
	for range 4 {
		all = append(all, r.guestSender(relay, true, false))
	}
	time.Sleep(800 * ms)
	return all
}

// moveAndLeave has the first leave as soon as its next relay has answered, and the others when they have sent there for a while.
// Every second one leaves it to its first relay to close the connection.
func (r *run) moveAndLeave(all []*sender, to int) {
	var wg sync.WaitGroup
	for i, s := range all {
		stay := T(i*i) * r.between(ms, 40*ms)
		wg.Go(func() {
			s.orders <- order{to, i%2 == 1}
			s.await(func(k *call) bool { return k.number > 0 && k.answered && (i == 0 || k.rec.MediaUp != 0) })
			time.Sleep(stay)
			s.leave()
		})
	}
	wg.Wait()
}

// pair picks two relays, of one region or of two neighbours.
func (r *run) pair(apart bool) (first, next int) {
	first = r.pick(r.cluster.size())
	if apart {
		return first, (regionOf(first)+1)%r.cluster.regions*perRegion + r.pick(perRegion)
	}
	return first, regionOf(first)*perRegion + (first+1+r.pick(2))%perRegion
}

func leavePaused(r *run) {
	for i, span := range []T{300 * ms, 350 * ms, second, 2500 * ms} {
		first, next := r.pair(i%2 == 1)
		all := r.company(first)
		r.each(func() { r.heels(5*ms, func() { r.pause(first, span) }, func() { r.moveAndLeave(all, next) }) })
		first, next = r.pair(i%2 == 0)
		all = r.company(first)
		r.each(func() {
			r.heels(r.between(10*ms, 120*ms), func() { r.moveAndLeave(all, next) }, func() { r.pause(next, span) })
		})
		first, next = r.pair(true)
		gateway := r.proxy.gateway(regionOf(next))
		all = r.company(first)
		if next == gateway {
			next = regionOf(next)*perRegion + (next+1)%perRegion
		}
		r.each(func() { r.heels(5*ms, func() { r.pause(gateway, span) }, func() { r.moveAndLeave(all, next) }) })
	}
}

// leaveLagging moves senders into, out of, inside and past region b.
func leaveLagging(r *run) {
	traffic := func() {
		var wg sync.WaitGroup
		for _, way := range [][2]int{{0, 1}, {1, 0}, {1, 1}, {0, 2}, {2, 1}, {1, 2}} {
			first := way[0]*perRegion + r.pick(perRegion)
			next := way[1]*perRegion + (first+1+r.pick(2))%perRegion
			wg.Go(func() {
				all := r.company(first)
				time.Sleep(2 * second)
				r.moveAndLeave(all, next)
			})
			time.Sleep(700 * ms)
		}
		wg.Wait()
		time.Sleep(4 * second)
	}
	r.each(func() { r.lag(600*ms, traffic, trunkOf(0, 1)) },
		func() { r.lag(3*second, traffic, trunkOf(0, 1)) },
		func() { r.lag(2*second, traffic, trunkOf(0, 1), trunkOf(1, 2)) })
	r.rest()
}

// leaveCut has senders whose sessions are saved in region b send from region c. Then b is cut off, they move back there and leave,
// and viewers who have seen them end move to c. In the second round the senders leave it to their relay in c to close the connection.
func leaveCut(r *run) {
	for _, lingers := range []bool{false, true} {
		all, witnesses := r.company(3), []*viewer{r.guestViewer(4, meeting, true), r.guestViewer(5, meeting, true)}
		for _, s := range all {
			s.orders <- order{relay: 6}
		}
		time.Sleep(2 * second)
		r.each(func() {
			r.heels(100*ms, func() { r.partition(relaysOf(1), r.except(relaysOf(1)), false, 5*second) }, func() {
				for _, s := range all {
					s.orders <- order{4, lingers}
					s.await(func(k *call) bool { return k.relay == 4 && k.told && k.rec.MediaUp != 0 })
					s.leave()
				}
				time.Sleep(300 * ms)
				for i, v := range witnesses {
					v.orders <- order{relay: 7 + i}
				}
			})
		})
		for _, v := range witnesses {
			v.quit()
		}
	}
}

// rule brings five guests to one relay and two hosts to another. While trouble runs, the hosts mute a microphone and a camera,
// send a speaker back, remove a viewer and end another meeting. Then the senders move, and the viewers try every relay.
func (r *run) rule(guestRelay, hostRelay int, trouble func(rulings func())) {
	side := "side-" + guestName()
	talker, shown, sentBack := r.guestSender(guestRelay, false, true), r.guestSender(guestRelay, true, true), r.guestSender(guestRelay, false, true)
	removed, outsider := r.guestViewer(guestRelay, meeting, true), r.guestViewer(guestRelay, side, true)
	time.Sleep(second)
	host, _ := r.enter(hostRelay, Message{Token: r.cluster.token(meeting, "host", "host")})
	sideHost, _ := r.enter(hostRelay, Message{Token: r.cluster.token(side, "host", "host")})
	var ending Ruling
	trouble(func() {
		var wg sync.WaitGroup
		wg.Go(func() { ending = sideHost.rule(outsider.client, Message{Type: "end_meeting"}) })
		host.rule(talker.client, Message{Type: "mute", Kind: "microphone"})
		host.rule(shown.client, Message{Type: "mute", Kind: "camera"})
		host.rule(sentBack.client, Message{Type: "set_role", Role: "audience"})
		host.rule(removed.client, Message{Type: "remove"})
		wg.Wait()
	})
	host.close()
	sideHost.close()
	time.Sleep(rulingSpreads + second)
	if refused := ending.Reply == "no_quorum" && !ending.Applied; refused || ending.Reply == "unconfirmed" {
		for relay := 0; refused && relay < r.cluster.size(); relay++ {
			r.tryJoin("rulings", "a meeting whose ending was refused", "ack", relay, Message{Token: outsider.token})
		}
		sideHost, _ = r.enter(hostRelay, Message{Token: r.cluster.token(side, "host", "host")})
		sideHost.rule(outsider.client, Message{Type: "end_meeting"})
		sideHost.close()
	}
	for _, s := range []*sender{talker, shown} {
		s.orders <- order{relay: r.pick(r.cluster.size())}
	}
	for relay := range r.cluster.size() {
		r.tryJoin("rulings", "a removed person", "removed", relay, Message{Token: r.cluster.token(meeting, removed.Name, "speaker")})
		r.tryJoin("rulings", "an ended meeting", "meeting_ended", relay, Message{Token: outsider.token})
	}
	time.Sleep(second)
	for _, s := range []*sender{talker, shown, sentBack} {
		s.leave()
	}
	time.Sleep(300 * ms)
	for _, c := range []*client{talker.client, shown.client, sentBack.client, removed.client, outsider.client} {
		c.quit()
	}
}

// rule records a ruling. The ending of a meeting may close the host's own connection before its reply.
func (c *caller) rule(on *client, m Message) Ruling {
	ruling := Ruling{Span: Span{From: c.run.now()}, Type: m.Type, Kind: m.Kind, Person: on.number}
	if m.Type != "end_meeting" {
		m.Participant = on.Name
	}
	c.decide(&ruling, m)
	c.run.mu.Lock()
	defer c.run.mu.Unlock()
	c.run.rec.Rulings = append(c.run.rec.Rulings, ruling)
	return ruling
}

// decide makes a request, and fills in its reply.
func (c *caller) decide(ruling *Ruling, m Message) {
	ruling.Reply, ruling.To = c.ask(m), c.run.now()
	if ruling.Reply == "ack" || ruling.Reply == "no_quorum" {
		reply := c.heard[len(c.heard)-1]
		ruling.Relay, ruling.Unreached, ruling.Applied, ruling.Held = c.door.relay, reply.Unreached, reply.Applied, reply.Held
	}
}

// after kills relays at the last acknowledgement of some rulings.
func (r *run) after(relays []int, down T, disks ...string) func(func()) {
	return func(rulings func()) {
		rulings()
		r.crashed(0, relays, down, disks...)
	}
}

// amid makes rulings a second into a fault.
func (r *run) amid(fault func()) func(func()) {
	return func(rulings func()) { r.heels(second, fault, rulings) }
}
