package persist

import (
	"cmp"
	"os"
	"path/filepath"
	"sync"
	"time"

	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/durable"
)

// A probe is made at most every probeEvery, and its caller waits for probeWait.
const probeEvery, probeWait = 2 * time.Second, 100 * time.Millisecond

// Probe finds a disk that has failed while nothing was written to it.
type Probe struct {
	Dir string

	mu      sync.Mutex
	began   time.Time
	running bool
	failure error
}

// Failure tries a write. If that is slow, it goes by the one before.
func (p *Probe) Failure() error {
	if done := p.begin(); done != nil {
		select {
		case <-done:
		case <-time.After(probeWait):
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running && time.Since(p.began) >= quorum.Timeout {
		return errHung
	}
	return p.failure
}

// begin returns nil unless a write is due.
func (p *Probe) begin() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running || time.Since(p.began) < probeEvery {
		return nil
	}
	p.running, p.began = true, time.Now()
	done := make(chan struct{})
	go func() {
		defer close(done)
		err := p.write()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.running, p.failure = false, err
	}()
	return done
}

// write leaves the file empty, so that the next needs room again.
func (p *Probe) write() error {
	file, err := os.OpenFile(filepath.Join(p.Dir, "probe"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, os.Getpagesize()))
	return cmp.Or(err, durable.Sync(file), file.Truncate(0), file.Close())
}
