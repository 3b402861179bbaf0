package publish

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

const (
	meterStep  = 250 * time.Millisecond
	meterSteps = 16
	// paybackSpan is longer than an encoder takes to pay for a keyframe.
	paybackSpan = 1500 * time.Millisecond
	// leastRate is what a live layer is said to send, however still its picture.
	leastRate = 10 * units.Kbps
	// Links allow for headers with transport.HeaderShare. Beyond fewPackets in a step, a packet whose packetHeaders exceed that counts for more.
	fewPackets    = 15
	packetHeaders = 70
)

// meter measures a layer's mean payload rate over the last few seconds.
type meter struct {
	steps [meterSteps]meterTally
	count int // of steps that have ended
	ends  mono.Time
}

type meterTally struct{ key, other, packets int }

func (m *meter) add(now mono.Time, bytes int, key bool) {
	m.advance(now)
	step := &m.steps[m.count%meterSteps]
	step.packets++
	if step.packets > fewPackets {
		bytes = max(bytes, int(float64(bytes+packetHeaders)/transport.HeaderShare))
	}
	if key {
		step.key += bytes
	} else {
		step.other += bytes
	}
}

func (m *meter) advance(now mono.Time) {
	if m.ends == 0 || now.Sub(m.ends) > meterSteps*meterStep {
		*m = meter{ends: now.Add(meterStep), count: m.count}
	}
	for ; now >= m.ends; m.ends = m.ends.Add(meterStep) {
		m.count++
		m.steps[m.count%meterSteps] = meterTally{}
	}
}

// rate reports false until it has seen enough. Encoders pay for a keyframe with smaller frames after it, so keyframes that
// keep coming count in full. A lone one is no rate, nor are a few slides. Those are spread thinly: over the whole window
// even while that is still filling.
func (m *meter) rate(now mono.Time) (units.Rate, bool) {
	m.advance(now)
	ended := min(m.count, meterSteps-1)
	var key, other, keySteps, largest int
	for i := m.count - ended; i < m.count; i++ {
		step := m.steps[i%meterSteps]
		key, other, keySteps, largest = key+step.key, other+step.other, keySteps+min(step.key, 1), max(largest, step.key)
	}
	span := time.Duration(ended) * meterStep
	switch {
	case ended < 2 || key > other && span < paybackSpan:
		return 0, false
	case 2*keySteps > ended || keySteps > 1 && largest < feed.LargeFrame && span >= paybackSpan:
		return max(leastRate, units.RateOf(key+other, span)), true
	}
	steady := units.RateOf(other, span)
	return max(leastRate, steady+min(units.RateOf(key, (meterSteps-1)*meterStep), steady/2)), true
}
