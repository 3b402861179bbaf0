package sharedlink

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/units"
)

// A datagram repeats tagLine. Each is a message of a relay's usage, and the newest decision that it has.
// Within that, tagEarly is a message about the first signs of a shared link. All other tags are in numbers.
const tagLine, tagKey, tagDemand, tagPairs, tagEarly tagged.Tag = 1, 2, 5, 29, 30

const (
	mostPayload = 1100
	// Fractions are sent in millionths.
	million = 1e6
)

// number is a field that is sent as one.
type number struct {
	get func() uint64
	set func(uint64)
}

// scaled is sent in a unit, and read as most at most.
func scaled[T ~int | ~int64 | ~uint8 | ~uint64](p *T, unit T, most uint64) number {
	return number{func() uint64 { return uint64(*p / unit) }, func(v uint64) { *p = T(min(v, most)) * unit }}
}

func count(p *int) number          { return scaled(p, 1, math.MaxUint32) }
func serial(p *uint64) number      { return scaled(p, 1, math.MaxUint64) }
func rate(p *units.Rate) number    { return scaled(p, 1, uint64(units.Unlimited)) }
func span(p *time.Duration) number { return scaled(p, time.Microsecond, math.MaxUint32) }

func fraction(p *float64) number {
	return number{func() uint64 { return uint64(*p * million) }, func(v uint64) { *p = float64(min(v, math.MaxUint32)) / million }}
}

func flag(p *bool) number {
	return number{func() uint64 { return protowire.EncodeBool(*p) }, func(v uint64) { *p = v != 0 }}
}

// numbers returns the fields of both messages, each at its tag.
func numbers(u *Usage, d *decision) (line, early []number) {
	s := &u.Signs
	line = []number{
		3: count(&u.Viewers), 4: count(&u.Strained), 6: rate(&u.Sent), 7: rate(&u.Delivered), 8: serial(&u.Cuts),
		9: count(&s.Heard), 10: count(&s.Lossy), 11: count(&s.Queued), 12: span(&s.Wait), 13: fraction(&s.Loss),
		14: serial(&d.version), 15: serial(&d.cuts), 16: scaled(&d.state, 1, math.MaxUint8), 17: rate(&d.rate), 18: rate(&d.capacity),
		19: rate(&d.pace), 20: fraction(&d.level), 21: rate(&d.load), 22: rate(&d.overhead), 23: flag(&d.calm),
		24: count(&s.Spaced), 25: count(&s.SpacedLost), 26: span(&u.PairTime), 27: rate(&d.knee), 28: fraction(&d.before), 31: rate(&d.policer),
	}
	return line, []number{
		1: count(&u.Queuing), 2: flag(&u.Rising), 3: count(&s.Bursts), 4: count(&s.Waited), 5: fraction(&d.waited), 6: rate(&u.Widest), 7: rate(&u.Policer),
		8: serial(&d.probes), 9: rate(&s.Spare), 10: flag(&d.presumed), 11: count(&s.Taken.Bursts), 12: count(&s.Taken.Least), 13: count(&s.Taken.Most),
		14: count(&s.Taken.Sum),
	}
}

func write(numbers []number) (w tagged.Writer) {
	for tag, n := range numbers {
		if n.get != nil {
			w = w.Uint(tagged.Tag(tag), n.get())
		}
	}
	return w
}

func read(f *tagged.Fields, numbers []number) {
	for tag, n := range numbers {
		if n.set != nil {
			n.set(f.Uint(tagged.Tag(tag)))
		}
	}
}
func encode(u *Usage, d *decision) []byte {
	var demand pack.Writer
	for _, rate := range u.Demand {
		demand = demand.Uint(uint64(rate))
	}
	pairs := pack.Writer(nil).Uint(u.Pairs.Count).Uint(u.Pairs.SizeSquares).Uint(u.Pairs.Products).Uint(u.Pairs.GapSquares)
	key, _ := u.Key.MarshalBinary() // it never fails
	line, early := numbers(u, d)
	return tagged.Writer(nil).Item(tagLine, write(line).Bytes(tagKey, key).Bytes(tagDemand, demand).Bytes(tagPairs, pairs).Bytes(tagEarly, write(early)))
}

// parse reports false of a message that is malformed.
func parse(f *tagged.Fields) (u Usage, d decision, ok bool) {
	line, early := numbers(&u, &d)
	signs, _ := tagged.Parse(f.Bytes(tagEarly))
	read(f, line)
	read(&signs, early)
	demand, pairs := pack.NewReader(f.Bytes(tagDemand)), pack.NewReader(f.Bytes(tagPairs))
	for level := range u.Demand {
		u.Demand[level] = units.Rate(demand.Uint())
	}
	u.Pairs = Pairs{pairs.Uint(), pairs.Uint(), pairs.Uint(), pairs.Uint()}
	ok = u.Key.UnmarshalBinary(f.Bytes(tagKey)) == nil && demand.OK()
	return u, d, ok
}

// outbox gathers one tick's datagrams to the other relays of the region.
type outbox struct {
	send       func(cluster.RelayID, []byte)
	neighbours []cluster.RelayID
	datagrams  [][]byte
}

func (t *Table) newOutbox() outbox {
	out, layout := outbox{send: t.config.Send}, t.config.Layout()
	if self, listed := layout.Find(t.config.Self); listed {
		for _, relay := range layout.Regions[self.Region].Relays {
			if relay.ID != self.ID {
				out.neighbours = append(out.neighbours, relay.ID)
			}
		}
	}
	out.datagrams = make([][]byte, len(out.neighbours))
	return out
}

// report tells those that have viewers on a line, and the others now and then, or during a test.
func (o *outbox) report(e *entry, own *Usage) {
	item := encode(own, &e.decision)
	for i, to := range o.neighbours {
		if e.ticks%announceTicks != 0 && e.state != Testing && !slices.ContainsFunc(e.relays, func(r report) bool { return r.from == uint32(to) }) {
			continue
		}
		if len(o.datagrams[i])+len(item) > mostPayload {
			o.send(to, o.datagrams[i])
			o.datagrams[i] = o.datagrams[i][:0]
		}
		o.datagrams[i] = append(o.datagrams[i], item...)
	}
}

func (o *outbox) flush() {
	for i, datagram := range o.datagrams {
		if len(datagram) > 0 {
			o.send(o.neighbours[i], datagram)
		}
	}
}
