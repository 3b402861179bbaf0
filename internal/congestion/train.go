package congestion

import "trunkline/internal/units"

const (
	// arrivalResolution is that of WebRTC's transport-wide feedback.
	arrivalResolution = 250
	// leadIn is how many packets before a train may be counted with it, since it may have waited for them.
	leadIn = 8
	// shortHole is the longest run of losses in a burst that is taken to have used the link. A full
	// queue drops only a burst's tail.
	shortHole = 2
)

type trainResult struct {
	proved  units.Rate // the least capacity that can have carried it
	length  int        // its packets up to the last that arrived
	waited  micros     // its last packet to arrive, in the queue
	cutOff  bool       // its tail was lost, or the report of it
	dropped bool       // its tail was reported lost
}

// train measures one. Its time counts from when a packet would have arrived over an empty link, not
// from when its first one did. So jitter, pauses and queues, which can squeeze a train together,
// only ever lower the result.
func (h *history) train(first, last int64, empty sample, burst bool) trainResult {
	if first < h.oldest {
		return trainResult{}
	}
	end := last
	for end >= first && h.at(end).fate != arrived {
		end--
	}
	if end < first {
		return trainResult{cutOff: true}
	}
	took := func(from int64) micros { return h.at(end).arrival - h.at(from).sent - empty.delay + arrivalResolution }
	result := trainResult{length: int(end-first) + 1, waited: took(end), cutOff: 4*(last-end) > last-first}
	result.dropped = result.cutOff && h.at(end+1).fate == lost && h.at(last).fate == lost
	bytes := -int(empty.bytes) // their time is part of the empty link's delay
	var hole tally
	for i := end; i >= max(first-leadIn, h.oldest); i-- {
		packet := h.at(i)
		if packet.fate != arrived && packet.fate != overtaken {
			hole.add(packet.bytes, 0)
			continue
		}
		if burst && end == last && packet.sent == h.at(end).sent && hole.count <= shortHole {
			bytes += hole.bytes
		}
		bytes, hole = bytes+int(packet.bytes), tally{}
		if i <= first+(end-first)/4 {
			result.proved = max(result.proved, rateOf(bytes, int64(took(i))))
		}
	}
	return result
}
