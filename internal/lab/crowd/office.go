package crowd

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// collectEvery is how stale an office's view of its sockets may be, if its line's delay hides that much.
const collectEvery = 2 * time.Millisecond

// office is the line towards an office, as the attendees of one loop have it. They are played in turn, each
// a while behind. But one queue needs everybody's datagrams in the order of their instants, so
// the office reads all their sockets together, and leaves each datagram with its fate for its member.
type office struct {
	*cast.Office
	loop *loop
	*queue
	uplink *netem.Link // for its relays
	left   mono.Time   // by their latest packet

	waiter    *udp.Waiter  // nil until the first socket
	lines     map[int]line // by descriptor
	collected mono.Time
	batch     []arrival
}

// queue is that of the line. A large office with relays is spread over loops, which share it.
type queue struct {
	mutex   sync.Mutex
	link    *netem.Link
	entered mono.Time // by its latest datagram
}

func (v *venue) queueOf(script *cast.Office, seed uint64) *queue {
	if v.queues[script] == nil {
		v.queues[script] = &queue{link: netem.NewLink(script.Line, seed, 0)}
	}
	return v.queues[script]
}

// arrival is a datagram that a relay sent at an instant, and what became of it on a shared line.
type arrival struct {
	line
	at     mono.Time
	latest mono.Time // of its date and those before it in its socket
	data   []byte
	fate   netem.Fate
}

func (l *loop) officeOf(script *cast.Office) *office {
	if l.offices == nil {
		l.offices = map[*cast.Office]*office{}
	}
	if l.offices[script] == nil {
		seed := l.cast.Random(cast.ForOffice, script.Number).Uint64()
		l.offices[script] = &office{Office: script, loop: l, queue: l.queueOf(script, seed), uplink: netem.NewLink(script.Line, seed, 1), lines: map[int]line{}}
	}
	return l.offices[script]
}

func (o *office) address() netip.Addr { return OfficeAddress(o.Number) }

// OfficeAddress is that of an office's NAT, whose ports the kernel draws.
func OfficeAddress(number int) netip.Addr {
	const perBlock = 250
	return netip.AddrFrom4([4]byte{127, byte(1 + number/perBlock/perBlock), byte(number / perBlock % perBlock), byte(1 + number%perBlock)})
}

// source is the address that a member's connection to a relay comes from. It is zero for the host's own,
// which is all that another host can answer.
func (m *member) source(relay int) netip.Addr {
	if m.office == nil || !m.loop.Placement.Here(relay) {
		return netip.Addr{}
	}
	return m.office.address()
}

func (o *office) shape(at mono.Time) netem.Shape { return o.loop.collector.Line(o.Office, at) }

// send decides the fate of a datagram towards the office.
func (o *office) send(at mono.Time, packet []byte) netem.Fate {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.entered = max(o.entered, at)
	o.link.SetShape(o.shape(o.entered))
	fate := o.link.Send(o.entered, len(packet))
	o.loop.collector.EnteredLine(o.Office, at, len(packet), fate.Outcome)
	return fate
}

// crossLine is send for a datagram of a call, which may have no office's line to cross.
func (m *member) crossLine(c *call, at mono.Time, packet []byte) netem.Fate {
	if m.office == nil || c.local {
		return netem.Fate{At: at}
	}
	return m.office.send(at, packet)
}

// watchMedia leaves a member to read a local socket by itself, unless that must be merged with its former one.
func (m *member) watchMedia(c *call) error {
	if m.office == nil || c.local && m.former == nil {
		return nil
	}
	if f := m.former; f != nil && f.socket != nil && !f.watched {
		return errors.Join(m.office.watch(m, f), m.office.watch(m, c))
	}
	return m.office.watch(m, c)
}

// onLine reports whether a member's office reads its sockets.
func (m *member) onLine() bool {
	return m.office != nil && (m.home == nil || !m.home.local || m.home.watched || len(m.arrivals) > 0) && (m.former == nil || m.former.watched)
}

// watch has the office read a call's socket, until it is closed.
func (o *office) watch(m *member, c *call) (err error) {
	if o.waiter == nil {
		o.waiter, err = udp.NewWaiter()
		if err != nil {
			return err
		}
	}
	o.lines[c.socket.Descriptor()], c.watched = line{m, c}, true
	return o.waiter.Add(c.socket, c.socket.Descriptor())
}

// collect takes what has reached the office's sockets through its line.
func (o *office) collect(now mono.Time) {
	if o.waiter == nil || now.Sub(o.collected) < min(collectEvery, o.shape(now).Delay) {
		return
	}
	o.collected, o.batch = now, o.batch[:0]
	for _, descriptor := range o.waiter.Wait(0) {
		o.batch = o.loop.read(o.batch, o.lines[descriptor])
	}
	interleave(o.batch)
	for _, a := range o.batch {
		a.fate = a.member.crossLine(a.call, a.at, a.data)
		a.member.arrivals = append(a.member.arrivals, a)
	}
}

// readOffice offers a member what its office has collected for it.
func (m *member) readOffice(now mono.Time) {
	m.office.collect(now)
	for _, a := range m.arrivals {
		m.heard = m.swept
		m.offerAfter(a.fate, a.call, a.at, a.data, now)
		m.loop.spare = append(m.loop.spare, a.data)
	}
	m.arrivals = m.arrivals[:0]
}

// read appends copies of the datagrams that wait in a call's socket.
func (l *loop) read(batch []arrival, from line) []arrival {
	var latest mono.Time
	c := from.call
	for more := c != nil && c.socket != nil; more; more = l.reader.More() {
		for _, packet := range l.reader.Read(c.socket) {
			if !l.foreign(c, packet.Remote) {
				at := audit.FromMono(packet.At)
				latest = max(latest, at)
				batch = append(batch, arrival{line: from, at: at, latest: latest, data: l.hold(packet.Data)})
			}
		}
	}
	return batch
}

// interleave orders the datagrams of several sockets by date, and keeps each socket's own order.
// A socket's dates can go back, since the lab's clock is corrected while it reads.
func interleave(batch []arrival) {
	slices.SortStableFunc(batch, func(a, b arrival) int { return cmp.Compare(a.latest, b.latest) })
}
