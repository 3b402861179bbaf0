package hosts

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
)

const (
	readEvery = 100 * time.Millisecond
	// readingsKept span 3 s, in which two quartz clocks part by 0.3 ms at worst.
	readingsKept = 30
)

// follower keeps this host on the first one's clock.
type follower struct {
	bounds     []bound      // from the latest readings
	worstError atomic.Int64 // a time.Duration
}

// bound is what one reading proves: the first host's clock is ahead of this machine's by so much.
type bound struct{ least, most time.Duration }

// add takes a reading that was asked for and answered at two instants of this machine's clock. It
// returns the offset, and how far off that may be, however unequal the two ways of the network are.
func (f *follower) add(asked, reading, answered mono.Time) (offset, doubt time.Duration) {
	all := bound{reading.Sub(answered), reading.Sub(asked)}
	f.bounds = append(f.bounds[max(0, len(f.bounds)+1-readingsKept):], all)
	for _, b := range f.bounds {
		all = bound{max(all.least, b.least), min(all.most, b.most)}
	}
	half := (all.most - all.least) / 2 // negative if the clocks have parted by more than a round trip
	return all.least + half, half.Abs()
}

// ClockError is the most by which this host's audit.Now can have differed from the first host's.
func (g *Group) ClockError() time.Duration { return time.Duration(g.clock.worstError.Load()) }

func (g *Group) startClock(ctx context.Context) error {
	if _, err := Share(ctx, g, "arrival", true); err != nil { // the first host tells the time only once all are there
		return err
	}
	conns, err := g.Spokes(ctx, forClock)
	for host, conn := range conns {
		if host != First {
			go func() { g.Lose(host, tellTime(conn)) }()
			continue
		}
		for i := 0; i < readingsKept && err == nil; i++ {
			_, err = g.clock.read(conn)
		}
		go func() { g.Lose(host, g.clock.follow(conn)) }()
	}
	return err
}

func tellTime(conn net.Conn) (err error) {
	for question := make([]byte, 1); err == nil; {
		_ = conn.SetDeadline(time.Now().Add(silenceLimit)) // fails only if the reading will too
		_, err = conn.Read(question)
		if err == nil {
			err = binary.Write(conn, binary.BigEndian, int64(audit.Now().Add(-audit.HostOffset())))
		}
	}
	return err
}

func (f *follower) follow(conn net.Conn) error {
	for {
		wrongBy, err := f.read(conn)
		if err != nil {
			return err
		}
		f.worstError.Store(max(f.worstError.Load(), int64(wrongBy)))
		time.Sleep(readEvery)
	}
}

// read corrects the clock, and returns how wrong it may have been.
func (f *follower) read(conn net.Conn) (wrongBy time.Duration, err error) {
	var reading int64
	_ = conn.SetDeadline(time.Now().Add(silenceLimit)) // fails only if the reading will too
	was := audit.HostOffset()
	asked := audit.Now().Add(-was)
	_, err = conn.Write([]byte{0})
	if err == nil {
		err = binary.Read(conn, binary.BigEndian, &reading)
	}
	if err != nil {
		return 0, err
	}
	offset, doubt := f.add(asked, mono.Time(reading), audit.Now().Add(-was))
	audit.SetHostOffset(offset)
	return doubt + (offset - was).Abs(), nil
}
