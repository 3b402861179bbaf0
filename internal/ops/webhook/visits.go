package webhook

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/ops/visits"
	"trunkline/internal/ops/webhook/facts"
	"trunkline/internal/ops/webhook/reporter"
	"trunkline/internal/sys/mono"
)

const (
	batchEvery = time.Second
	batchSize  = 100
	// maxVisits bounds the records that wait for a receiver. Later ones are only in the log.
	maxVisits = 20_000
	// lastCall is how long a relay that stops goes on sending or saving.
	lastCall = time.Second
)

// Batcher sends one relay's records of visits.
type Batcher struct {
	client  client
	courier reporter.Courier
	log     *slog.Logger
	stop    context.CancelFunc
	running sync.WaitGroup
	batch   Event // being tried, if it has visits

	mu      sync.Mutex
	waiting []visits.Record
}

// StartBatcher runs a Batcher until Close.
func StartBatcher(target config.WebhookTarget, log *slog.Logger) *Batcher {
	ctx, stop := context.WithCancel(context.Background())
	b := &Batcher{client: newClient(target), courier: reporter.Courier{Log: log}, log: log, stop: stop}
	b.running.Go(func() {
		for ticks := time.Tick(batchEvery); ; b.deliver(ctx) {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	})
	return b
}

// Add does not wait for the receiver.
func (b *Batcher) Add(record visits.Record) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) < maxVisits {
		b.waiting = append(b.waiting, record)
	} else {
		b.log.Error("a visit is not sent to the webhook, since too many wait", "visit", record.ID)
	}
}

// Close tries once more to send what waits.
func (b *Batcher) Close() {
	b.stop()
	b.running.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), lastCall)
	defer cancel()
	b.courier.Hurry()
	b.deliver(ctx)
	if unsent := len(b.batch.Visits) + len(b.waiting); unsent > 0 {
		b.log.Error("visits were not sent to the webhook, and are only in this log", "count", unsent)
	}
	b.client.CloseIdleConnections()
}

func (b *Batcher) deliver(ctx context.Context) {
	for b.courier.Due(mono.Now()) && b.fill() {
		outcome := b.client.post(ctx, b.batch)
		if outcome.Err != nil && ctx.Err() != nil || !b.courier.Settle(mono.Now(), b.batch.Event, time.Since(b.batch.Time), outcome) {
			return
		}
		b.batch = Event{}
	}
}

// fill reports whether there is a batch to send.
func (b *Batcher) fill() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if count := min(len(b.waiting), batchSize); len(b.batch.Visits) == 0 && count > 0 {
		b.batch = Event{Event: facts.Event{ID: "evt_" + rand.Text(), Type: VisitsEnded, Time: time.Now().UTC().Truncate(time.Millisecond)}, Visits: b.waiting[:count]}
		b.waiting = b.waiting[count:]
	}
	return len(b.batch.Visits) > 0
}
