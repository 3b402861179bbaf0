// Package webhook tells an operator's application when meetings and sources start and end.
// It gives package reporter its disks, its clock and its requests.
package webhook

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/persist"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits"
	"trunkline/internal/webhook/facts"
	"trunkline/internal/webhook/reporter"
)

const (
	// The two logs, within a relay's data directory.
	outboxPath  = "webhooks/book.log"
	streamsPath = "streams/streams.log"
	// maxInbox bounds the datagrams that wait for a turn.
	maxInbox = 8192
	// lastCall is how long a relay that stops goes on sending or saving.
	lastCall = time.Second
)

// The types of event.
const (
	MeetingStarted = facts.MeetingStarted
	MeetingEnded   = facts.MeetingEnded
	SourceStarted  = facts.SourceStarted
	SourceEnded    = facts.SourceEnded
	// VisitsEnded has a batch of one relay's records.
	VisitsEnded = "visits.ended"
)

// Event is the body of one request.
type Event struct {
	facts.Event
	Visits    []visits.Record    `json:"visits,omitempty"`
	Recording *recording.Listing `json:"recording,omitempty"`
}

// Config describes a Reporter.
type Config struct {
	Target *config.WebhookTarget // nil if this relay has no receiver
	Self   cluster.RelayID
	Dir    string // this relay's data directory
	// Reach is reporter.Config's.
	Reach func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay)
	// Send offers a datagram to the HandleDatagram of another relay, and SendStreams to its HandleStreams.
	Send, SendStreams func(to cluster.RelayID, payload []byte)
	Log               *slog.Logger
}

// Reporter runs on every relay, and reports on one. Any goroutine may call its methods, and only Close blocks.
type Reporter struct {
	turning sync.Mutex // guards these three
	node    *reporter.Node
	visits  batches
	flushed chan struct{} // set once Close has begun

	runner   *persist.Runner
	streams  *persist.Writer
	client   *client         // nil with no receiver
	ctx      context.Context // of the requests
	stop     context.CancelFunc
	requests sync.WaitGroup

	announcer announcer

	stopped, handedOver atomic.Bool

	mu    sync.Mutex
	inbox []func(now mono.Time)
}

// Start runs a Reporter until Close.
func Start(config Config) *Reporter {
	ctx, stop := context.WithCancel(context.Background())
	r := &Reporter{ctx: ctx, stop: stop}
	if config.Target != nil {
		r.client = new(newClient(*config.Target))
	}
	outboxLog, outbox := openLog(filepath.Join(config.Dir, outboxPath))
	streamsLog, streams := openLog(filepath.Join(config.Dir, streamsPath))
	r.runner = persist.New(persist.Config{
		Log: outboxLog, Logger: config.Log, Contents: "webhook events", Turn: r.turn,
		Saved: func(err error) { r.later(func(mono.Time) { r.node.OutboxSaved(err) }) },
	})
	r.streams = persist.StartWriter(streamsLog, config.Log, "the facts for webhooks", func(err error) {
		r.later(func(now mono.Time) { r.node.Streams.Saved(now, err) })
	})
	r.node = reporter.New(mono.Now(), reporter.Config{
		Self: config.Self, Reach: config.Reach, Send: config.Send, SendStreams: config.SendStreams, Log: config.Log,
		Passive: config.Target == nil, Unready: true, OutboxMayBeOld: outbox.Corrupt || outbox.Copied,
		Date:        func(at mono.Time) time.Time { return time.Now().Add(at.Sub(mono.Now())) },
		Random:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		SaveOutbox:  func(frame []byte, snapshot bool) { r.runner.Save(quorum.Commit{Data: frame, Snapshot: snapshot}) },
		SaveStreams: func(frame []byte, snapshot bool) { r.streams.Save(quorum.Commit{Data: frame, Snapshot: snapshot}) },
		Post:        func(event facts.Event) { r.post(Event{Event: event}, r.node.Posted) },
	}, outbox.Frames, streams.Frames)
	r.visits.courier, r.announcer.courier, r.announcer.refused = r.node.NewCourier(), r.node.NewCourier(), map[string]bool{}
	r.runner.Start()
	return r
}

// brokenLog is one that could not be opened. Events do not wait for it.
type brokenLog struct{ error }

func (l brokenLog) Save([]byte, bool) error { return l.error }
func (brokenLog) Close() error              { return nil }

func openLog(path string) (persist.Log, disklog.Contents) {
	log, contents, err := disklog.Open(path)
	if err != nil {
		return brokenLog{err}, contents
	}
	return log, contents
}

// Ready says that the relay admits clients.
func (r *Reporter) Ready() { r.later(r.node.Ready) }

// Record takes what the relay has just gained or lost.
func (r *Reporter) Record(change inspect.Change) {
	if at := mono.Now(); !r.stopped.Load() {
		r.later(func(mono.Time) { r.node.Record(at, change) })
	}
}

// StopRecording comes before a relay that stops drops its clients, since they may resume elsewhere.
func (r *Reporter) StopRecording() { r.stopped.Store(true) }

// HandleDatagram takes what another relay gave to Config.Send.
func (r *Reporter) HandleDatagram(from cluster.RelayID, payload []byte) {
	r.receive(r.node.Receive, from, payload)
}

// HandleStreams takes what another relay gave to Config.SendStreams.
func (r *Reporter) HandleStreams(from cluster.RelayID, payload []byte) {
	r.receive(r.node.Streams.Receive, from, payload)
}

func (r *Reporter) receive(by func(mono.Time, cluster.RelayID, []byte), from cluster.RelayID, payload []byte) {
	r.mu.Lock()
	room := len(r.inbox) < maxInbox
	r.mu.Unlock()
	if room {
		payload = slices.Clone(payload)
		r.later(func(now mono.Time) { by(now, from, payload) })
	}
}

func (r *Reporter) later(input func(now mono.Time)) {
	r.mu.Lock()
	r.inbox = append(r.inbox, input)
	r.mu.Unlock()
	r.runner.Wake()
}

func (r *Reporter) turn() mono.Time {
	r.mu.Lock()
	inputs := r.inbox
	r.inbox = nil
	r.mu.Unlock()
	r.turning.Lock()
	defer r.turning.Unlock()
	for _, input := range inputs {
		input(mono.Now())
	}
	if r.client != nil {
		r.tendVisits(mono.Now())
	}
	next := r.node.Advance(mono.Now())
	if r.flushed != nil && !r.visits.posting && !r.node.Streams.Saving() && r.node.Streams.Committed(visitsTopic, math.MaxUint64) {
		close(r.flushed)
		r.flushed = nil
	}
	return next
}

// post gives then a turn with the outcome.
func (r *Reporter) post(event Event, then func(mono.Time, reporter.Outcome)) {
	r.requests.Go(func() {
		if outcome := r.client.post(r.ctx, event); r.ctx.Err() == nil {
			r.later(func(now mono.Time) { then(now, outcome) })
		}
	})
}

// Close saves the last facts, has the visits copied and tried once more, and stops reporting. What still waits is left to the next reporter.
func (r *Reporter) Close() {
	flushed := make(chan struct{})
	r.later(func(now mono.Time) {
		r.flushed, r.visits.saveAt = flushed, now
		r.visits.courier.Hurry()
	})
	select {
	case <-flushed:
	case <-time.After(lastCall):
	}
	r.stop()
	_, _ = r.runner.Close(), r.streams.Close() // all in the logs has been synced
	r.requests.Wait()
	if unsaved := len(r.visits.unsaved); unsaved > 0 {
		r.visits.courier.Log.Error("visits were not sent to the webhook, and are only in this log", "count", unsaved)
	}
	if r.client != nil {
		r.client.CloseIdleConnections()
	}
}
