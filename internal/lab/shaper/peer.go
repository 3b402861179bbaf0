package shaper

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"trunkline/internal/lab/hosts"
)

const (
	// mostBacklog is over a second of what any host sends another. Packets beyond it are dropped.
	mostBacklog = 64 << 20
	readBuffer  = 256 << 10
)

// peer is the shaper of another host. Packets go to it over TCP, many to a segment: that costs a
// slow network least, and any loss shows as lag.
type peer struct {
	conn    net.Conn
	ready   chan struct{}
	dropped atomic.Uint64

	mutex   sync.Mutex // guards backlog
	backlog []byte
}

// connect finds the hosts that have this one's regions, or regions that a trunk joins to them.
func (s *Shaper) connect(ctx context.Context, group *hosts.Group) error {
	near := make([]bool, len(s.scenario.Regions))
	for index, relay := range s.relays {
		for region := range near {
			if s.placement.Here(index) && (region == relay.Region || s.scenario.TrunkBetween(region, relay.Region) >= 0) {
				near[region] = true
			}
		}
	}
	s.peers = make([]*peer, group.Count())
	for index, relay := range s.relays {
		host := s.placement.Of(index)
		if !near[relay.Region] || host == group.Self || s.peers[host] != nil {
			continue
		}
		conn, err := group.Connect(ctx, host, hosts.ForPackets)
		if err != nil {
			return err
		}
		p := &peer{conn: conn, ready: make(chan struct{}, 1)}
		s.peers[host] = p
		go func() { group.Lose(host, p.write(group)) }()
		go func() { group.Lose(host, s.read(conn)) }()
	}
	return nil
}

// keeper returns the host that shapes the path from one relay to another. A way of a trunk has
// one keeper, since all its pairs of relays share a queue.
func (s *Shaper) keeper(from, trunk int) int {
	if trunk >= 0 {
		region := s.relays[from].Region
		for from > 0 && s.relays[from-1].Region == region {
			from--
		}
		from += trunk % s.scenario.Regions[region].Relays
	}
	return s.placement.Of(from)
}

func (p *peer) queue(parcel parcel) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.backlog) > mostBacklog {
		p.dropped.Add(1)
		return
	}
	p.backlog = parcel.append(p.backlog)
}

func (p *peer) flush() {
	select {
	case p.ready <- struct{}{}:
	default:
	}
}

func (p *peer) write(group *hosts.Group) (err error) {
	for batch := []byte(nil); err == nil; {
		select {
		case <-group.Done():
			return group.Err()
		case <-p.ready:
		}
		p.mutex.Lock()
		batch, p.backlog = p.backlog, batch[:0]
		p.mutex.Unlock()
		_, err = p.conn.Write(batch)
	}
	return err
}

// read hands each parcel from another host to the loop of the region that it goes to.
func (s *Shaper) read(conn net.Conn) error {
	var fed []*loop
	for buffer, filled := make([]byte, readBuffer), 0; ; fed = fed[:0] {
		count, err := conn.Read(buffer[filled:])
		if err != nil {
			return err
		}
		stream := buffer[:filled+count]
		for {
			p, size, err := parseParcel(stream, len(s.relays))
			if err != nil {
				return err
			} else if size == 0 {
				break
			}
			l := s.loopInto(int(p.to))
			if l.post(stream[:size]); !slices.Contains(fed, l) {
				fed = append(fed, l)
			}
			stream = stream[size:]
		}
		filled = copy(buffer, stream)
		for _, l := range fed {
			l.waiter.Wake()
		}
	}
}
