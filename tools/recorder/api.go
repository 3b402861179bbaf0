package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Call is one read or change of a register: a ruling, a pin or an ending. The value of one that was never set is empty.
type Call struct {
	Span
	Relay           int
	Register, Value string
	Rank            int    // of a change: of two, docs/api.md#versions has the higher stand. A read has none.
	How             string // its headers, or that a join has read it
	Host            bool   // a host is not refused for an overtaken request, which just has no effect
	Status          int    // zero if no reply came
	ETag            string
	Unreached       []string
	Promise         string // unless it is versions
	Applied, Held   bool   // it is refused, but is in force; as a hold
}

func (c Call) confirmed() bool {
	return c.Status == http.StatusNoContent || c.Status == http.StatusAccepted
}

// register is something that the API changes.
type register struct{ room, who, kind string }

func (g register) path() string {
	switch g.kind {
	case "pin", "generation", "backstage":
		return "/meetings/" + g.room + "/" + g.kind
	case "muted":
		return "/meetings/" + g.room + "/attendees/" + g.who + "/muted/camera"
	}
	return "/meetings/" + g.room + "/attendees/" + g.who + "/" + g.kind
}

// value is one of a ruling's two values, in turn.
func (g register) value(turn int) string {
	if g.kind == "role" {
		return []string{"audience", "speaker"}[turn%2]
	}
	return []string{"", "yes"}[turn%2]
}

func (g register) request(value string) (method, path string) {
	switch {
	case g.kind == "generation":
		return http.MethodDelete, "/meetings/" + g.room
	case g.kind == "removed" && value == "":
		return http.MethodPost, strings.TrimSuffix(g.path(), "removed") + "readmit"
	case g.kind == "removed":
		return http.MethodDelete, strings.TrimSuffix(g.path(), "/removed")
	case value == "":
		return http.MethodDelete, g.path()
	case g.kind == "muted" || g.kind == "backstage":
		return http.MethodPut, g.path()
	}
	return http.MethodPut, g.path() + "/" + value
}

// change is a request as its caller meant it.
type change struct {
	value             string
	rank              int
	ifMatch, sequence string
	token, body       string // the first is an admin's by default
}

type apiReply struct {
	Removed, Muted, Backstage bool
	Applied, Held             bool
	Role                      string
	Source                    uint32
	Generation                uint64
	Unreached                 []string
	Scene                     Scene
	Meeting                   string
	Events                    []Organised
}

// callAPI has a connection of its own for each request, so that net/http repeats none.
func (r *run) callAPI(relay int, method, path string, w change) (c Call, reply apiReply) {
	patience := 6 * second             // a decision may wait 5 s for a leader
	if strings.Count(path, "/") == 2 { // an ending replies after 5 s
		patience += 5 * second
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, r.cluster.url(relay)+"/api/v1"+path, strings.NewReader(w.body))
	must(err)
	req.Close = true
	for name, value := range map[string]string{"Authorization": "Bearer " + cmp.Or(w.token, r.cluster.adminToken()), "If-Match": w.ifMatch, "Trunkline-Sequence": w.sequence} {
		if value != "" {
			req.Header.Set(name, value)
		}
	}
	c = Call{Span: Span{From: r.now()}, Relay: relay, Value: w.value, Rank: w.rank, How: strings.TrimSpace(w.ifMatch + " " + w.sequence)}
	if resp, err := http.DefaultClient.Do(req); err == nil {
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusNoContent || json.NewDecoder(resp.Body).Decode(&reply) == nil {
			c.Applied, c.Held = reply.Applied, reply.Held
			c.Status, c.ETag, c.Unreached = resp.StatusCode, resp.Header.Get("ETag"), reply.Unreached
		}
	}
	c.To = r.now()
	if c.Status == 0 {
		time.Sleep(100 * ms) // a dead relay refuses at once
	}
	return c, reply
}

func (r *run) noteCall(register string, c Call) Call {
	r.mu.Lock()
	defer r.mu.Unlock()
	c.Register = register
	r.rec.Calls = append(r.rec.Calls, c)
	return c
}

func (r *run) write(relay int, g register, w change) Call {
	method, path := g.request(w.value)
	c, _ := r.callAPI(relay, method, path, w)
	return r.noteCall(g.path(), c)
}

func (r *run) read(relay int, g register) Call {
	c, reply := r.callAPI(relay, http.MethodGet, g.path(), change{})
	switch {
	case reply.Removed || reply.Muted || reply.Backstage || reply.Generation > 1:
		c.Value = "yes"
	case reply.Source != 0:
		c.Value = fmt.Sprint(reply.Source)
	default:
		c.Value = reply.Role
	}
	return r.noteCall(g.path(), c)
}

// readByJoin takes a refusal for a removal or an ending as that register's value.
func (r *run) readByJoin(relay int, register, token string) {
	c := Call{Span: Span{From: r.now()}, Relay: relay, How: "a join"}
	guest, got := r.enter(relay, Message{Token: token})
	switch got {
	case "removed", "meeting_ended":
		c.Status, c.Value = http.StatusOK, "yes"
	case "ack":
		c.Status = http.StatusOK
		guest.ask(Message{Type: "leave"})
	}
	guest.close()
	c.To = r.now()
	r.noteCall(register, c)
}

func (r *run) anyRelay() int { return r.cluster.near(r.pick(r.cluster.size())) }

func (r *run) anyOrNewest() int {
	return []int{r.anyRelay(), r.cluster.near(int(r.cluster.newest.Load()))}[r.pick(2)]
}

// again has something read now on any relay, once more at some later time, and on every relay when the faults are over.
func (r *run) again(read func(relay int)) {
	read(r.anyRelay())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = append(r.reads, read)
}

// reread reads something of the past, with a preference for a relay that has just started.
func (r *run) reread() {
	r.mu.Lock()
	reads := r.reads
	r.mu.Unlock()
	if len(reads) > 0 {
		reads[r.pick(len(reads))](r.anyOrNewest())
	}
	time.Sleep(20 * ms)
}

func (r *run) readAll() {
	var steps []func()
	for _, relay := range r.all() {
		steps = append(steps, func() {
			for _, read := range r.reads {
				read(relay)
			}
			r.expect("versions", "a read on "+relayName(relay)+" after the faults", "200", fmt.Sprint(r.read(relay, pin).Status))
		})
	}
	r.heels(0, steps...)
}

// freshRegister is a ruling about somebody new, in the running meeting or in one that is empty.
func (r *run) freshRegister() register {
	return register{[]string{meeting, "idle-1", "idle-2"}[r.pick(3)], guestName(), []string{"removed", "muted", "role"}[r.pick(3)]}
}

func (r *run) watch(g register) {
	r.again(func(relay int) { r.read(relay, g) })
	if g.kind == "removed" {
		r.readByJoin(r.anyRelay(), g.path(), r.cluster.token(g.room, g.who, "audience"))
	}
}

// shuffledNumbers is one caller whose four requests arrive in any order, in turn or all at once, and one of them twice.
func (r *run) shuffledNumbers() {
	g, numbers, seen := r.freshRegister(), []int{1, 2, 3, 4, 1 + r.pick(4)}, ""
	if r.pick(2) == 0 {
		seen = r.read(r.anyRelay(), g).ETag
	}
	var steps []func()
	for len(numbers) > 0 {
		i := r.pick(len(numbers))
		n := numbers[i]
		numbers = slices.Delete(numbers, i, i+1)
		steps = append(steps, func() {
			r.write(r.anyRelay(), g, change{value: g.value(n + 1), rank: n, ifMatch: seen, sequence: fmt.Sprint("numbers:", n)})
			r.read(r.anyRelay(), g)
		})
	}
	if r.pick(2) == 0 {
		r.heels(r.between(0, 30*ms), steps...)
	} else {
		for _, step := range steps {
			step()
		}
	}
	r.watch(g)
}

// hostRules has a host join a relay, and mute by an odd rank or unmute by an even one. A repeat names the version that it first did.
func (r *run) hostRules(relay int, g register, rank int, sequence string, versions map[string]uint64) Call {
	c := Call{Relay: relay, Value: g.value(rank), Rank: rank, How: sequence, Host: true}
	host, got := r.enter(c.Relay, Message{Token: r.cluster.token(g.room, "host-"+g.who, "host")})
	defer host.close()
	time.Sleep(200 * ms)
	if got != "ack" || host.ask(Message{Type: "recall"}) != "ack" { // it has now read the version
		return c
	}
	if _, repeat := versions[sequence]; !repeat {
		versions[sequence] = slices.MaxFunc(host.heard, func(a, b Message) int { return cmp.Compare(a.Version, b.Version) }).Version
	}
	c.From = r.now()
	got = host.ask(Message{Type: []string{"unmute", "mute"}[rank%2], Participant: g.who, Kind: "camera", Sequence: sequence, Version: versions[sequence]})
	if reply := host.heard[len(host.heard)-1]; got == "ack" || got == "no_quorum" {
		c.Status = map[string]int{"ack": http.StatusAccepted, "no_quorum": http.StatusServiceUnavailable}[got]
		c.Unreached, c.Applied, c.Held = reply.Unreached, reply.Applied, reply.Held
	}
	c.To = r.now()
	return r.noteCall(g.path(), c)
}

// hostNumbers is a host whose second request is overtaken by her third.
func (r *run) hostNumbers() {
	g, versions := register{"idle-1", guestName(), "muted"}, map[string]uint64{}
	for _, n := range []int{1, 3, 2} {
		r.hostRules(r.anyRelay(), g, n, fmt.Sprint("host:", n), versions)
	}
	r.watch(g)
}

// laggard is a relay that lacks a change, or else any.
func (r *run) laggard(c Call) int {
	if len(c.Unreached) > 0 && !slices.Contains(c.Unreached, newRelays) {
		return relayNumber(c.Unreached[r.pick(len(c.Unreached))])
	}
	return r.anyRelay()
}

// hostRepeats is a host who repeats her mute after a failover, when another host has seen it and undone it.
func (r *run) hostRepeats() {
	g, versions := register{"idle-2", guestName(), "muted"}, map[string]uint64{}
	defer r.watch(g)
	first := r.hostRules(r.anyRelay(), g, 1, "ada:1", versions)
	if !first.confirmed() {
		return
	}
	if other := r.hostRules(first.Relay, g, 2, "bo:1", versions); other.confirmed() {
		r.hostRules(r.laggard(other), g, 1, "ada:1", versions)
	}
}

// callerRepeats is the same at the API with no If-Match, where the late request is a repeat or has a lower number.
func (r *run) callerRepeats() {
	g := r.freshRegister()
	defer r.watch(g)
	first := r.write(r.anyRelay(), g, change{value: g.value(0), rank: 2, sequence: "ada:2"})
	if !first.confirmed() {
		return
	}
	if other := r.write(first.Relay, g, change{value: g.value(1), rank: 3, sequence: "bo:1"}); other.confirmed() {
		n := 1 + r.pick(2)
		r.write(r.laggard(other), g, change{value: g.value(0), rank: n, sequence: fmt.Sprint("ada:", n)})
	}
}

// heldUp is a request with If-Match that arrives when another caller has changed the ruling.
func (r *run) heldUp() {
	g := r.freshRegister()
	defer r.watch(g)
	first := r.write(r.anyRelay(), g, change{value: g.value(0), rank: 1, sequence: "first:1"})
	if first.confirmed() && r.write(r.anyRelay(), g, change{value: g.value(1), rank: 3, sequence: "other:1"}).confirmed() {
		r.write(r.anyRelay(), g, change{value: g.value(0), rank: 2, ifMatch: first.ETag, sequence: []string{"late:1", "first:2", ""}[r.pick(3)]})
	}
}

// inTurn is callers who each wait for the one before. With versions, each names the ETag that it left.
func (r *run) inTurn(versions bool) {
	g, seen := r.freshRegister(), ""
	defer r.watch(g)
	for turn := 1; turn <= 3; turn++ {
		w := change{value: g.value(turn), rank: turn}
		if versions {
			w.ifMatch, w.sequence = seen, fmt.Sprintf("caller-%d:1", turn)
		}
		c := r.write(r.anyRelay(), g, w)
		if !c.confirmed() {
			return
		}
		seen = c.ETag
	}
}

// pinSender has the caller of that number pin a steady sender's camera. Every fifth number frees the floor.
func (r *run) pinSender(number int) Call {
	w := change{rank: number, sequence: fmt.Sprint("director:", number)}
	if number%5 != 0 {
		w.value = fmt.Sprint(r.senders[number%len(r.senders)].camera.source.Load())
	}
	return r.write(r.anyRelay(), pin, w)
}

var pin = register{room: meeting, kind: "pin"}

// pins is a caller whose every second request is overtaken by the next.
func (r *run) pins() func() {
	number := 0
	return func() {
		number += 2
		r.pinSender(number)
		r.read(r.anyRelay(), pin)
		r.pinSender(number - 1)
		r.read(r.anyRelay(), pin)
		time.Sleep(second)
	}
}

// generations ends a meeting, and wants the old generation's token void whatever its date, and the new one's good.
// A repeat of the ending, and another caller's that was held up, must not end the next meeting.
func (r *run) generations() {
	g := register{room: "ended-" + guestName(), kind: "generation"}
	claim := func(generation string, dated time.Duration) string {
		n, err := strconv.ParseUint(strings.Trim(generation, `"`), 10, 64)
		must(err)
		return r.cluster.sign("entry", map[string]any{"meeting": g.room, "sub": guestName(), "role": "audience", "meeting_generation": n, "iat": time.Now().Add(dated).Unix()})
	}
	before := r.read(r.anyRelay(), g)
	if before.Status != http.StatusOK {
		time.Sleep(100 * ms)
		return
	}
	ending := change{value: "yes", rank: 2, ifMatch: before.ETag, sequence: "closer:1"}
	ended := r.write(r.anyRelay(), g, ending)
	r.again(func(relay int) { r.readByJoin(relay, g.path(), claim(before.ETag, 0)) })
	after := r.read(r.anyRelay(), g)
	if !ended.confirmed() || after.Status != http.StatusOK || len(after.Unreached) > 0 {
		return
	}
	r.write(r.anyRelay(), g, change{value: "yes", rank: 1, ifMatch: before.ETag, sequence: "late:1"})
	r.write(r.anyRelay(), g, ending)
	r.again(func(relay int) { r.readByJoin(relay, g.path()+"/next", claim(after.ETag, -10*time.Minute)) })
}

// heldUpRequests has a request with no version wait in a stopped relay, while a later one is confirmed on another.
func heldUpRequests(r *run) {
	for _, span := range []T{1200 * ms, 2500 * ms, 5 * second} {
		stopped, other := r.pair(span > 2*second)
		steps := []func(){func() { r.pause(stopped, span) }}
		for range 10 {
			g := r.freshRegister()
			steps = append(steps, func() {
				r.heels(150*ms, func() { r.write(stopped, g, change{value: g.value(1), rank: 1}) }, func() { r.write(other, g, change{value: g.value(2), rank: 2}) })
				r.watch(g)
			})
		}
		r.each(func() { r.heels(10*ms, steps...) })
	}
	time.Sleep(2 * second)
	r.readAll()
}
