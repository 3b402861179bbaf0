package sharedlink

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const policerRate = 8 * units.Mbps

// policed is a line that has just been presumed shared, by seven viewers who ask for twice its rate.
type policed struct {
	controller
	now   mono.Time
	usage Usage
}

func newPoliced() *policed {
	p := &policed{now: mono.Time(time.Hour), usage: Usage{Key: office, Viewers: 7, Sent: policerRate * 9 / 10, Delivered: policerRate * 9 / 10, Signs: Signs{Heard: 7}}}
	p.usage.Demand[0], p.usage.Demand[BaseLevels] = policerRate/2, 3*policerRate/2
	p.policer = policerRate
	p.run(Tick)
	return p
}

func (p *policed) run(span time.Duration) {
	for range span / Tick {
		p.now = p.now.Add(Tick)
		p.step(p.now, &p.usage)
	}
}

func TestHigherLayersNeverHaveMoreThanThePolicer(t *testing.T) {
	p := newPoliced()
	p.rate = policerRate * 11 / 10 // as base layers may
	p.run(3 * Tick)
	if p.level <= BaseLevels || p.rate > policerRate {
		t.Errorf("level %.1f has %v", p.level, p.rate)
	}
}

func TestPairsDoNotWidenAPolicer(t *testing.T) {
	p := newPoliced()
	p.usage.Demand[0] = 2 * policerRate
	for _, gap := range []time.Duration{time.Millisecond, time.Millisecond / 4} {
		p.usage.Pairs = Pairs{}
		for range 2 * leastPairs {
			p.usage.Pairs.Note(1000, gap)
		}
		p.run(3 * Tick)
	}
	if p.rate > policerRate.Times(wellOver) {
		t.Errorf("the rate is %v", p.rate)
	}
}

func TestStrainFromBeforeARationDoesNotEndIt(t *testing.T) {
	p := newPoliced()
	p.usage.Strained = p.usage.Viewers
	p.run(2 * Tick)
	early := p.state
	p.run(reportLife)
	if early != Shared || p.state == Shared {
		t.Errorf("the state is %d at first, and %d once the strain has lasted", early, p.state)
	}
}

func TestBurstsTellSeparatePolicersFromOne(t *testing.T) {
	for name, c := range map[string]struct {
		took     []int
		separate bool
	}{
		"alike":                       {[]int{50_000, 50_000, 45_000}, true},
		"unlike":                      {[]int{270_000, 35_000, 100_000, 65_000}, true},
		"one, with two at an instant": {[]int{150_000, 80_000, 80_000, 1_000}, false},
		"one, at three instants":      {[]int{150_000, 30_000, 50_000}, false},
	} {
		p := newPoliced()
		p.run(probeSpan)
		for _, took := range c.took {
			p.usage.Signs.Taken.add(Taken{Bursts: 1, Least: took, Most: took, Sum: took})
		}
		p.run(Tick)
		p.usage.Signs.Taken = Taken{}
		if p.run(probeSpan); (p.state == Open) != c.separate {
			t.Errorf("%s: the state is %d", name, p.state)
		}
	}
}
