package main

import (
	"net/http"
	"strings"
	"time"
)

// mute has a host join a relay and mute a guest. A later call of the result records it, and may first undo it.
func (r *run) mute(relay int, s *sender) (finish func(undo bool)) {
	host, got := r.enter(relay, Message{Token: r.cluster.token(s.Room, "host", "host")})
	defer host.close()
	if got != "ack" {
		return func(bool) {}
	}
	ruling := Ruling{Span: Span{From: r.now()}, Type: "mute", Kind: map[bool]string{false: "microphone", true: "camera"}[s.camera.on], Person: s.number}
	host.decide(&ruling, Message{Type: "mute", Kind: ruling.Kind, Participant: s.Name})
	if strings.HasPrefix(ruling.Reply, "nothing") || host.heard[len(host.heard)-1].Type == "closed" {
		ruling.Reply = undecided
	}
	return func(undo bool) {
		if undo {
			c, _ := r.callAPI(relay, http.MethodDelete, "/meetings/"+s.Room+"/attendees/"+s.Name+"/muted/"+ruling.Kind, change{})
			ruling.Lifted = Span{c.From, map[bool]T{false: never, true: c.To}[c.confirmed()]}
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.rec.Rulings = append(r.rec.Rulings, ruling)
	}
}

// hushed is somebody who talks, is muted, and talks on, also on another relay. Every second one is unmuted there.
func (r *run) hushed() {
	s := r.guestSender(r.anyRelay(), false, false)
	time.Sleep(2 * second)
	finish := r.mute(r.anyRelay(), s)
	time.Sleep(second)
	s.orders <- order{relay: r.anyRelay()}
	time.Sleep(2 * second)
	finish(r.pick(2) == 0)
	time.Sleep(2 * second)
	s.leave()
	time.Sleep(2 * second)
}

// mutedBeyond records a meeting whose only senders are cut off. A host mutes them meanwhile, and later unmutes the voice.
// It is read and exported. So it is again when all relays have restarted as the build under test, one holder with an empty disk.
func mutedBeyond(r *run) {
	const room = "idle-muted"
	far := 2 * perRegion
	camera, talker := r.guestSenderIn(room, far, true, true), r.guestSenderIn(room, far+1, false, true)
	host := r.guestViewer(0, room, true)
	take := r.tape(0, room, 1, func(take Take) {
		r.take = take
		r.insist(0, http.MethodPut, "/meetings/"+room+"/pin/"+asJSON(camera.camera.source.Load()), change{rank: 1})
		r.rest()
		var finish func(bool)
		r.heels(r.between(second, 5*second), r.split(16*second, relaysOf(2)...), func() {
			r.mute(0, camera)(false)
			finish = r.mute(0, talker)
		})
		r.each(r.rest, func() { finish(true) })
	})
	camera.leave()
	talker.leave()
	host.leave()
	r.playEveryCopy(*take)
	r.film(*take)
	for _, relay := range r.all() {
		r.cluster.upgrade(relay)
	}
	first := r.recorder(0)
	r.each(func() { r.crashed(0, append([]int{first}, r.except([]int{first})...), second, "empty") })
	r.playBack(*take, true)
	r.playEveryCopy(*take)
	r.film(*take)
}
