package fanout

import "slices"

const (
	// Padding may add one byte in usualShare, and save up or owe mostPadCredit bytes. On a wide link that is mostWideCredit,
	// and from a busy relay one byte in busyShare, which mostly makes a flush one send.
	usualShare, busyShare = 10, 7
	mostPadCredit         = 2000
	mostWideCredit        = 24000
	// The padding that one send is worth: usually, on a busy relay, and on one that is giving layers up.
	usualSendWorth = 600
	busySendWorth  = 8000
	anySendWorth   = 1 << 20
	// An encoder's equal parts differ by a byte, which even a full link can spare.
	leastSendWorth = 16
	// usualSends is how many packets of sound a plan takes to be free, since each ends a GSO batch.
	usualSends = 2
)

// Load says what is scarce, and so how much padding a send is worth.
type Load struct {
	Limited, Wide bool // the access link has no room to spare, or plenty
	Busy, Short   bool // the relay is saving sends, or is giving layers up
	Reports       bool // a sender report follows, which can end the last GSO batch
}

// earned is the padding that so many bytes of video allow.
func (l Load) earned(bytes int) int {
	if l.Busy && l.Wide {
		return bytes / busyShare
	}
	return bytes / usualShare
}

// sendWorth is how much padding the next Batch may spend to save a send.
func (w *Writer) sendWorth(load Load) int {
	most, worth := mostPadCredit, usualSendWorth
	switch {
	case load.Limited:
		most = 0
	case load.Wide && load.Short:
		return anySendWorth
	case load.Wide:
		most = mostWideCredit
	}
	if load.Busy {
		worth = busySendWorth
	}
	w.padCredit = max(-most, min(w.padCredit, most))
	return max(leastSendWorth, min(worth, w.padCredit))
}

// gsoBatch is so many packets of at least some size, which are padded to one size and leave in one send.
type gsoBatch struct{ size, least, packets int }

// planner divides packets into the GSO batches that cost least, in sends and padding together.
type planner struct {
	classes []sizeClass // the largest first
	chosen  []gsoBatch
}

// sizeClass is the packets of one size.
type sizeClass struct {
	size, packets int
	// Of the best batches for this class and all smaller ones: their cost, and the class at which the second begins.
	cost, next int
}

func (p *planner) reset() { p.classes, p.chosen = p.classes[:0], p.chosen[:0] }

func (p *planner) add(size, packets int) {
	i := len(p.classes)
	for i > 0 && p.classes[i-1].size <= size {
		i--
	}
	if i == len(p.classes) || p.classes[i].size != size {
		p.classes = slices.Insert(p.classes, i, sizeClass{size: size})
	}
	p.classes[i].packets += packets
}

// single is the plan that has all packets in one batch.
func (p *planner) single(size, packets int) []gsoBatch {
	p.chosen = append(p.chosen, gsoBatch{size: size, packets: packets})
	return p.chosen
}

// choose counts a send as worth so many bytes. Some packets of sound join the last batch, or else take a send of their own.
func (p *planner) choose(worth, sounds, soundSize int) []gsoBatch {
	classes := p.classes
	for i := len(classes) - 1; i >= 0; i-- {
		top, cost := &classes[i], worth
		for j := i + 1; ; j++ {
			rest := min(worth, sounds*max(0, top.size-soundSize))
			if j < len(classes) {
				rest = classes[j].cost
			}
			if top.next == 0 || cost+rest < top.cost {
				top.cost, top.next = cost+rest, j
			}
			if j == len(classes) || cost >= top.cost {
				break
			}
			cost += (top.size - classes[j].size) * classes[j].packets
		}
	}
	for i := 0; i < len(classes); i = classes[i].next {
		next := gsoBatch{size: classes[i].size}
		for _, class := range classes[i:classes[i].next] {
			next.least, next.packets = class.size, next.packets+class.packets
		}
		p.chosen = append(p.chosen, next)
	}
	return p.chosen
}
