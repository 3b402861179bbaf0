package link

import (
	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
)

const (
	// These are bytes. A link that retires shares its trunk with its successor.
	mostDebt, mostRetiredDebt = 42_000, 8_000
	// Inside a region bytes are cheap, and a full socket loses many packets at once.
	mostLocalDebt = 300_000
	// repairReserve is kept from the rows that go ahead of any loss.
	repairReserve = 2 * wire.MaxDatagram
)

// controlBudget bounds a link's FEC. A packet of FEC is charged its size, media earns half of its own, and a packet
// that is reported lost earns twice its own, as of when it was sent. The debt is the greatest sum of
// charges over any span that ends now, and no row leaves that would take it over the limit.
type controlBudget struct {
	debt, limit int
	settled     int                   // the debt as of the first packet in unreported
	unreported  window.Window[charge] // by packet counter, on a trunk
}

type charge struct{ bytes, size int32 }

// newControlBudget starts a trunk's link with nothing to spend, so that a run of new links gets no more than one.
func newControlBudget(trunk bool) controlBudget {
	if trunk {
		return controlBudget{debt: mostDebt, settled: mostDebt, limit: mostDebt}
	}
	return controlBudget{limit: mostLocalDebt}
}

func (r *controlBudget) allows(bytes int) bool { return r.debt+bytes <= r.limit }

// charge takes every packet that is sent.
func (r *controlBudget) charge(kind wire.Type, size int) charge {
	bytes := 0
	switch kind {
	case wire.FEC:
		bytes = size + ipOverhead
	case wire.Media:
		bytes = -size / 2
	default:
	}
	r.debt = max(0, r.debt+bytes)
	return charge{int32(bytes), int32(size)}
}

// await keeps a charge until its packet is reported, or is too old to be.
func (r *controlBudget) await(counter int64, c charge) {
	*r.unreported.Cover(counter) = c
	r.settle(counter - replayWindow)
}

// settle closes the charges up to a packet.
func (r *controlBudget) settle(last int64) {
	for u := &r.unreported; u.Len() > 0 && u.First() <= last; u.DropBefore(u.First() + 1) {
		r.settled = max(0, r.settled+int(u.At(u.First()).bytes))
	}
}

// report takes the peer's word on a packet. It bears on the debt from the next recount on.
// It says whether this is the first word on a packet of media.
func (r *controlBudget) report(counter uint16, lost bool) (media bool) {
	n := window.Nearest(r.unreported.End(), uint32(counter), 16)
	if c := r.unreported.At(n); c != nil {
		media = c.bytes < 0
		if lost {
			c.bytes -= 2 * c.size
		}
		r.settle(n)
	}
	return media
}

// retire lowers the limit for the spans that begin from now on. Earlier ones keep theirs, since the successor starts with nothing to spend.
func (r *controlBudget) retire() {
	r.settle(r.unreported.End())
	r.settled, r.limit = max(0, r.settled-(r.limit-mostRetiredDebt)), mostRetiredDebt
	r.recount()
}

func (r *controlBudget) recount() {
	r.debt = r.settled
	for n := r.unreported.First(); n < r.unreported.End(); n++ {
		r.debt = max(0, r.debt+int(r.unreported.At(n).bytes))
	}
	r.unreported.Shrink()
}

// rowCost is what a row over a run takes on the network, or zero if there is no such row.
func (h *history) rowCost(over run) int {
	if over.end-over.first < 2 || over.first < h.First() {
		return 0
	}
	longest := 0
	for seq := over.first; seq < over.end; seq++ {
		longest = max(longest, h.At(seq).Size())
	}
	return ipOverhead + wire.PrefixSize + wire.FECHeaderSize + longest + wire.TagSize
}
