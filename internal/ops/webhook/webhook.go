// Package webhook tells an operator's application when meetings and sources start and end.
//
// Only the whole cluster knows whether a meeting has ended, so one relay reports: the first of the
// cluster file that can be reached, once a majority has put it in office. The others tell it when
// their meetings change, and once a second it compares what they have with its book. An event is
// sent only when all relays of that majority, its deputies, have saved the book. So whichever
// reports next sends it again with the same id.
package webhook

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/inquiry"
)

const (
	pollEvery = time.Second
	// nudgeEvery gives a sender's new relay several tries before its old one's word would end it.
	nudgeEvery = pollEvery / 2
)

// Config describes a Reporter.
type Config struct {
	Target config.WebhookTarget
	Layout func() *cluster.Layout
	Self   cluster.RelayID
	Dir    string // this relay's data directory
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
	disk     disk
	stop     context.CancelFunc
	running  sync.WaitGroup
	fetches  singleflight.Group
	// Each part of a round runs in one round at a time, so a slow one holds up no other.
	looking, copying, posting sync.Mutex

	mu      sync.Mutex
	book    *book
	votes   votes
	office  *office // nil while another relay may report
	waiting waiting
	outlook outlook
	heard   reporterHeard
	first   bool // this relay is, of those in reach
}

// Start runs a Reporter until Close.
func Start(config Config) *Reporter {
	r := &Reporter{config: config, courier: newCourier(config.Target), book: &book{edition: edition{Last: rand.Text()}, Meetings: map[string]*meeting{}}}
	r.disk.open(config.Dir, r.book, config.Log)
	r.votes = r.disk.votes
	r.heard.at, r.first = time.Now(), true // so it declines nothing until it has looked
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
	r.disk.close()
	r.courier.client.CloseIdleConnections()
}

func (r *Reporter) run(ctx context.Context) {
	for ticks := time.Tick(pollEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if reachable := r.config.Reachable(); r.stands(ctx, reachable) {
			others := slices.DeleteFunc(slices.Clone(reachable), func(relay cluster.Relay) bool { return relay.ID == r.config.Self })
			r.running.Go(func() { r.report(ctx, others) })
		} else if r.leadsMinority(reachable) {
			r.running.Go(func() { alone(&r.looking, func() { r.lookAside(ctx) }) })
		} else {
			alone(&r.looking, r.resign)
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
		for _, reporter := range r.toNudge(r.config.Reachable()) {
			r.config.Nudge(reporter)
		}
	}
}

// report is one round. others are the relays in reach, which make a majority with this one.
func (r *Reporter) report(ctx context.Context, others []cluster.Relay) {
	alone(&r.looking, func() { r.look(ctx, others) })
	alone(&r.copying, func() { r.copyBook(ctx) })
	alone(&r.posting, func() { r.deliver(ctx) })
}

// alone does nothing while an earlier round is still at that work.
func alone(busy *sync.Mutex, work func()) {
	if busy.TryLock() {
		defer busy.Unlock()
		work()
	}
}

// look writes what has changed in the cluster into the book.
func (r *Reporter) look(ctx context.Context, others []cluster.Relay) {
	o := r.inOffice()
	if o == nil || o.outdated(others) {
		began := time.Now()
		o = r.takeOffice(ctx, others)
		if o == nil && r.notesPassedOver(began) {
			o = r.takeOffice(ctx, others) // the next round would meet that relay's again
		}
	}
	if o == nil {
		return
	}
	asked := time.Now()
	meetings, coverage := r.config.Meetings(ctx)
	// It may have been cut off while it waited, and its senders have then moved out of its sight.
	unreached := func(relay cluster.Relay) bool { return slices.Contains(coverage.Unreached, relay.Name) }
	if !r.isMost(slices.DeleteFunc(r.config.Layout().Relays(), unreached)) {
		return
	}
	r.during(o, func() {
		if dropped := r.book.observeSince(asked, time.Now(), meetings, coverage); dropped > 0 {
			r.config.Log.Error("webhook events dropped, since too many wait", "count", dropped)
		}
	})
}

// deliver sends the events that the deputies have, in order, until one fails.
func (r *Reporter) deliver(ctx context.Context) {
	for o := r.inOffice(); r.courier.due(); {
		var event Event
		r.during(o, func() {
			if queue := r.book.Queue; len(queue) > 0 && o.copied > 0 && queue[0].version <= o.copied {
				event = queue[0]
			}
		})
		if event.ID == "" || !r.courier.deliver(ctx, event, r.config.Log) {
			return
		}
		r.during(o, func() {
			if queue := r.book.Queue; len(queue) > 0 && queue[0].ID == event.ID {
				r.book.sent(1)
			}
		})
	}
}
