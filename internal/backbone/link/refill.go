package link

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/sys/mono"
)

// When the far gateway of a trunk dies, about a round trip of media has crossed to nobody. The next link refills that gap,
// but pays for each packet beforehand: refillPrice times its size must have crossed for the first time, either way, since the last one.
// So copies are a small share of any stretch of the trunk's media, whatever follows.
const (
	refillPrice = 5
	// A keyframe may be quicker than a refill that this way's own media does not pay for within refillSpan.
	refillSpan = 150 * time.Millisecond
	// roundTripSlack allows for a packet that is quicker than any that was measured.
	roundTripSlack = time.Millisecond
)

// refill is the packets that wait to cross a second time.
type refill struct {
	queue
	paid int // bytes
}

// Gap returns the packets that reached a trunk's far end after its death, given when the news of that came over another link
// of the trunk. They are those of the last round trip, in the order of a refill. All but the first few will be slow.
func (l *Link) Gap(news mono.Time, over *Link) (gap []wire.MediaHeader, few int) {
	// The news has measured its own way back, but an earlier way there. If the one has become quicker, so may the other.
	p := &over.pulse
	roundTrip := min(l.LeastRTT(), 2*p.latest-max(p.latest, p.rtt, p.least[1])) - roundTripSlack
	type packet struct {
		wire.MediaHeader
		size int
	}
	var packets []packet
	total := 0
	for seq := l.sent.First(); seq < l.sent.End(); seq++ {
		if sent := l.sent.At(seq); news.Sub(sent.at) < roundTrip {
			header, _ := wire.ParseMediaHeader(sent.Header[:]) // this link wrote it
			header.Replay = false
			packets, total = append(packets, packet{header, sent.Size()}), total+sent.Size()
		}
	}
	order := func(a, b packet) int {
		return cmp.Or(cmp.Compare(classOf(&a.MediaHeader), classOf(&b.MediaHeader)),
			cmp.Compare(a.Source.Meeting, b.Source.Meeting), cmp.Compare(a.Source.ID, b.Source.ID), cmp.Compare(a.Layer, b.Layer))
	}
	slices.SortStableFunc(packets, order)
	left := float64(total) * refillSpan.Seconds() / roundTrip.Seconds() / refillPrice
	for _, p := range packets {
		gap, left = append(gap, p.MediaHeader), left-float64(p.size)
		if left >= 0 {
			few++
		}
	}
	return gap, few
}

// Refill is SendMedia for a packet of the last link's Gap.
func (l *Link) Refill(now mono.Time, header *wire.MediaHeader, payload []byte) {
	l.refill.push(classOf(header), queued{header: *header, payload: payload, at: now, again: true})
}

// earn takes the size of a payload that has crossed for the first time.
func (l *Link) earn(size int) {
	r := &l.refill
	r.paid += size + mediaOverhead
	for c := range classCount {
		for line := &r.queue[c]; line.Len() > 0; line.DropBefore(line.First() + 1) {
			item := line.At(line.First())
			price := refillPrice * (len(item.payload) + mediaOverhead)
			if r.paid < price {
				return
			}
			r.paid -= price
			l.queue.push(c, *item)
			l.wakeAt(l.pacer.Next())
		}
	}
	r.paid = 0
}
