package send

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// packetOverhead is IPv4, UDP, the RTP header with its extensions, and the SRTP tag.
	packetOverhead = 20 + 8 + 24 + 16
	// A layer's rate is measured every meterStep, and averaged over about meterSteps of them.
	meterStep  = 250 * time.Millisecond
	meterSteps = 8
	// maxBacklog is the wait for the pacer, beyond the time of a keyframe, after which a layer starts afresh from a keyframe.
	maxBacklog = time.Second
	// maxPadding is all the RTP padding that a packet can hold.
	maxPadding = 255
)

// control fits the layers into one connection's uplink. Until that shows a limit, every packet
// leaves as it is written, within what a relay takes.
type control struct {
	estimator congestion.AccessEstimator
	pacer     congestion.Pacer
	enabled   bool
	prober    int  // the track whose repair stream carries probes
	waiting   bool // packets wait for the pacer
	meteredAt mono.Time
	paidAt    mono.Time // when all that has left would have, at the most that a relay takes
	wants     []congestion.Want

	reference int64 // of the latest feedback, extended past its wrap
}

func newControl(uplinks []Uplink, now mono.Time) *control {
	unfit := func(u Uplink) bool { return u.RTX == 0 && u.LevelID == 0 || u.TransportSeqID == 0 }
	prober := slices.IndexFunc(uplinks, func(u Uplink) bool { return u.RTX != 0 })
	return &control{enabled: prober >= 0 && !slices.ContainsFunc(uplinks, unfit), prober: prober, meteredAt: now, wants: make([]congestion.Want, len(uplinks))}
}

func (c *control) deadline() mono.Time {
	deadline := min(c.meteredAt.Add(meterStep), c.estimator.NextProbe())
	if c.waiting {
		return min(deadline, c.nextAt())
	}
	return deadline
}

// nextAt is when a packet may leave. Half of a relay's burst is left for repairs, and for a line that bunches packets.
func (c *control) nextAt() mono.Time { return max(c.pacer.Next(), c.paidAt.Add(-media.SendBurst/2)) }

func (c *control) spend(now mono.Time, bytes int) {
	c.pacer.Spend(now, bytes)
	c.paidAt = max(c.paidAt, now).Add(media.MaxSendRate.Time(bytes))
}

// meter measures what the application offers on a layer, whether or not it is sent.
type meter struct {
	bytes, steps int
	rate         units.Rate
}

func (m *meter) step(elapsed time.Duration) {
	m.steps = min(m.steps+1, meterSteps)
	m.rate += (units.RateOf(m.bytes, elapsed) - m.rate) / units.Rate(m.steps)
	m.bytes = 0
}

func (l *layer) backlogged(now mono.Time) bool {
	return l.unsent != l.next && !l.sendingKeyframe() && now.Sub(l.packet(l.unsent).at) > maxBacklog+l.keyframe.delay
}

func (s *Sender) advanceControl(now mono.Time) {
	c := s.control
	packets, bytes := c.estimator.Probe(now)
	for left := packets * bytes; left > 0 && c.enabled; left -= maxPadding + packetOverhead {
		s.body = append(append(s.body[:0], make([]byte, maxPadding-1)...), maxPadding)
		s.emitRTX(&s.tracks[c.prober], 0, header{padded: true}, now)
	}
	s.pump(now)
	if elapsed := now.Sub(c.meteredAt); elapsed >= meterStep {
		c.meteredAt = now
		for _, t := range s.tracks {
			for i := range t.layers {
				t.layers[i].offered.step(elapsed)
			}
		}
		s.allocate()
	}
}

// pump sends what the pacer allows, lower layers first.
func (s *Sender) pump(now mono.Time) {
	s.control.waiting = false
	for index := range protocol.LayerCount {
		for i := range s.tracks {
			t := &s.tracks[i]
			if index >= len(t.layers) {
				continue
			}
			for l := &t.layers[index]; l.unsent != l.next; l.unsent++ {
				s.control.waiting = now < s.control.nextAt()
				if s.control.waiting {
					return
				}
				packet := l.packet(l.unsent)
				l.noteSent(packet, now)
				s.transmit(t, index, packet, now)
			}
		}
	}
}

// allocate sheds the layers that do not fit, and calls for a keyframe of each that fits again.
// A base layer first finishes its keyframe.
func (s *Sender) allocate() {
	c := s.control
	for i, t := range s.tracks {
		want := congestion.Want{Rank: i, Audio: t.Kind == protocol.Microphone, Wanted: media.AllLayers}
		for index, l := range t.layers {
			want.Rates[index] = max(1, l.offered.rate)
			if !l.shed {
				want.Flowing |= media.Only(protocol.Layer(index))
			}
		}
		c.wants[i] = want
	}
	c.estimator.SetDemand(congestion.Allocate(c.estimator.Budget(), congestion.Trunk, c.wants))
	for i := range s.tracks {
		t := &s.tracks[i]
		for index := range t.layers {
			l := &t.layers[index]
			if shed := !c.wants[i].Granted.Has(protocol.Layer(index)); shed == l.shed || index == 0 && l.sendingKeyframe() {
				continue
			}
			l.shed = !l.shed
			if l.shed {
				l.restart()
			} else {
				s.wantKeyframe(t, index, false)
			}
		}
	}
}

// handleArrivals takes transport-wide feedback.
func (s *Sender) handleArrivals(report *rtcp.TransportLayerCC, now mono.Time) {
	const referenceUnit, unusedBits = 64 * time.Millisecond, 32 - 24
	c := s.control
	if s.wire == nil || !c.enabled {
		return
	}
	c.reference += int64(int32(report.ReferenceTime-uint32(c.reference)) << unusedBits >> unusedBits)
	at, deltas := time.Duration(c.reference)*referenceUnit, report.RecvDeltas
	for i, symbol := range statusSymbols(report) {
		seq := report.BaseSequenceNumber + uint16(i)
		if symbol == rtcp.TypeTCCPacketNotReceived {
			c.estimator.Lost(seq)
		} else if symbol != rtcp.TypeTCCPacketReceivedWithoutDelta && len(deltas) > 0 {
			at, deltas = at+time.Duration(deltas[0].Delta)*time.Microsecond, deltas[1:]
			c.estimator.Arrived(seq, at)
		}
	}
	changed := c.estimator.Update(now)
	c.pacer.SetRate(c.estimator.PacingRate())
	if changed {
		s.allocate()
	}
}

// statusSymbols has one symbol for each packet that a report covers.
func statusSymbols(report *rtcp.TransportLayerCC) []uint16 {
	var symbols []uint16
	for _, chunk := range report.PacketChunks {
		switch chunk := chunk.(type) {
		case *rtcp.RunLengthChunk:
			symbols = append(symbols, slices.Repeat([]uint16{chunk.PacketStatusSymbol}, int(chunk.RunLength))...)
		case *rtcp.StatusVectorChunk:
			symbols = append(symbols, chunk.SymbolList...)
		}
	}
	return symbols[:min(len(symbols), int(report.PacketStatusCount))]
}
