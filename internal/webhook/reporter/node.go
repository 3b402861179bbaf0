// Package reporter decides which webhook events there are, and which relay posts them. It is a state machine that runs on every relay.
//
// Each relay writes its facts to a stream. One relay reports: the first of the cluster file that can be reached, once a majority has
// put it in office. It folds all facts into its outbox, which holds the events that wait, and the others copy that.
//
//   - An event is posted, and its facts are trimmed, only when a majority has saved an outbox with it. So the next reporter has the same ids.
//     While too many disks fail for that, it is posted once every relay has it in memory, and its facts stay.
//   - A relay that has started with no outbox, or one that may be old, counts towards no majority until a reporter that it has voted for has given it one.
//   - While relays that are out of reach or have no outbox could be a majority, nobody reports. So the first outbox needs every relay.
package reporter

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/rpc"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

// tick is how often a relay looks at its standing, and the reporter folds.
const tick = 500 * time.Millisecond

// Config is what a Node needs. Its functions must not call back.
type Config struct {
	Self cluster.RelayID
	// Passive says that the relay has no receiver.
	Passive bool
	// Unready says that the relay admits nobody until Ready.
	Unready bool
	// OutboxMayBeOld says that its log is a copy, or has lost its end.
	OutboxMayBeOld bool
	// Reach gives the cluster file, and the relays that have a path from here, this one included, in its order.
	// The neighbours are as in stream.Node.SetNeighbours.
	Reach func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay)
	// Date is the wall clock.
	Date   func(now mono.Time) time.Time
	Random *rand.Rand
	// Send offers a datagram to another relay's Receive, and SendStreams to that of its Streams. They must not keep it.
	Send, SendStreams func(to cluster.RelayID, datagram []byte)
	// SaveOutbox starts to add a frame to the outbox's log, or with snapshot to replace all. There is no other call until OutboxSaved.
	// SaveStreams is the same for the Streams.
	SaveOutbox, SaveStreams func(frame []byte, snapshot bool)
	// Post starts a request. There is no other until Posted.
	Post func(facts.Event)
	Log  *slog.Logger
}

// Node is one relay's part. After any input, to it or to its Streams, call Advance.
type Node struct {
	// Streams carries the facts.
	Streams *stream.Node

	config    Config
	boot      uint64
	startedAt mono.Time
	readyAt   mono.Time
	recorder  *facts.Recorder
	endpoint  *rpc.Endpoint
	tickAt    mono.Time
	waits     []wait
	dormant   bool

	relays, reachable []cluster.Relay // of the file, and in reach, at the last tick
	peers             map[cluster.RelayID]*peer
	reachedAt         map[cluster.RelayID]mono.Time // when each was last in reach, of this relay or of one that has voted for it

	outbox   *outbox
	strays   []*stray
	votes    votes
	votedFor uint64 // the last ballot, in this boot
	fetching map[cluster.RelayID]bool
	disk     disk
	outlook  outlook
	election *election // nil unless one is under way
	office   *office   // nil while another relay may report
	tenure   tenure
	courier  Courier
	askedAt  atomic.Int64 // see Courier
	posting  *facts.Event // nil unless a request is under way
	warned   map[string]bool
	handOver *handOver // nil unless it is leaving
}

// wait is work that is put off until something is so, or until a time.
type wait struct {
	ready func() bool
	until mono.Time
	then  func(now mono.Time)
}

// New returns the node of a relay that has just started, with the frames of its two logs.
func New(now mono.Time, config Config, outbox, streams [][]byte) *Node {
	n := &Node{
		config: config, startedAt: now, readyAt: now, tickAt: now.Add(tick), dormant: config.Passive,
		// The date puts a relay's boots in order. Only the random bits need to keep them apart.
		boot:  uint64(max(0, config.Date(now).UnixMilli()))<<20 | config.Random.Uint64N(1<<20),
		peers: map[cluster.RelayID]*peer{}, reachedAt: map[cluster.RelayID]mono.Time{}, fetching: map[cluster.RelayID]bool{}, warned: map[string]bool{},
	}
	if config.Unready {
		n.readyAt = mono.Never
	}
	n.courier = n.NewCourier()
	n.Streams = stream.New(stream.Config{Self: config.Self, Boot: n.boot, Send: config.SendStreams, Save: config.SaveStreams}, streams)
	n.recorder = facts.NewRecorder(n.appendFact)
	n.endpoint = rpc.New(config.Send, n.answer)
	n.outlook.heard.at, n.outlook.first = now, !config.Passive // so it declines nothing until it has looked
	n.restore(outbox)
	n.noteRecorded(n.recorder.Flush(n.wall(now)))
	return n
}

// Ready says that the relay admits clients.
func (n *Node) Ready(now mono.Time) { n.readyAt = min(n.readyAt, now) }

// Record takes what the relay gained or lost at an instant.
func (n *Node) Record(at mono.Time, change inspect.Change) {
	n.noteRecorded(n.recorder.Record(n.wall(at), change))
	if n.relays != nil && !n.dormant && !n.isMost(n.reachable) {
		n.warnOnce(true, minorityWarning, "count", len(n.relays)-len(n.reachable))
	}
}

func (n *Node) noteRecorded(err error) {
	n.warnOnce(err != nil && !n.dormant, "what begins and ends on this relay from now on may get no webhook event", "cause", err)
}

// warnOnce logs a condition when it begins.
func (n *Node) warnOnce(holds bool, message string, args ...any) {
	if holds && !n.warned[message] {
		n.config.Log.Warn(message, args...)
	}
	n.warned[message] = holds
}

// Receive takes a datagram from another relay, and does not keep it.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, datagram []byte) {
	n.endpoint.Receive(now, from, datagram)
}

// Reports says whether this relay is in office.
func (n *Node) Reports() bool { return n.office != nil }

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (n *Node) Advance(now mono.Time) mono.Time {
	n.write(now)
	if n.dormant {
		n.tickAt = mono.Never
	}
	if now >= n.tickAt {
		if now.Sub(n.tickAt) > patience && n.tenure.since != 0 {
			n.tenure.since = now // it has been stopped, which says nothing of the others
		}
		n.tickAt = now.Add(tick)
		n.tick(now)
	}
	n.endpoint.Advance(now)
	for {
		i := slices.IndexFunc(n.waits, func(w wait) bool { return now >= w.until || w.ready() })
		if i < 0 {
			break
		}
		due := n.waits[i]
		n.waits = slices.Delete(n.waits, i, i+1)
		due.then(now)
	}
	n.tally()
	n.post(now)
	next := min(n.tickAt, n.endpoint.Advance(now))
	if !n.dormant {
		next = min(next, n.Streams.Advance(now))
	}
	for _, w := range n.waits {
		next = min(next, w.until)
	}
	return next
}

func (n *Node) tick(now mono.Time) {
	layout, reachable, neighbours := n.config.Reach()
	n.relays, n.reachable = counted(layout.Relays()), counted(reachable)
	n.Streams.SetNeighbours(now, layout, neighbours)
	n.noteRecorded(n.recorder.Flush(n.wall(now)))
	n.noteReach(now)
	switch {
	case n.config.Passive:
		n.doze(now)
	case !n.stands(now):
		n.resign()
	case n.office == nil || n.office.outdated:
		n.stand(now)
	default:
		n.report(now)
	}
}

func (n *Node) wall(now mono.Time) facts.Date { return facts.DateOf(n.config.Date(now)) }
