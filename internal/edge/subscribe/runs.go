package subscribe

import "slices"

const (
	// Padding may add one byte in paddingShare, and save up or owe mostPadCredit bytes, or on a wide last mile mostWideCredit.
	paddingShare   = 10
	mostPadCredit  = 2000
	mostWideCredit = 12000
	// The padding that one send is worth: usually, with many clients, and when layers are being given up.
	sendWorth        = 600
	pressedSendWorth = 1800
	anySendWorth     = 1 << 20
	// An encoder's equal parts differ by a byte, which even a full last mile can spare.
	leastSendWorth = 16
	// usualRuns is how many packets of sound a plan takes to be free, since each ends a run.
	usualRuns = 2
)

// sendWorth is how much padding the next batch may spend to save a send.
func (d *downlink) sendWorth() int {
	most := mostPadCredit
	switch {
	case d.mile.limited:
		most = 0
	case d.mile.wide() && d.cadence.short:
		return anySendWorth
	case d.mile.wide():
		most = mostWideCredit
	}
	d.padCredit = max(-most, min(d.padCredit, most))
	return max(leastSendWorth, min(d.cadence.sendWorth, d.padCredit))
}

// run is so many packets of at least some size, which are padded to one size and leave in one send.
type run struct{ size, least, packets int }

// runs divides packets into the runs that cost least, in sends and padding together.
type runs struct {
	classes []sizeClass // the largest first
	chosen  []run
}

// sizeClass is the packets of one size.
type sizeClass struct {
	size, packets int
	// Of the best runs for this class and all smaller ones: their cost, and the class at which the second begins.
	cost, next int
}

func (r *runs) reset() { r.classes, r.chosen = r.classes[:0], r.chosen[:0] }

func (r *runs) add(size, packets int) {
	i := len(r.classes)
	for i > 0 && r.classes[i-1].size <= size {
		i--
	}
	if i == len(r.classes) || r.classes[i].size != size {
		r.classes = slices.Insert(r.classes, i, sizeClass{size: size})
	}
	r.classes[i].packets += packets
}

// choose counts a send as worth so many bytes. Some packets of sound join the last run, or else take a send of their own.
func (r *runs) choose(worth, sounds, soundSize int) []run {
	classes := r.classes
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
		next := run{size: classes[i].size}
		for _, class := range classes[i:classes[i].next] {
			next.least, next.packets = class.size, next.packets+class.packets
		}
		r.chosen = append(r.chosen, next)
	}
	return r.chosen
}
