package webhook

import (
	"context"
	"fmt"
	"sync"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
	"trunkline/internal/webhook/reporter"
)

// RecordingReady is the type of an Event that has a Recording.
const RecordingReady = "recording.ready"

// announcer tells the receiver of recordings that are ready. Their holders remember which it has taken.
type announcer struct {
	mu      sync.Mutex
	courier reporter.Courier
	refused map[string]bool // by recording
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

// Announce makes one try, if one is due. It reports whether the receiver has the event. There must be a receiver.
func (r *Reporter) Announce(ctx context.Context, info recording.Info) bool {
	a := &r.announcer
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
	event := Event{
		Event:     facts.Event{ID: eventIDOf(info), Type: RecordingReady, Time: info.Started.Add(info.Duration).Truncate(time.Millisecond), Meeting: info.Meeting},
		Recording: new(info.Listing()),
	}
	outcome := r.client.post(ctx, event)
	taken := (outcome.Err == nil || ctx.Err() == nil) && a.courier.Settle(mono.Now(), event.Event, outcome)
	a.refused[info.ID] = true
	if taken {
		delete(a.refused, info.ID)
	}
	return taken
}
