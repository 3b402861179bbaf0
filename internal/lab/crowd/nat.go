package crowd

import (
	"net/netip"
	"slices"
	"time"

	planned "trunkline/internal/lab/agenda"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/ports"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// carry decides the fate of a packet between one of the office's boxes and a relay.
func (o *office) carry(box, relay int, down bool, at mono.Time, packet []byte) (fate netem.Fate) {
	switch l := o.loop; {
	case l.collector.Isolated(box, at):
		return netem.Fate{Outcome: netem.Lost}
	case down:
		fate = o.send(at, packet)
		l.collector.EnteredForBox(o.Office, at, packet, fate.Outcome)
	default:
		shape := o.shape(at)
		shape.Download = false
		o.uplink.SetShape(shape)
		o.left = max(o.left, at)
		fate = o.uplink.Send(o.left, len(packet))
	}
	fate.At = fate.At.Add(o.loop.detour(o.Region, relay))
	return fate
}

// CrossLine is that, for a simulation.
func (v *Virtual) CrossLine(box, relay int, down bool, now mono.Time, packet []byte) netem.Fate {
	l := v.loop
	return l.officeOf(&l.cast.Offices[l.Scenario.Boxes[box].Office]).carry(box, relay, down, now, packet)
}

// locate notes where a call's media is. Only those in a box's own office can reach it.
func (m *member) locate(c *call, remote netip.AddrPort) {
	c.mediaDetour = c.detour
	if box := slices.IndexFunc(m.loop.Boxes, func(b ports.Box) bool { return b.Media == remote }); box >= 0 {
		c.local, c.mediaDetour = true, 0
		c.walledOff = m.office == nil || m.office.Number != m.loop.Scenario.Boxes[box].Office
	}
	if c.witness != nil {
		c.witness.Local = c.local
	}
}

// sendUp decides the fate of a datagram from the client.
func (m *member) sendUp(c *call, packet []byte) netem.Fate {
	switch {
	case c.walledOff:
		return netem.Fate{Outcome: netem.Lost}
	case c.local:
		return m.up.sendOwn(m.clock, packet)
	}
	return m.up.send(m.clock, packet)
}

// mediaDelay is the least that such a datagram takes.
func (m *member) mediaDelay(c *call) time.Duration {
	if c.local {
		return m.up.shape.Delay
	}
	return m.up.delay(m.clock) + c.detour
}

// nat carries the packets of a loop's boxes. Each box gets a random port of its office's address for each relay.
type nat struct {
	*loop
	waiter *udp.Waiter
	ways   []*natWay
	held   planned.Agenda[natPacket]
}

// natWay takes what comes to one socket on to an address, from another.
type natWay struct {
	office     *office
	box, relay int
	down       bool
	in, out    *udp.Socket
	to         netip.AddrPort
}

type natPacket struct {
	*natWay
	data []byte
}

// openNATs gives each office of a share to the loop that has its attendees, since they share its line.
func (w *worker) openNATs(venue *venue, share Share) (err error) {
	nats := map[*loop]*nat{}
	for box, stated := range share.Scenario.Boxes {
		script := &w.cast.Offices[stated.Office]
		if !share.Placement.Here(script.Relay) || share.Count > 1 && script.Number%(share.Count-1) != share.Index-1 {
			continue
		}
		if len(w.loops) == 0 {
			if _, err := w.addLoop(venue, attendeeGrain); err != nil {
				return err
			}
		}
		l := w.loops[max(0, slices.IndexFunc(w.loops, func(l *loop) bool { return l.offices[script] != nil }))]
		if nats[l] == nil {
			nats[l] = &nat{loop: l}
			nats[l].waiter, err = udp.NewWaiter()
			if err != nil {
				return err
			}
			l.post(nats[l].pump)
		}
		if err := nats[l].open(l.officeOf(script), box); err != nil {
			return err
		}
	}
	return nil
}

func (n *nat) open(o *office, box int) error {
	host := ports.Loopback
	if len(n.Hosts) > 0 {
		host = n.Hosts[n.Placement.Self].Addr()
	}
	for relay, port := range n.MediaPorts {
		if !n.Placement.Here(relay) {
			continue
		}
		options := udp.Options{Timestamps: true, Buffer: socketBuffer}
		inside, err := udp.Listen(n.Boxes[box].Towards(relay), options)
		if err != nil {
			return err
		}
		outside, err := udp.Listen(netip.AddrPortFrom(o.address(), 0), options)
		if err != nil {
			return err
		}
		for _, way := range []*natWay{
			{o, box, relay, false, inside, outside, netip.AddrPortFrom(host, port)},
			{o, box, relay, true, outside, inside, n.Boxes[box].Media},
		} {
			if err := n.waiter.Add(way.in, len(n.ways)); err != nil {
				return err
			}
			n.ways = append(n.ways, way)
		}
	}
	return nil
}

// pump runs on the loop, once a grain.
func (n *nat) pump() {
	if n.stopped {
		return
	}
	time.AfterFunc(time.Duration(attendeeGrain), func() { n.post(n.pump) })
	for _, ready := range n.waiter.Wait(0) {
		way := n.ways[ready]
		if way.down { // the packets for its attendees go first, or they would enter the line late
			way.office.collect(audit.Now())
		}
		for more := true; more; more = n.reader.More() {
			for _, packet := range n.reader.Read(way.in) {
				fate := way.office.carry(way.box, way.relay, way.down, audit.FromMono(packet.At), packet.Data)
				if fate.Outcome == netem.Delivered {
					n.held.Add(fate.At, natPacket{way, n.hold(packet.Data)})
				}
				if fate.Outcome == netem.Delivered && fate.Twice {
					n.held.Add(fate.At, natPacket{way, n.hold(packet.Data)})
				}
			}
		}
	}
	for now := audit.Now(); n.held.Next() <= now; {
		late := now.Sub(n.held.Next())
		p := n.held.Take()
		n.collector.NATWasLate(p.office.Office, late)
		n.writer.Send(p.out, udp.Path{Remote: p.to}, p.data)
		n.spare = append(n.spare, p.data)
	}
	n.writer.Flush()
}
