package service

import (
	"sync"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/recording/backfill"
	"trunkline/internal/sys/mono"
)

// ownSound is what this relay's senders have lately said, in any meeting: it may be the last to hear of a recording.
type ownSound struct {
	mu       sync.Mutex
	cache    *backfill.Cache
	expiring bool
}

// add runs on the backbone's goroutine.
func (o *ownSound) add(now mono.Time, room string, packet *media.Packet) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.cache.Add(now, room, packet)
	if !o.expiring {
		o.expiring = true
		time.AfterFunc(steadily, o.expire)
	}
}

func (o *ownSound) expire() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.expiring = o.cache.Expire(mono.Now())
	if o.expiring {
		time.AfterFunc(steadily, o.expire)
	}
}

func (o *ownSound) answer(question []byte) ([]byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.cache.Answer(mono.Now(), question)
}
