package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

// show is a second meeting beside the load, with a backstage and activity.
const show = "show"

const activityPath = "/api/v1/meetings/" + show + "/activity"

var backstage = register{room: show, kind: "backstage"}

// withShow runs faults while the show goes backstage and live in turn, and its people post and vote.
func withShow(faults func(*run)) func(*run) {
	return func(r *run) {
		for i := range 3 {
			r.guestSenderIn(show, i*4%r.cluster.size(), i < 2, false)
		}
		talkers := r.gatherTalkers()
		workloads := []func(){r.phases(), r.surprise, r.play, r.exportSome, r.retitle}
		for _, t := range talkers {
			workloads = append(workloads, t.act)
		}
		r.beside(func() { faults(r) }, workloads...)
		time.Sleep(rulingSpreads + second)
		r.expect("backstage", "some rehearsal was confirmed", "true", fmt.Sprint(slices.ContainsFunc(r.rec.Calls, func(c Call) bool { return c.confirmed() && c.Value != "" })))
		for _, relay := range r.all() {
			r.read(relay, backstage)
			r.expect("activity", "an export on "+relayName(relay)+" after the faults", "200", fmt.Sprint(r.export(relay, true)))
			r.expectUnsaved(relay, shy)
		}
	}
}

// phases is a director who goes backstage and live in turn.
func (r *run) phases() func() {
	number := 0
	return func() {
		number++
		r.write(r.anyRelay(), backstage, change{value: backstage.value(number), rank: number, sequence: fmt.Sprint("director:", number)})
		for range 4 {
			time.Sleep(r.between(100*ms, 1500*ms))
			r.read(r.anyOrNewest(), backstage)
		}
	}
}

// retitle edits the event, which must not change whether it is live.
func (r *run) retitle() {
	time.Sleep(r.between(2*second, 4*second))
	r.request(r.anyOrNewest(), http.MethodPut, "/api/v1/meetings/"+show+"/event", r.cluster.adminToken(), "application/json", asJSON(claims{"title": guestName(), "open": r.pick(2) == 0}))
}

// surprise is a speaker who stays for a moment, which often lies within one rehearsal.
func (r *run) surprise() {
	s := r.guestSenderIn(show, r.anyRelay(), r.pick(3) > 0, false)
	time.Sleep(r.between(200*ms, second))
	s.orders <- order{relay: r.anyOrNewest()}
	time.Sleep(r.between(500*ms, 1500*ms))
	s.leave()
}

func (r *run) play() {
	r.whep(show, r.anyOrNewest(), func(g Got) { r.rec.Played = append(r.rec.Played, g) })
}

// whep plays for 4 s, with a host's token. It holds the run's lock for each packet.
func (r *run) whep(room string, relay int, got func(Got)) {
	pc := newPeer(nil, func(data []byte) {
		var packet rtp.Packet
		if packet.Unmarshal(data) != nil || len(packet.Payload) < 2 {
			return
		}
		if packet.PayloadType == 97 {
			packet.Payload = packet.Payload[2:]
		}
		if tag, ok := readTag(packet.Payload, packet.PayloadType == 111); ok {
			r.mu.Lock()
			defer r.mu.Unlock()
			got(Got{At: r.now(), Tag: tag})
		}
	})
	defer pc.Close()
	addSlots(pc, webrtc.RTPCodecTypeVideo, 1)
	addSlots(pc, webrtc.RTPCodecTypeAudio, 1)
	pc.OnTrack(drainTrack)
	status, answer := r.request(relay, http.MethodPost, "/whep/"+room, r.cluster.token(room, guestName(), "host"), "application/sdp", offer(pc))
	if status == http.StatusCreated && pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(answer)}) == nil {
		time.Sleep(4 * second)
	}
	time.Sleep(100 * ms)
}

// request gives a status of zero if no whole reply came.
func (r *run) request(relay int, method, path, token, contentType, body string) (status int, reply []byte) {
	req, err := http.NewRequestWithContext(r.ctx, method, r.cluster.url(relay)+path, strings.NewReader(body))
	must(err)
	req.Close, req.Header = true, http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {contentType}}
	resp, err := (&http.Client{Timeout: 4 * second}).Do(req)
	if err != nil {
		return 0, nil
	}
	defer resp.Body.Close()
	reply, err = io.ReadAll(resp.Body)
	if err != nil {
		return 0, nil
	}
	return resp.StatusCode, reply
}

// minorities cuts two relays off, which must then confirm nothing, and crashes them before the cut heals.
func minorities(r *run) {
	for _, lost := range [][]string{{"kept", "kept"}, {"empty"}, {"old"}} {
		first, next := r.pair(false)
		side := []int{first, next}
		r.each(func() {
			r.heels(8*second, func() { r.partition(side, r.except(side), false, 13*second) }, func() { r.crashed(0, side[:len(lost)], second, lost...) })
		}, func() {})
	}
}

// loners cuts off each of several relays alone, where posts get no ack. Their authors move on when those crash.
// The posts come back with the kept disks. The last two relays stay dead.
func loners(r *run) {
	amid := func(relays []int, then func()) func() {
		return func() {
			r.heels(4*second, func() { r.together(relays, func(relay int) { r.split(10*second, relay)() }) }, then)
		}
	}
	var authors []func()
	var overtook atomic.Bool
	for relay := range 6 {
		t := r.newTalker(relay, guestName(), "host", false)
		authors = append(authors, func() {
			time.Sleep(600 * ms)
			t.mu.Lock()
			defer t.mu.Unlock()
			t.Stubborn = true
			if t.open == nil {
				t.open = t.post(0)
				overtook.CompareAndSwap(false, t.open.Acked != nil)
			}
		})
	}
	r.beside(func() {
		r.each(amid([]int{0, 1}, func() { r.crashed(0, []int{0, 1}, 4*second) }), amid([]int{2, 3}, func() { r.crashed(0, []int{2, 3}, second, "empty") }),
			amid([]int{2, 3}, func() { r.together([]int{2, 3}, func(relay int) { r.pause(relay, 8*second) }) }),
			amid([]int{4, 5}, func() { r.lose(4, 5) }), r.rest)
	}, authors...)
	r.expect("activity", "some post followed one with no ack", "true", fmt.Sprint(overtook.Load()))
}

// twoTabs has one subject vote in a busy meeting, and seconds later in a tab beyond a cut, which has been told lower versions.
func twoTabs(r *run) {
	tab := func(relay int, name, role string) *talker { return r.newTalker(relay, name, role, false) }
	host, first, other := tab(0, "hana", "host"), tab(1, "ann", "audience"), tab(2*perRegion, "ann", "audience")
	host.do(Message{Type: "post", Key: "0123456789abcdef", Item: &Item{Kind: "poll", Text: "poll", Options: []string{"a", "b"}}})
	poll := host.last.ID
	r.heels(2*second, r.split(10*second, relaysOf(2)...), func() {
		host.do(Message{Type: "vote", Target: poll, Choice: 1})
		first.do(Message{Type: "vote", Target: poll, Choice: 1})
		other.do(Message{Type: "vote", Target: poll, Choice: 2})
	})
	time.Sleep(rulingSpreads)
	r.expect("totals", "an export", "200", fmt.Sprint(r.export(0, true)))
}

func (r *run) expectUnsaved(relay int, text string) {
	saved, _ := os.ReadFile(filepath.Join(r.cluster.data(relay), "activity", "streams.log"))
	r.expect("activity", text+" on the disk of "+relayName(relay), "false", fmt.Sprint(strings.Contains(string(saved), text)))
}

// erasure erases beside a region that is cut off, and the relay that did so loses its disk.
func erasure(r *run) {
	far := relaysOf(2)
	post := func(text string, refusing ...int) {
		for _, relay := range r.all() {
			want := map[bool]string{false: "200", true: "503"}[slices.Contains(refusing, relay)]
			status, _ := r.request(relay, http.MethodPost, activityPath, r.cluster.adminToken(), "", asJSON(Message{Type: "post", Item: &Item{Kind: "chat", Text: text}}))
			r.expect("activity", "a post on "+relayName(relay), want, fmt.Sprint(status))
		}
	}
	post("erase-me")
	r.heels(3*second, r.split(16*second, far...), func() {
		post("erase-me", far...)
		status, _ := r.request(0, http.MethodDelete, activityPath, r.cluster.adminToken(), "", "")
		r.expect("activity", "an erasure beside disks that are out of reach", "202", fmt.Sprint(status))
		post("keep-me", far...)
		r.crash(0, second, "empty")
	})
	r.each(r.rest, func() { r.crashed(0, r.all(), 0) })
	for _, relay := range r.all() {
		_, body := r.request(relay, http.MethodGet, activityPath, r.cluster.adminToken(), "", "")
		r.expect("activity", "erased and later lines on "+relayName(relay), fmt.Sprint(0, r.cluster.size()-len(far)), fmt.Sprint(strings.Count(string(body), "erase-me"), strings.Count(string(body), "keep-me")))
		r.expectUnsaved(relay, "erase-me")
	}
}

// orphans has an author's post follow one that nobody can be shown: one that was lost before its ack, or deleted.
// It must be shown all the same, beside dead relays at the latest once they have been taken out.
func orphans(r *run) {
	author, readers := r.newTalker(0, "hana", "host", false), []*talker{r.newTalker(0, "ann", "audience", false), r.newTalker(2, "bob", "audience", false)}
	ask := func(text string, after *Place) {
		author.do(Message{Type: "post", Key: rand.Text(), After: after, Item: &Item{Kind: "question", Text: text}})
	}
	round := func(when string, meanwhile func()) {
		ask("first "+when, nil)
		first := *author.last
		author.do(Message{Type: "set_state", Target: first.ID, State: "deleted"})
		ask("after a deleted post "+when, &first)
		ask("after a lost post "+when, &Place{fmt.Sprintf("%016x", first.At), author.last.At + 1})
		readers = append(readers, r.newTalker(1, guestName(), "audience", false))
		meanwhile()
		time.Sleep(20 * second)
		for _, reader := range readers {
			for _, text := range []string{"after a deleted post " + when, "after a lost post " + when} {
				reader.mu.Lock()
				shown := slices.ContainsFunc(reader.known, func(item Item) bool { return item.Text == text })
				reader.mu.Unlock()
				r.expect("activity", fmt.Sprintf("%s is shown the question %q", reader.Name, text), "true", fmt.Sprint(shown))
			}
		}
	}
	time.Sleep(2 * second)
	round("in a calm", func() {})
	r.lose(4, 5)
	round("beside two dead relays", r.takeOutTheDead)
}
