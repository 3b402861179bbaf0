package link

import (
	"cmp"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/units"
	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// A control packet never waits behind media. These are the fields of its body.
const (
	controlClose tagged.Tag = iota + 1
	controlPing             // asks for a control packet at once
	controlStamp
	controlEcho
	controlReceived // bytes of messages
	controlNextSeq
	controlArrivals
	controlLosses
	controlChunkOffset
	controlChunk   // of the stream of messages
	controlPoliced // the rate of a policer that the sender has found on its way, in kbps
	controlHalting // the sender needs HaltingLease
	controlAhead   // which bytes of messages have come beyond a gap
	controlBundles // the sender asks for them from now on
)

const (
	// A trunk's heartbeats also carry the feedback for its estimate. On a low-bandwidth trunk, a link with no media beats as a local one does.
	trunkHeartbeat = 50 * time.Millisecond
	// LocalHeartbeat is the longest silence of a healthy link inside a region.
	LocalHeartbeat = 100 * time.Millisecond
	// After suspectAfter of silence a link pings every pingEvery, so that a few lost heartbeats do not end it.
	suspectAfter = 170 * time.Millisecond
	pingEvery    = 25 * time.Millisecond
	// lowBandwidthGap is the least time between two control packets on a low-bandwidth trunk.
	lowBandwidthGap = 40 * time.Millisecond
	// ackDelay lets one packet acknowledge several messages.
	ackDelay = 10 * time.Millisecond
	// The least round trip is taken over one to two of these, so that a queue does not count as distance.
	leastRTTSpan = 3 * time.Second
	maxBody      = wire.MaxDatagram - wire.PrefixSize - wire.TagSize
)

// pulse times the control packets, and measures the round trip with them.
type pulse struct {
	next, last  mono.Time // of sending
	skew        uint32    // added to this clock, it gives the peer's stamp as it would arrive now
	halting     halting
	echoing     bool
	watch       time.Duration // see Watch
	quick       time.Duration // see Quicken
	mediaAt     mono.Time     // see LastMedia
	rtt, latest time.Duration
	least       [2]time.Duration
	leastSince  mono.Time
}

func stampOf(t mono.Time) uint32 { return uint32(t / mono.Time(time.Microsecond)) }

// RTT is the smoothed round trip, or zero before the first sample.
func (l *Link) RTT() time.Duration { return l.pulse.rtt }

// LeastRTT is the round trip of the last few seconds without its queues, or zero before the first sample.
func (l *Link) LeastRTT() time.Duration { return min(l.pulse.least[0], l.pulse.least[1]) }

func (p *pulse) measure(now mono.Time, sample time.Duration) {
	if p.rtt == 0 {
		p.rtt, p.least, p.leastSince = sample, [2]time.Duration{sample, sample}, now
	}
	if now.Sub(p.leastSince) > leastRTTSpan {
		p.least, p.leastSince = [2]time.Duration{sample, p.least[0]}, now
	}
	p.rtt, p.latest = p.rtt+(sample-p.rtt)/4, sample
	p.least[0] = min(p.least[0], sample)
}

// Watch has heartbeats leave this often while media comes, so that a closed port is soon found. Zero ends that.
func (l *Link) Watch(every time.Duration) { l.pulse.watch = every }

// SetLowBandwidth says whether a trunk has so little room that control would crowd its base layers out. Loss then
// brings no flurry of pings and answers, and messages are not repeated ahead of loss.
func (l *Link) SetLowBandwidth(lowBandwidth bool) { l.outbox.lowBandwidth = lowBandwidth }

func (l *Link) controlBy(at mono.Time) {
	l.pulse.next = min(l.pulse.next, at)
	l.wakeAt(at)
}

func (l *Link) flushControl(now mono.Time) {
	if l.trunk {
		l.outbox.rate = min(mostMessageRate, min(l.estimator.PacingRate(), cmp.Or(l.room.cap, units.Unlimited)).Times(messageShare))
	}
	for now >= l.controlDue() {
		if l.confirm != nil {
			l.handler.Transmit(l.confirm)
		}
		l.sendControl(now)
	}
	l.wakeAt(l.controlDue())
}

func (l *Link) controlDue() mono.Time {
	due := min(l.pulse.next, l.outbox.due(), l.nextAsk(), l.askDue())
	if l.heard != 0 {
		due = min(due, max(l.heard.Add(l.suspectAfter()), l.pulse.last.Add(pingEvery)))
	}
	if l.outbox.lowBandwidth {
		due = max(due, l.pulse.last.Add(lowBandwidthGap))
	}
	return due
}

func (l *Link) sendControl(now mono.Time) {
	var echo uint32
	if l.pulse.echoing {
		echo = stampOf(now) + l.pulse.skew
	}
	w := tagged.Writer(l.scratch.body[:0]).Bool(controlClose, l.dismissed).Bool(controlPing, l.asks(now)).
		Bool(controlHalting, l.pulse.halting.self).Uint32(controlStamp, stampOf(now)).Uint32(controlEcho, echo).
		Uint(controlReceived, uint64(l.inbox.received)).Uint(controlNextSeq, uint64(uint16(l.sent.End())))
	if l.trunk {
		w = w.Uint(controlPoliced, uint64(l.estimator.Bucket()/units.Kbps)).Bool(controlBundles, now < l.bundler.inviteUntil)
	}
	section := l.scratch.packet[:0] // free until the packet begins
	w = w.Bytes(controlArrivals, l.arrivals.report(now, section))
	w = w.Bytes(controlLosses, l.reportLosses(now, section))
	w = w.Bytes(controlAhead, l.inbox.appendAhead(section))
	w = l.outbox.appendChunk(now, w, l.RTT())
	l.transmit(now, l.begin(wire.Control), w)

	// All of a relay's links beat together, so that it wakes once for them.
	beat := mono.Time(LocalHeartbeat)
	if standsBy := l.outbox.lowBandwidth && now.Sub(l.pulse.mediaAt) > time.Second; l.rests(now) {
		beat = mono.Time(l.stretch(LocalHeartbeat))
	} else if l.trunk && !standsBy {
		beat = mono.Time(trunkHeartbeat)
	}
	l.pulse.last, l.pulse.next = now, now-now%beat+beat
	if l.pulse.watch != 0 && now.Sub(l.pulse.mediaAt) < LocalHeartbeat {
		l.pulse.next = min(l.pulse.next, now.Add(l.pulse.watch))
	}
	if l.pulse.quick != 0 {
		l.pulse.next = min(l.pulse.next, now.Add(l.pulse.quick))
	}
	l.sent.expire(now)
	l.decoder.Expire(now, decoderSpan)
}

func (l *Link) receiveControl(now, arrived mono.Time, body []byte) {
	f, ok := tagged.Parse(body)
	if !ok {
		return
	}
	if f.Bool(controlClose) {
		l.expires = now
		return
	}
	stamp, echo, acked, end := f.Uint32(controlStamp), f.Uint32(controlEcho), f.Uint(controlReceived), uint16(f.Uint(controlNextSeq))
	l.pulse.halting.peer = f.Bool(controlHalting)
	l.renew(now)
	if f.Bool(controlPing) || !l.pulse.echoing {
		l.controlBy(now)
	}
	l.pulse.skew, l.pulse.echoing = stamp-stampOf(arrived), true
	if echo != 0 {
		l.pulse.measure(now, time.Duration(max(1, int32(stampOf(arrived)-echo)))*time.Microsecond)
		l.sampler.time(l.pulse.latest)
	}
	if l.outbox.acknowledge(now, int64(acked), l.RTT()) {
		l.wakeAt(now)
	}
	l.outbox.noteAhead(int64(acked), f.Bytes(controlAhead))
	l.expect(now, window.Nearest(l.decoder.End(), uint32(end), 16))
	if f.Has(controlArrivals) {
		l.receiveArrivals(now, new(pack.NewReader(f.Bytes(controlArrivals))))
	}
	if l.trunk {
		l.bundler.invited = l.bundler.invited || f.Bool(controlBundles)
		l.receivePoliced(now, units.Rate(uint32(f.Uint(controlPoliced)))*units.Kbps)
	}
	if f.Has(controlLosses) {
		l.receiveLosses(now, new(pack.NewReader(f.Bytes(controlLosses))))
	}
	if f.Has(controlChunk) {
		l.controlBy(now.Add(ackDelay))
		l.inbox.receive(int64(f.Uint(controlChunkOffset)), f.Bytes(controlChunk), func(message []byte) { l.handler.Message(now, message) })
	}
}
