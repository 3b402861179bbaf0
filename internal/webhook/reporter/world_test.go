package reporter

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/lab/receiver"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
)

const unreachedFor = facts.UnreachedFor

// world runs a Node for each of east-1 to east-3 and west-1 to west-4, and their receiver, on virtual time.
type world struct {
	layout cluster.Layout
	now    mono.Time
	agenda agenda.Agenda[func()]
	random *rand.Rand
	hosts  map[cluster.RelayID]*host

	whole []cluster.Relay // if set, what every relay reaches
	sent  int             // bytes, but for those of the streams

	apart     []string               // relays that reach only each other
	recovered bool                   // those take themselves for the whole cluster
	unlinked  func(a, b string) bool // or nil; no relay passes anything on between such a pair
	orders    map[string][]int       // the places of the relays in the files that have another order
	// homes has each party's one relay. A party is a meeting, or with "/" and a suffix some more clients of it.
	homes    map[string]string
	senders  map[string]protocol.SourceID // the one source of a party, if it has any
	seated   map[string]seat              // what the relays have been told
	delay    time.Duration
	noDisks  bool
	answerIn time.Duration
	refusing bool
	unwanted []string // meetings whose events the receiver refuses
	answer   Outcome  // unless refusing
	onTaken  func()   // runs once, between the receiver's taking an event and its reporter's reading the answer

	receiver receiver.Receiver
	posts    int
	story    []string // each id once
	presumed []bool   // of those
}

type seat struct {
	home   string
	source inspect.Source
}

type host struct {
	cluster.Relay
	w                       *world
	node                    *Node // nil while it is down
	outbox, streams         [][]byte
	skew                    time.Duration
	wakeAt                  mono.Time
	paused, deaf            bool // a deaf one seems to be in reach
	streamsCut              bool
	noDisk, copied, passive bool
	held                    []func() // while it is paused
	impostor                *impostor
	log                     bytes.Buffer
}

// seeds gives each world of a test another.
var seeds sync.Map

func inWorld(t *testing.T, play func(*testing.T, *world)) { inWorldOf(t, 3, 4, play) }

func inWorldOf(t *testing.T, east, west int, play func(*testing.T, *world)) {
	t.Helper()
	count, _ := seeds.LoadOrStore(t, new(uint64))
	*count.(*uint64)++
	w := newWorld(*count.(*uint64), cluster.Layout{Regions: []cluster.Region{regionOf("east", 0, east), regionOf("west", 1, west)}})
	play(t, w)
	for _, breach := range w.receiver.Breaches {
		t.Error(breach)
	}
}

func regionOf(name string, index, size int) cluster.Region {
	region := cluster.Region{Name: name}
	for n := range size {
		relay := fmt.Sprint(name, "-", n+1)
		region.Relays = append(region.Relays, cluster.Relay{ID: cluster.IDOf(relay), Name: relay, Region: index})
	}
	return region
}

func newWorld(seed uint64, layout cluster.Layout) *world {
	w := &world{
		layout: layout, now: mono.Time(time.Hour), random: rand.New(rand.NewPCG(seed, 0)), hosts: map[cluster.RelayID]*host{}, delay: 40 * time.Millisecond,
		homes: map[string]string{}, senders: map[string]protocol.SourceID{}, seated: map[string]seat{},
	}
	for _, relay := range w.layout.Relays() {
		w.restart(relay)
	}
	return w
}

func (w *world) host(name string) *host { return w.hosts[cluster.IDOf(name)] }

// restart loses the relay's disk.
func (w *world) restart(self cluster.Relay) {
	if h := w.hosts[self.ID]; h != nil {
		h.outbox, h.streams = nil, nil
	} else {
		w.hosts[self.ID] = &host{Relay: self, w: w}
	}
	w.powerCut(self)
}

// powerCut restarts relays together, with their disks. Their clients are back at once.
func (w *world) powerCut(relays ...cluster.Relay) {
	for _, relay := range relays {
		w.hosts[relay.ID].start()
		for _, party := range slices.Sorted(maps.Keys(w.seated)) {
			if s := w.seated[party]; s.home == relay.Name {
				w.sit(party, s)
			}
		}
	}
}

func (h *host) date(now mono.Time) time.Time {
	return time.Unix(1.8e9, 0).Add(time.Duration(now) + h.skew)
}

func (h *host) start() {
	w := h.w
	save := func(disk *[][]byte, saved func(error)) func([]byte, bool) {
		return func(frame []byte, snapshot bool) {
			h.later(2*time.Millisecond, func() {
				if w.noDisks || h.noDisk {
					saved(errors.New("no disk"))
					return
				}
				if snapshot {
					*disk = nil
				}
				*disk = append(slices.Clip(*disk), frame)
				saved(nil)
			})
		}
	}
	h.impostor, h.wakeAt, h.held = nil, mono.Never, nil
	h.node = New(w.now, Config{
		Self: h.ID, Date: h.date, Random: w.random, Log: slog.New(slog.NewTextHandler(&h.log, nil)), Post: h.post,
		Passive: h.passive, OutboxMayBeOld: h.copied,
		Reach: func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) {
			reachable := w.reachable(h.Relay)
			if w.recovered && slices.Contains(w.apart, h.Name) {
				return w.layout.Only(func(r cluster.Relay) bool { return slices.Contains(w.apart, r.Name) }), reachable, reachable
			}
			return new(w.layout), reachable, reachable
		},
		Send:        h.sender(false),
		SendStreams: h.sender(true),
		SaveOutbox:  save(&h.outbox, func(err error) { h.node.OutboxSaved(err) }),
		SaveStreams: save(&h.streams, func(err error) { h.node.Streams.Saved(w.now, err) }),
	}, h.outbox, h.streams)
	h.later(time.Duration(w.random.Int64N(int64(10*time.Millisecond))), func() {})
}

// later gives the present process an input.
func (h *host) later(wait time.Duration, input func()) {
	node := h.node
	var give func()
	give = func() {
		switch {
		case h.node != node || node == nil:
		case h.paused:
			h.held = append(h.held, give)
		default:
			input()
			if next := node.Advance(h.w.now); next < h.wakeAt || h.wakeAt <= h.w.now {
				h.wakeAt = next
				h.later(next.Sub(h.w.now), func() {})
			}
		}
	}
	h.w.agenda.Add(h.w.now.Add(wait), give)
}

func (h *host) resume() {
	h.paused = false
	for _, input := range h.held {
		h.w.agenda.Add(h.w.now, input)
	}
	h.held = nil
}

func (h *host) sender(streams bool) func(cluster.RelayID, []byte) {
	return func(id cluster.RelayID, datagram []byte) {
		w, to := h.w, h.w.hosts[id]
		datagram = bytes.Clone(datagram)
		if !streams {
			w.sent += len(datagram)
		}
		w.agenda.Add(w.now.Add(w.delay), func() {
			switch {
			case to == nil || to.deaf || streams && (h.streamsCut || to.streamsCut) || !w.linked(h.Name, to.Name):
			case to.impostor != nil && !streams:
				to.impostor.Receive(w.now, h.ID, datagram)
			case streams:
				to.later(0, func() { to.node.Streams.Receive(w.now, h.ID, datagram) })
			default:
				to.later(0, func() { to.node.Receive(w.now, h.ID, datagram) })
			}
		})
	}
}

func (w *world) linked(a, b string) bool {
	return slices.Contains(w.apart, a) == slices.Contains(w.apart, b) && (w.unlinked == nil || !w.unlinked(a, b) && !w.unlinked(b, a))
}

func (w *world) reachable(from cluster.Relay) []cluster.Relay {
	if w.whole != nil {
		return w.whole
	}
	relays := w.layout.Relays()
	for i, place := range w.orders[from.Name] {
		relays[i] = w.layout.Relays()[place]
	}
	return slices.DeleteFunc(relays, func(r cluster.Relay) bool { return !w.linked(from.Name, r.Name) })
}

func (h *host) post(event facts.Event) {
	w, outcome := h.w, h.w.answer
	w.posts++
	if w.refusing || slices.Contains(w.unwanted, event.Meeting) {
		outcome.Err, outcome.Refused = io.ErrUnexpectedEOF, !w.refusing
	}
	if outcome.Err == nil && w.receiver.Take(event) {
		w.story = append(w.story, event.Type+" "+event.Meeting)
		w.presumed = append(w.presumed, event.Presumed)
	}
	h.later(w.answerIn+time.Millisecond, func() { h.node.Posted(w.now, outcome) })
	if then := w.onTaken; then != nil && outcome.Err == nil {
		w.onTaken = nil
		then()
	}
}

func (w *world) run(d time.Duration) {
	until := w.now.Add(d)
	for w.agenda.Next() <= until {
		w.now = max(w.now, w.agenda.Next())
		w.agenda.Take()()
	}
	w.now = until
}

// after makes a change after a wait, and tells the relays whose clients it moves.
func (w *world) after(wait time.Duration, change func()) {
	w.run(wait)
	change()
	for _, party := range slices.Sorted(maps.Keys(w.seated)) {
		if was := w.seated[party]; was.home != w.homes[party] || was.source.ID != w.senders[party] {
			w.unseat(party, was)
		}
	}
	for _, party := range slices.Sorted(maps.Keys(w.homes)) {
		if _, seated := w.seated[party]; !seated {
			w.sit(party, seat{w.homes[party], inspect.Source{ID: w.senders[party], Kind: protocol.Camera}})
		}
	}
}

func (w *world) record(wait time.Duration, home, party string, change inspect.Change) {
	h := w.host(home)
	change.Meeting, _, _ = strings.Cut(party, "/")
	h.later(wait, func() { h.node.Record(w.now, change) })
}

func (w *world) sit(party string, s seat) {
	s.source.Incarnation++
	w.seated[party] = s
	w.record(0, s.home, party, inspect.Change{Here: true})
	if s.source.ID != 0 {
		w.record(0, s.home, party, inspect.Change{Source: &s.source, Here: true})
	}
}

// unseat moves a party that goes on elsewhere. A home that does not hear of that waits for the sender, as a real one does.
func (w *world) unseat(party string, was seat) {
	next := w.homes[party]
	moves := next != "" && was.source.ID == w.senders[party]
	w.record(0, was.home, party, inspect.Change{})
	switch {
	case was.source.ID == 0:
	case moves && !w.linked(was.home, next):
		w.record(cascade.ResumeWithin, was.home, party, inspect.Change{Source: &was.source})
	default:
		w.record(0, was.home, party, inspect.Change{Source: &was.source, Moved: moves})
	}
	delete(w.seated, party)
	if moves {
		w.sit(party, seat{next, was.source})
	}
}

// meet puts a party and its one source on a relay.
func (w *world) meet(party, home string, source protocol.SourceID) func() {
	return func() { w.homes[party], w.senders[party] = home, source }
}

func (w *world) leave(party string) func() { return func() { delete(w.homes, party) } }

func (w *world) expect(t *testing.T, within time.Duration, want ...string) {
	t.Helper()
	w.run(within)
	if !slices.Equal(w.story, want) {
		t.Errorf("with repeated ids left out, the receiver has\n%q, want\n%q", w.story, want)
	}
}

func wholeMeeting(name string) []string {
	return []string{"meeting.started " + name, "source.started " + name, "source.ended " + name, "meeting.ended " + name}
}
