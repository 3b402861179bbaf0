package activity

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/membership"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var allHands = Meeting{"all-hands", 1}

const patience = 2350 * time.Millisecond

// world runs nodes on virtual time. Trunks of 40 ms join its regions in a ring.
type world struct {
	*testing.T
	layout     *cluster.Layout
	keys       []cluster.Key
	voters     []cluster.RelayID
	random     *rand.Rand
	now        mono.Time
	date       time.Time // when now is zero
	agenda     agenda.Agenda[func()]
	hosts      []*host
	apart      func(a, b *host) bool
	loss       float64
	trunkBytes int // from the first region to the second
}

type host struct {
	cluster.Relay
	w        *world
	node     *Node // nil while it is down
	disk     [][]byte
	diskHung bool
	wakeAt   mono.Time
	drops    func(to *host, datagram []byte) bool // if set
}

func newWorld(t *testing.T, seed uint64, regions ...int) *world {
	w := &world{
		T: t, keys: []cluster.Key{{1}}, layout: new(cluster.Layout), random: rand.New(rand.NewPCG(seed, 0)), now: mono.Time(time.Hour),
		date: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), apart: func(_, _ *host) bool { return false },
	}
	for region, count := range regions {
		w.layout.Regions = append(w.layout.Regions, cluster.Region{})
		w.layout.Trunks = append(w.layout.Trunks, cluster.Trunk{Between: [2]int{region, (region + 1) % len(regions)}})
		for range count {
			h := &host{w: w, Relay: cluster.Relay{ID: cluster.RelayID(1 + len(w.hosts)), Region: region}}
			w.hosts, w.layout.Regions[region].Relays = append(w.hosts, h), append(w.layout.Regions[region].Relays, h.Relay)
		}
	}
	w.voters = membership.FirstVoters(w.layout.Relays())
	for _, h := range w.hosts {
		h.start()
	}
	w.run(2 * time.Second)
	return w
}

func (w *world) run(d time.Duration) {
	until := w.now.Add(d)
	for w.agenda.Next() <= until {
		w.now = max(w.now, w.agenda.Next())
		w.agenda.Take()()
	}
	w.now = until
}

// after gives the present process an input, if that still runs.
func (h *host) after(d time.Duration, input func()) {
	node := h.node
	h.w.agenda.Add(h.w.now.Add(d), func() {
		if node == nil || h.node != node {
			return
		}
		input()
		if next := node.Advance(h.w.now); next < h.wakeAt || h.wakeAt <= h.w.now {
			h.wakeAt = max(next, h.w.now+1)
			h.after(h.wakeAt.Sub(h.w.now), func() {})
		}
	})
}

func (h *host) start() {
	w := h.w
	h.wakeAt, h.node = mono.Never, New(Config{
		Self: h.ID, Reach: h.reach, Send: h.send, Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)),
		Date: func(now mono.Time) time.Time {
			return w.date.Add(time.Duration(now) + time.Duration(h.ID)*300*time.Millisecond)
		},
		InTouch: func(layout *cluster.Layout, away []cluster.RelayID) bool {
			return membership.InTouch(layout, w.voters, away)
		},
		Keys:    func() []cluster.Key { return w.keys },
		Deliver: func(task func()) { h.after(0, task) },
		Save: func(frame []byte, snapshot bool) {
			h.after(5*time.Millisecond, func() {
				if h.diskHung {
					return
				}
				if snapshot {
					h.disk = nil
				}
				h.disk = append(slices.Clip(h.disk), frame)
				h.node.Saved(w.now, nil)
			})
		},
	}, h.disk)
	h.after(0, func() {})
}

func (h *host) reach() (_ *cluster.Layout, reachable, neighbours []cluster.Relay) {
	for _, other := range h.w.hosts {
		if other.node != nil && !h.w.apart(h, other) {
			reachable = append(reachable, other.Relay)
			if h.w.layout.Adjacent(h.Region, other.Region) {
				neighbours = append(neighbours, other.Relay)
			}
		}
	}
	return h.w.layout, reachable, neighbours
}

func (h *host) send(id cluster.RelayID, datagram []byte) {
	w, to, delay := h.w, h.w.hosts[id-1], 200*time.Microsecond
	if len(datagram) > 1150 {
		w.Fatal("a datagram of", len(datagram))
	}
	if h.Region == 0 && to.Region == 1 {
		w.trunkBytes += len(datagram)
	}
	if w.apart(h, to) || h.drops != nil && h.drops(to, datagram) || h.Region != to.Region && w.random.Float64() < w.loss {
		return
	}
	if h.Region != to.Region {
		delay = 40 * time.Millisecond
	}
	datagram = bytes.Clone(datagram)
	to.after(delay, func() { to.node.Receive(w.now, h.ID, datagram) })
}

func betweenRegions(a, b *host) bool { return a.Region != b.Region }
func never(_, _ *host) bool          { return false }

// partUnseen begins a partition that the relays see only after most of the time that they may take. Both sides take requests until then.
func (w *world) partUnseen(apart func(a, b *host) bool) {
	if w.hosts[0].node.doubts() { // of its start
		w.run(holdOverTrunks)
	}
	seenAt := w.now.Add(cluster.NoticeWithin - 2*lookEvery)
	for _, h := range w.hosts {
		if layout, reachable, neighbours := h.reach(); h.node != nil {
			h.node.config.Reach = func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) {
				if w.now < seenAt {
					return layout, reachable, neighbours
				}
				return h.reach()
			}
		}
	}
	w.apart = apart
}

// part begins a partition, and waits until all have seen it.
func (w *world) part(apart func(a, b *host) bool) {
	w.apart = apart
	w.run(settle)
}

// tab is one connection, with all that it has been told.
type tab struct {
	Who
	host      *host
	items     map[protocol.ItemID]protocol.Item
	order     []string // of the texts, as they came
	history   []string // those of them that were not news
	mine      map[protocol.ItemID]int
	reactions map[protocol.Reaction]int
	wire      []byte
	version   uint64
	earlier   *protocol.Place
	complete  bool
}

func (h *host) open(participant string, role protocol.Role) *tab {
	t := &tab{Who: Who{Meeting: allHands, Participant: participant, Name: "Dr " + participant, Role: role, Captioner: role == protocol.Captioner}, host: h, reactions: map[protocol.Reaction]int{}}
	h.after(0, func() { h.node.Enter(h.w.now, &Member{Who: t.Who, Send: t.take}) })
	return t
}

func (t *tab) take(message *protocol.Message, text []byte) {
	a := message.Activity
	if a.Begins {
		t.items, t.mine, t.earlier = map[protocol.ItemID]protocol.Item{}, map[protocol.ItemID]int{}, a.Earlier
	}
	for _, item := range a.Items {
		if _, known := t.items[item.ID]; !known {
			t.order = append(t.order, item.Text)
			if a.Older {
				t.history = append(t.history, item.Text)
			}
		}
		t.items[item.ID] = item
	}
	for _, id := range a.Gone {
		delete(t.items, id)
	}
	for id, totals := range a.Totals {
		if item, known := t.items[id]; known {
			item.Votes = totals
			t.items[id] = item
		}
	}
	for reaction, count := range a.Reactions {
		t.reactions[reaction] += count
	}
	maps.Copy(t.mine, a.Mine)
	t.wire, t.version, t.complete = append(t.wire, text...), a.Version, t.complete || a.Complete
}

func (t *tab) send(m protocol.Message, done func(*protocol.Message)) {
	h, who := t.host, t.Who
	h.after(0, func() { h.node.Ask(h.w.now, who, &m, h.w.now.Add(patience), done) })
}

func (w *world) await(reply **protocol.Message) *protocol.Message {
	w.Helper()
	for began := w.now; *reply == nil; w.run(time.Millisecond) {
		if w.now.Sub(began) > patience+time.Millisecond {
			w.Fatal("a request has no reply")
		}
	}
	return *reply
}

func (t *tab) ask(m protocol.Message) (reply *protocol.Message) {
	t.host.w.Helper()
	t.send(m, func(m *protocol.Message) { reply = m })
	return t.host.w.await(&reply)
}

// expect takes no reason for an ack.
func (t *tab) expect(reason protocol.Reason, m protocol.Message) (place protocol.Place) {
	t.host.w.Helper()
	reply := t.ask(m)
	if reply.Reason != reason || (reason == "") != (reply.Detail == "") {
		t.host.w.Fatalf("%s's %s gets %q (%s), want %q", t.Participant, m.Type, reply.Reason, reply.Detail, reason)
	}
	if reply.Item != nil {
		place = reply.Item.Place
	}
	return place
}

// expectPutOff accepts only the gate's refusal, which leaves the relay's records as they were.
func (t *tab) expectPutOff(m protocol.Message) {
	h := t.host
	h.w.Helper()
	written := func() stream.Cursor {
		return h.node.endOf(stream.ID{Topic: t.Meeting.topic(), Relay: h.ID, Boot: h.node.boot})
	}
	before, reply := written(), t.ask(m)
	if h.w.run(time.Second); reply.Reason != protocol.NoQuorum || !reply.Later || reply.Applied || written() != before {
		h.w.Fatalf("%s's %s gets %q (%s), and %d bytes are written", t.Participant, m.Type, reply.Reason, reply.Detail, written()-before)
	}
}

func (h *host) call(do func(*Node, mono.Time, Meeting, mono.Time, func(*protocol.Message))) (reply *protocol.Message) {
	h.w.Helper()
	h.after(0, func() { do(h.node, h.w.now, allHands, h.w.now.Add(patience), func(m *protocol.Message) { reply = m }) })
	return h.w.await(&reply)
}

func (w *world) disksWith(text string) (count int) {
	for _, h := range w.hosts {
		if bytes.Contains(bytes.Join(h.disk, nil), []byte(text)) {
			count++
		}
	}
	return count
}

func post(item protocol.Item) protocol.Message {
	return protocol.Message{Type: protocol.Post, Interaction: protocol.Interaction{Key: fmt.Sprintf("%16x", hash(item.Text)), Item: &item}}
}

func chat(text string) protocol.Message { return post(protocol.Item{Kind: protocol.Chat, Text: text}) }

func caption(text string) protocol.Message {
	return post(protocol.Item{Kind: protocol.Caption, Language: "en", Text: text})
}

func question(text string) protocol.Message {
	return post(protocol.Item{Kind: protocol.Question, Text: text})
}

func poll(options ...string) protocol.Message {
	return post(protocol.Item{Kind: protocol.Poll, Text: "Which?", Options: options})
}

func vote(target protocol.ItemID, choice int, version uint64) protocol.Message {
	return protocol.Message{Type: protocol.Vote, Version: version, Interaction: protocol.Interaction{Target: target, Choice: choice}}
}

func setState(target protocol.ItemID, state protocol.ItemState) protocol.Message {
	return protocol.Message{Type: protocol.SetState, Interaction: protocol.Interaction{Target: target, State: state}}
}

func setRules(rules protocol.Rules) protocol.Message {
	return protocol.Message{Type: protocol.SetRules, Interaction: protocol.Interaction{Rules: &rules}}
}
