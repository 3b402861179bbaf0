package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// bulkBeside sends a packet of media every so often across a trunk of 2 Mbps, and offers it four times that in bulk.
func bulkBeside(t *testing.T, every time.Duration, send func(*pair, []byte)) (longest time.Duration, bulk units.Rate) {
	const lasts = 4 * time.Second
	p := newPair(t, netem.Shape{Delay: 20 * time.Millisecond}, 1, true)
	p.a.SetCap(2 * units.Mbps)
	p.run(time.Second)
	began := p.now
	for seq := range media.Seq(lasts / every) {
		for range every / time.Millisecond {
			send(p, make([]byte, 1000))
		}
		p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: seq}}, make([]byte, 1000))
		p.run(every)
	}
	bulk = units.Rate(8 * p.a.bytes[wire.Datagram&7] / int(lasts/time.Second))
	p.run(2 * time.Second)
	for seq := range media.Seq(lasts / every) {
		arrived := append(p.b.arrived[seq], p.now)[0]
		longest = max(longest, arrived.Sub(began.Add(time.Duration(seq)*every))-20*time.Millisecond)
	}
	return longest, bulk
}

func TestBulkGoesBehindMedia(t *testing.T) {
	sendBulk := func(p *pair, datagram []byte) { p.a.SendBulk(p.now, 0, datagram) }
	ahead, _ := bulkBeside(t, 20*time.Millisecond, func(p *pair, datagram []byte) { p.a.SendDatagram(p.now, datagram) })
	behind, rate := bulkBeside(t, 20*time.Millisecond, sendBulk)
	if t.Logf("media waits %v beside %v of bulk, and %v beside datagrams", behind, rate, ahead); behind > 10*time.Millisecond || ahead < 10*behind || rate < units.Mbps {
		t.Fail()
	}
	if _, rate = bulkBeside(t, 2*time.Millisecond, sendBulk); rate < 10*units.Kbps || rate > 25*units.Kbps {
		t.Errorf("a trunk that media fills carries %v of bulk", rate)
	}
}

func TestAFloodOfBulkHoldsUpNoOtherFlow(t *testing.T) {
	const count = 50
	beside := func(flow byte) (arrived int, longest time.Duration) {
		p := newPair(t, netem.Shape{Delay: 20 * time.Millisecond}, 1, true)
		p.a.SetCap(2 * units.Mbps)
		p.run(time.Second)
		var sentAt []mono.Time
		p.b.onDatagram = func(now mono.Time, payload []byte) {
			if len(payload) == 1 {
				arrived, longest = arrived+1, max(longest, now.Sub(sentAt[payload[0]]))
			}
		}
		for i := range byte(count) {
			for range 100 {
				p.a.SendBulk(p.now, 0, make([]byte, 1000))
			}
			sentAt = append(sentAt, p.now)
			p.a.SendBulk(p.now, flow, []byte{i})
			p.run(100 * time.Millisecond)
		}
		p.run(2 * time.Second)
		return arrived, longest
	}
	within, wait := beside(0)
	apart, longest := beside(1)
	if t.Logf("in the flood's flow %d of %d come, within %v, and in another %d within %v", within, count, wait, apart, longest); apart != count || longest > 50*time.Millisecond || within == count {
		t.Fail()
	}
}
