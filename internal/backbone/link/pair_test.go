package link

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

var testKey = cluster.Key{1}

// pair is two ends of a link, joined by emulated paths on virtual time.
type pair struct {
	now    mono.Time
	a, b   *end
	flying []flight
}

type flight struct {
	at     mono.Time
	to     *end
	packet []byte
}

type end struct {
	*Link
	pair         *pair
	other        *end
	path         *netem.Link
	bytes        [8]int // sent, by wire.Type
	largest      int
	dropped      int // bytes
	payloadBytes int
	last         []byte
	messages     []string
	onDatagram   func(mono.Time, []byte)
	arrived      map[media.Seq][]mono.Time
}

func handshake(t testing.TB) (opener, answerer *Secrets) {
	a, b := testHalf(1), testHalf(2)
	step := func(packet []byte, mine *Half) ([]byte, *Secrets) {
		hello, err := ParseHello(packet, []cluster.Key{{9}, testKey})
		if err != nil {
			t.Fatal(err)
		}
		return hello.Respond(mine)
	}
	answer, _ := step(Open(testKey, 1, 2, a), b)
	_, opener = step(answer, a)
	_, answerer = step(opener.confirm, b)
	return opener, answerer
}

func newPair(t testing.TB, shape netem.Shape, seed uint64, trunk bool) *pair {
	p := &pair{now: mono.Time(time.Hour), a: &end{}, b: &end{}}
	opener, answerer := handshake(t)
	for i, e := range []*end{p.a, p.b} {
		*e = end{pair: p, other: []*end{p.b, p.a}[i], path: netem.NewLink(shape, seed, uint64(i)), arrived: map[media.Seq][]mono.Time{}}
		e.Link = New(p.now, []*Secrets{opener, answerer}[i], trunk, e, new(Scratch))
	}
	return p
}

func (p *pair) run(d time.Duration) {
	for until := p.now.Add(d); ; {
		next := until
		for _, e := range []*end{p.a, p.b} {
			if e.Flush(p.now); e.Alive(p.now) {
				next = min(next, e.Deadline())
			}
		}
		slices.SortStableFunc(p.flying, func(a, b flight) int { return cmp.Compare(a.at, b.at) })
		if len(p.flying) > 0 && p.flying[0].at <= next {
			f := p.flying[0]
			p.flying, p.now = p.flying[1:], max(p.now, f.at)
			f.to.take(f.packet)
			continue
		}
		if p.now = max(p.now+1, next); p.now >= until {
			return
		}
	}
}

func (e *end) take(packet []byte) {
	if prefix, err := wire.ParsePrefix(packet); err == nil && prefix.Type != wire.Hello {
		e.Receive(e.pair.now, e.pair.now, prefix, slices.Clone(packet))
	}
}

func (e *end) Transmit(packet []byte) {
	e.last, e.largest = slices.Clone(packet), max(e.largest, len(packet))
	e.bytes[packet[0]&7] += len(packet)
	if fate := e.path.Send(e.pair.now, len(packet)); fate.Outcome == netem.Delivered {
		e.pair.flying = append(e.pair.flying, flight{fate.At, e.other, e.last})
		if fate.Twice {
			e.pair.flying = append(e.pair.flying, flight{fate.At, e.other, e.last})
		}
	} else {
		e.dropped += len(packet)
	}
}

func (e *end) Heard(mono.Time) {}
func (e *end) Datagram(now mono.Time, payload []byte) {
	if e.onDatagram != nil {
		e.onDatagram(now, payload)
	}
}

func (e *end) Carries(*wire.MediaHeader) bool { return true }

func (e *end) Message(_ mono.Time, message []byte) { e.messages = append(e.messages, string(message)) }

func (e *end) Media(now mono.Time, header *wire.MediaHeader, payload []byte) {
	e.payloadBytes += len(payload)
	e.arrived[header.Seq] = append(e.arrived[header.Seq], now)
}
