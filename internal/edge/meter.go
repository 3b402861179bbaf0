package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	meterStep  = 250 * time.Millisecond
	meterSteps = 16
	// leastRate is what a live layer is said to send, however still its picture.
	leastRate = 10 * units.Kbps
	// Links allow for headers with headerShare. Beyond fewPackets in a step, a packet whose packetHeaders exceed that counts for more.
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
	if step.packets++; step.packets > fewPackets {
		bytes = max(bytes, int(float64(bytes+packetHeaders)/headerShare))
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

// rate reports false until it has seen enough. Encoders pay for a keyframe with smaller frames after
// it, so keyframes count, but thinly spread: over the whole window even while that is still filling.
// What most steps have of them is steady too.
func (m *meter) rate(now mono.Time) (units.Rate, bool) {
	m.advance(now)
	ended := min(m.count, meterSteps-1)
	if ended < 2 {
		return 0, false
	}
	var key, other int
	keys := make([]int, 0, meterSteps)
	for i := m.count - ended; i < m.count; i++ {
		keys = append(keys, m.steps[i%meterSteps].key)
		other += m.steps[i%meterSteps].other
	}
	slices.Sort(keys)
	for _, bytes := range keys {
		usual := min(bytes, keys[(ended-1)/2])
		key, other = key+bytes-usual, other+usual
	}
	steady := units.RateOf(other, time.Duration(ended)*meterStep)
	return max(leastRate, steady+min(units.RateOf(key, (meterSteps-1)*meterStep), steady/2)), true
}
