package memnet

import (
	"net/netip"
	"slices"
	"syscall"
	"time"

	"trunkline/internal/sys/udp"
)

// poller is a udp.Poller.
type poller struct {
	file
	watched []watch
	woken   bool
}

type watch struct {
	*file
	id int
}

// NewWaiter returns a Waiter for the Network's descriptors.
func (n *Network) NewWaiter() (*udp.Waiter, error) { return n.newWaiter(nil), nil }

func (n *Network) newWaiter(machine *Machine) *udp.Waiter {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := &poller{file: file{machine: machine}}
	n.open(&p.file, netip.AddrPort{}, func() bool { return slices.ContainsFunc(p.watched, func(w watch) bool { return w.readable() }) })
	return udp.WaiterOn(p)
}

// NewParkedWaiter is NewWaiter.
func (n *Network) NewParkedWaiter() (*udp.Waiter, error) { return n.NewWaiter() }

func (p *poller) Add(fd, id int) error {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	switch f := p.network.files[fd]; {
	case f == nil:
		return syscall.EBADF
	case slices.Contains(f.watchers, p):
		return syscall.EEXIST
	default:
		p.watched, f.watchers = append(p.watched, watch{f, id}), append(f.watchers, p)
		p.notify()
		return nil
	}
}

func (p *poller) Remove(fd int) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	if f := p.network.files[fd]; f != nil {
		p.forget(f)
	}
}

func (p *poller) forget(f *file) {
	p.watched = slices.DeleteFunc(p.watched, func(w watch) bool { return w.file == f })
	f.watchers = slices.DeleteFunc(f.watchers, func(watcher *poller) bool { return watcher == p })
}

func (p *poller) Wait(timeout time.Duration, ready []int) []int {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	for deadline := time.Now().Add(timeout); !p.woken && !p.readable() && p.await(deadline); {
		continue
	}
	p.machine.awaitRunning()
	p.woken = false
	for _, w := range p.watched {
		if w.readable() {
			ready = append(ready, w.id)
		}
	}
	return ready
}

func (p *poller) Wake() {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	p.woken = true
	p.changed.Broadcast()
}

func (p *poller) Close() error {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	for len(p.watched) > 0 {
		p.forget(p.watched[0].file)
	}
	return p.release()
}
