package congestion

const (
	// A surge lasts at least surgeSpan and surgePackets, and adds surgeRise or more to the delay.
	surgeSpan    = 60 * millisecond
	surgePackets = 16
	surgeRise    = 45 * millisecond
	// It is judged in surgeParts, each of which must have taken its share of the time, within surgeSlack.
	surgeParts = 4
	surgeSlack = 0.4
)

// surgeStart finds the first packet of a surge that ends with the newest arrival: packets that
// went in at twice the rate at which they came out, or more, and came out steadily. It shows a
// bottleneck well before a whole window can. A pause also adds delay, but all of it in one part.
func (h *history) surgeStart(from int64) (start int64, ok bool) {
	start, ok = h.stretchStart(from, surgeSpan, surgePackets)
	if !ok {
		return 0, false
	}
	first, last := h.at(start), h.at(h.newest)
	span := last.arrival - first.arrival
	if last.delay()-first.delay() < max(surgeRise, span/2) {
		return 0, false
	}
	total := 0
	for i := start + 1; i <= h.newest; i++ {
		if packet := h.at(i); packet.fate == arrived {
			total += int(packet.bytes)
		}
	}
	partFrom, part := first.arrival, 1
	var bytes, partBytes int
	for i := start + 1; i <= h.newest; i++ {
		packet := h.at(i)
		if packet.fate != arrived {
			continue
		}
		bytes, partBytes = bytes+int(packet.bytes), partBytes+int(packet.bytes)
		if bytes*surgeParts >= total*part {
			due := float64(span) * float64(partBytes) / float64(total)
			if took := float64(packet.arrival - partFrom); took < due*(1-surgeSlack) || took > due*(1+surgeSlack) {
				return 0, false
			}
			partFrom, partBytes, part = packet.arrival, 0, part+1
		}
	}
	return start, true
}
