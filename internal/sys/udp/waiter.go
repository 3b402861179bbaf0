package udp

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/sys/mono"
)

// The states of a Waiter.
const (
	running int32 = iota
	sleeping
	woken
)

// longestSleep keeps far deadlines within what the system calls take.
const longestSleep = time.Hour

// Waiter blocks a loop until it has something to do. One goroutine owns it, but any may call Wake.
type Waiter struct {
	state  atomic.Int32
	poller Poller
	ready  []int
	quiet  bool // see Quiet

	mu     sync.Mutex // keeps a late Wake from writing to a descriptor that has been reused
	closed bool
}

// NewWaiter returns a Waiter that watches no socket yet.
func NewWaiter() (*Waiter, error) {
	p := new(poller)
	if err := p.open(); err != nil {
		return nil, fmt.Errorf("create a socket waiter: %w", err)
	}
	return WaiterOn(p), nil
}

// NewParkedWaiter returns a Waiter for a loop that often sleeps briefly, in a process with other work.
// It gives its thread back to Go's scheduler while it waits. A loop that waits in the kernel instead
// keeps the runtime's monitor thread polling, at about a tenth of a core for each process.
func NewParkedWaiter() (*Waiter, error) {
	w, err := NewWaiter()
	if err != nil {
		return nil, err
	}
	if err := w.poller.(*poller).park(); err != nil {
		_ = w.Close()
		return nil, fmt.Errorf("create a socket waiter: %w", err)
	}
	return w, nil
}

// Descriptor is for a Waiter.
func (s *Socket) Descriptor() int { return s.fd }

// Add watches s. Wait reports it by id, which is from 0 to math.MaxInt32.
func (w *Waiter) Add(s *Socket, id int) error { return w.AddDescriptor(s.fd, id) }

// AddDescriptor is Add for any other socket.
func (w *Waiter) AddDescriptor(fd, id int) error { return w.poller.Add(fd, id) }

// Remove stops watching s. Call it before closing s.
func (w *Waiter) Remove(s *Socket) { w.RemoveDescriptor(s.fd) }

// RemoveDescriptor is Remove for any other socket.
func (w *Waiter) RemoveDescriptor(fd int) { w.poller.Remove(fd) }

// Wait blocks until a socket has packets, the deadline comes, or Wake is called; it may also return
// early. It returns the ids of sockets that have packets, valid until the next Wait.
func (w *Waiter) Wait(deadline mono.Time) []int {
	var timeout time.Duration
	if now := mono.Now(); deadline > now && w.state.CompareAndSwap(running, sleeping) {
		timeout = min(deadline.Sub(now), longestSleep)
	}
	w.ready = w.poller.Wait(timeout, w.ready[:0])
	w.state.Swap(running)
	return w.ready
}

// Ready is Wait with no waiting, for a Waiter that another watches by its Descriptor.
func (w *Waiter) Ready() []int {
	if w.quiet {
		w.quiet = false
		return nil
	}
	w.ready = w.poller.Wait(0, w.ready[:0])
	return w.ready
}

// Quiet says that the other has just found the Descriptor unreadable, which spares the next Ready its system call.
func (w *Waiter) Quiet() { w.quiet = true }

// Descriptor is readable while one of the Waiter's sockets is.
func (w *Waiter) Descriptor() int { return w.poller.Descriptor() }

// Wake ends the current Wait, or else the next. Queue the work first, and have the loop look at
// the queue after each Wait. Wake makes a system call only when the loop is asleep.
func (w *Waiter) Wake() {
	if w.state.Swap(woken) != sleeping {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed {
		w.poller.Wake()
	}
}

// Forget takes back the calls of Wake so far. Only the owner may call it, and must then look at its queue.
func (w *Waiter) Forget() { w.state.Swap(running) }

// Close releases the Waiter, once its loop has stopped. Wake may still be called.
func (w *Waiter) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return nil
	}
	w.closed = true
	return w.poller.Close()
}
