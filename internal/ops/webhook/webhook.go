// Package webhook tells an operator's application when meetings and sources start and end.
//
// Only the whole cluster knows whether a meeting has ended, so one relay reports: the first of the
// cluster file that can be reached, if it reaches a majority. The others tell it when their
// meetings change, and once a second it compares what they have with its book. An event is sent only when one of the next two relays
// has a copy of the book, so whichever reports next sends it again with the same id.
package webhook

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/inquiry"
)

const (
	pollEvery = time.Second
	// nudgeEvery gives a sender's new relay several tries before its old one's word would end it.
	nudgeEvery = pollEvery / 2
	// warmUp lets the reporter before this one notice that it no longer is.
	warmUp   = 3 * time.Second
	deputies = 2
	// copyPatience covers a deputy's question in return.
	copyPatience = 2 * time.Second
)

// Config describes a Reporter.
type Config struct {
	Target config.WebhookTarget
	Layout func() *cluster.Layout
	Self   cluster.RelayID
	// Reachable lists the relays that have a path from here, this one included, in the order of the layout.
	Reachable func() []cluster.Relay
	// These are an admin.Service's.
	Meetings       func(context.Context) ([]*admin.Meeting, admin.Coverage)
	ForgetMeetings func()
	Nudge          func(reporter cluster.RelayID)
	// Send offers a datagram to the HandleDatagram of another relay.
	Send func(to cluster.RelayID, payload []byte)
	Log  *slog.Logger
}

// Reporter runs on every relay, and reports on one.
type Reporter struct {
	config   Config
	exchange *inquiry.Exchange
	courier  courier
	stop     context.CancelFunc
	running  sync.WaitGroup

	mu   sync.Mutex
	book *book
}

// offer tells a relay which book the asker has. The relay answers with an update if its own is newer.
type offer struct {
	edition
	// Copy has it fetch the asker's first, if that is newer.
	Copy bool `json:"copy,omitempty"`
}

type receipt struct {
	Version uint64  `json:"version"`
	Update  *update `json:"update,omitempty"`
}

// Start runs a Reporter until Close.
func Start(config Config) *Reporter {
	r := &Reporter{config: config, courier: newCourier(config.Target), book: &book{edition: edition{Last: rand.Text()}, Meetings: map[string]*meeting{}}}
	r.exchange = inquiry.New(config.Send, r.answer)
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.running.Go(func() { r.run(ctx) })
	r.running.Go(func() { r.nudge(ctx) })
	return r
}

// HandleDatagram takes what another relay's Reporter sent. It does not block.
func (r *Reporter) HandleDatagram(from cluster.RelayID, payload []byte) {
	r.exchange.Handle(from, payload)
}

// Close stops reporting. What is still queued is left to the next reporter.
func (r *Reporter) Close() {
	r.stop()
	r.running.Wait()
	r.courier.client.CloseIdleConnections()
}

func (r *Reporter) run(ctx context.Context) {
	var since time.Time
	for ticks := time.Tick(pollEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		reachable := r.config.Reachable()
		if !r.leads(reachable) {
			since = time.Time{}
			r.config.ForgetMeetings()
			continue
		}
		if since.IsZero() {
			since = time.Now()
		}
		if others := reachable[1:]; time.Since(since) < warmUp {
			r.compare(ctx, others, false) // any of them may have been a deputy
		} else {
			r.report(ctx, others[:min(len(others), deputies)])
		}
	}
}

func (r *Reporter) nudge(ctx context.Context) {
	for ticks := time.Tick(nudgeEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if reachable := r.config.Reachable(); len(reachable) > 0 && reachable[0].ID != r.config.Self {
			r.config.Nudge(reachable[0].ID)
		}
	}
}

func (r *Reporter) leads(reachable []cluster.Relay) bool {
	all := r.config.Layout().Relays()
	return len(reachable) > 0 && reachable[0].ID == r.config.Self &&
		(2*len(reachable) > len(all) || 2*len(reachable) == len(all) && reachable[0].ID == all[0].ID)
}

func (r *Reporter) report(ctx context.Context, deputies []cluster.Relay) {
	// A relay that was paused learns here what was reported meanwhile.
	if !r.compare(ctx, deputies, true) {
		return
	}
	meetings, coverage := r.config.Meetings(ctx)
	// It may have been cut off while it waited, and its senders have then moved out of its sight.
	unreached := func(relay cluster.Relay) bool { return slices.Contains(coverage.Unreached, relay.Name) }
	if !r.leads(slices.DeleteFunc(r.config.Layout().Relays(), unreached)) {
		return
	}
	r.mu.Lock()
	before := r.book.Version
	if dropped := r.book.observe(time.Now(), meetings, coverage.Unreached); dropped > 0 {
		r.config.Log.Error("webhook events dropped, since too many wait", "count", dropped)
	}
	changed := r.book.Version != before
	r.mu.Unlock()
	if !changed || r.compare(ctx, deputies, true) {
		r.deliver(ctx)
	}
}

// deliver sends events in order, until one fails or it is time to look at the cluster again.
func (r *Reporter) deliver(ctx context.Context) {
	for began := time.Now(); time.Since(began) < pollEvery && r.courier.due(); {
		r.mu.Lock()
		waiting := r.book.Queue
		r.mu.Unlock()
		if len(waiting) == 0 {
			return
		}
		event := waiting[0]
		if !r.courier.deliver(ctx, event, r.config.Log) {
			return
		}
		r.mu.Lock()
		if queue := r.book.Queue; len(queue) > 0 && queue[0].ID == event.ID {
			r.book.Queue = queue[1:]
			r.book.touch(time.Now())
		}
		r.mu.Unlock()
	}
}

// compare takes the newest of the relays' books. It reports whether one of them, if there are any,
// has the same as this relay.
func (r *Reporter) compare(ctx context.Context, relays []cluster.Relay, copyMine bool) bool {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	versions := make([]*uint64, len(relays))
	var asking sync.WaitGroup
	for i, relay := range relays {
		asking.Go(func() { versions[i] = r.ask(ctx, relay.ID, copyMine) })
	}
	asking.Wait()
	own := r.edition().Version
	return len(relays) == 0 || slices.ContainsFunc(versions, func(version *uint64) bool { return version != nil && *version == own })
}

// ask returns the version that a relay has, or nil if it did not say.
func (r *Reporter) ask(ctx context.Context, relay cluster.RelayID, copyMine bool) *uint64 {
	question, _ := json.Marshal(offer{r.edition(), copyMine}) // it is plain data
	var theirs receipt
	if text, err := r.exchange.Ask(ctx, relay, question); err != nil || json.Unmarshal(text, &theirs) != nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.book.take(theirs.Version, theirs.Update)
	return &theirs.Version
}

func (r *Reporter) answer(ctx context.Context, from cluster.RelayID, question []byte) []byte {
	var theirs offer
	if json.Unmarshal(question, &theirs) != nil {
		return nil
	}
	if theirs.Copy && theirs.Version > r.edition().Version {
		r.ask(ctx, from, false)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	text, _ := json.Marshal(receipt{r.book.Version, r.book.updateFor(theirs.edition)}) // it is plain data
	return text
}

func (r *Reporter) edition() edition {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.book.edition
}
