package webhook

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/ops/webhook/facts"
	"trunkline/internal/ops/webhook/reporter"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
)

// RecordingReady is the type of an Event that has a Recording.
const RecordingReady = "recording.ready"

// Announcer tells the receiver of recordings that are ready. Their holders remember which it has taken.
type Announcer struct {
	client  client
	mu      sync.Mutex
	courier reporter.Courier
	refused map[string]bool // by recording
}

// NewAnnouncer starts nothing.
func NewAnnouncer(target config.WebhookTarget, log *slog.Logger) *Announcer {
	return &Announcer{client: newClient(target), courier: reporter.Courier{Log: log}, refused: map[string]bool{}}
}

// eventIDOf differs for a recording that is told of again because it has grown, so that no receiver drops that as a repeat.
func eventIDOf(info recording.Info) string {
	id := "evt_" + info.ID
	if info.Resumed != 0 {
		id += fmt.Sprint("_", info.Resumed)
	}
	if info.State == recording.Incomplete {
		id += "_incomplete"
	}
	return id
}

// Announce makes one try, if one is due. It reports whether the receiver has the event.
func (a *Announcer) Announce(ctx context.Context, info recording.Info) bool {
	if !a.mu.TryLock() {
		return false
	}
	defer a.mu.Unlock()
	if !a.refused[info.ID] {
		a.courier.Hurry() // so that one which is refused for good holds up no other
	}
	if !a.courier.Due(mono.Now()) {
		return false
	}
	defer a.client.CloseIdleConnections()
	event := Event{
		Event:     facts.Event{ID: eventIDOf(info), Type: RecordingReady, Time: info.Started.Add(info.Duration).Truncate(time.Millisecond), Meeting: info.Meeting},
		Recording: new(info.Listing()),
	}
	outcome := a.client.post(ctx, event)
	taken := (outcome.Err == nil || ctx.Err() == nil) && a.courier.Settle(mono.Now(), event.Event, outcome)
	a.refused[info.ID] = true
	if taken {
		delete(a.refused, info.ID)
	}
	return taken
}
