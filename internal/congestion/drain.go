package congestion

import "trunkline/internal/sys/mono"

// drain is the padding with which a new access link uses up a policer's tokens. It leaves in parts, far above the load, so a policer
// then takes of each only what it has earned since the last. That gives its rate before a neighbour's trains can spoil the reading.
type drain struct{ first, last int64 }

// Drain has send give a part of that padding to Sent.
func (e *AccessEstimator) Drain(send func()) {
	if e.drain.last == 0 {
		e.drain.first = e.history.next
	}
	send()
	e.drain.last = e.history.next - 1
}

// readDrain takes the rate of a link that has dropped a steady share of it. Otherwise it reports whether more
// of it is to be reported, or else whether it has lost much.
func (e *AccessEstimator) readDrain(now mono.Time) (pending, cut bool) {
	d, h := e.drain, &e.history
	if d.last == 0 || d.first < h.oldest || e.capacity != 0 {
		return false, false
	}
	last, end := min(d.last, h.newest), d.first
	if last == d.last {
		e.drain = drain{}
	}
	for end < last && h.at(end).fate != lost {
		end++
	}
	t := train{cut: true, took: h.took(d.first, end), last: last}
	if end < last {
		e.readTail(&t, d.first, end, last)
	}
	if t.outcome != overflowed || h.took(end, last) < 2*ProofBytes { // a few packets give too rough a rate
		return last < d.last, last == d.last && t.outcome != passed && t.outcome != spread && h.delivery(end, last).holes > 1
	}
	e.setCapacity(now, t.least)
	e.prober = prober{startAt: now, dueAt: now.Add(leastProbeGap)}
	e.learnQueue(now, &t)
	e.bucket.tokens = e.bucket.policer()
	return false, false
}
