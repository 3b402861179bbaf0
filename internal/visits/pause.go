package visits

import (
	"context"
	"sync"
	"time"
)

const (
	// The process notes each beat that it runs. Missing them for shortestPause is a pause.
	beat          = 250 * time.Millisecond
	shortestPause = time.Second
	// backlogFor is how long after a pause it may be reading what came during it.
	backlogFor = time.Second
)

// pauses notices when the whole process has been stopped, and has thus heard nobody.
type pauses struct {
	mu       sync.Mutex
	ranAt    time.Time
	from, to time.Time // of the last
}

// watch has a goroutine to itself, so that a slow disk or log is no pause.
func (p *pauses) watch(ctx context.Context) {
	for {
		p.recent()
		select {
		case <-ctx.Done():
			return
		case <-time.After(beat):
		}
	}
}

// recent returns the start of a pause that has only just ended, or zero.
func (p *pauses) recent() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.ranAt.IsZero() && now.Sub(p.ranAt) > shortestPause {
		p.from, p.to = p.ranAt, now
	}
	p.ranAt = now
	if now.Sub(p.to) > backlogFor {
		return time.Time{}
	}
	return p.from
}
