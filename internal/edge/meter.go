package edge

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	meterStep  = 250 * time.Millisecond
	meterSteps = 16
	// leastRate is what a live layer is said to send, however still its picture.
	leastRate = 10 * units.Kbps
)

// meter measures a layer's mean payload rate over the last few seconds.
type meter struct {
	steps [meterSteps]struct{ key, other int }
	count int // of steps that have ended
	ends  mono.Time
}

func (m *meter) add(now mono.Time, bytes int, key bool) {
	m.advance(now)
	if step := &m.steps[m.count%meterSteps]; key {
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
		m.steps[m.count%meterSteps].key, m.steps[m.count%meterSteps].other = 0, 0
	}
}

// rate reports false until it has seen enough. Encoders pay for a keyframe with smaller frames after
// it, so keyframes count, but thinly spread: over the whole window even while that is still filling.
func (m *meter) rate(now mono.Time) (units.Rate, bool) {
	m.advance(now)
	ended := min(m.count, meterSteps-1)
	if ended < 2 {
		return 0, false
	}
	var key, other int
	for i := m.count - ended; i < m.count; i++ {
		key += m.steps[i%meterSteps].key
		other += m.steps[i%meterSteps].other
	}
	steady := units.RateOf(other, time.Duration(ended)*meterStep)
	return max(leastRate, steady+min(units.RateOf(key, (meterSteps-1)*meterStep), steady/2)), true
}
