package seeded

import (
	"slices"
	"testing"
)

// shrink leaves out ever smaller runs of steps, and the trunks' loss, while a plan still shows its fault.
func shrink(p plan, shows func(plan) bool) plan {
	try := func(change func(*plan)) {
		smaller := p
		smaller.Steps = slices.Clone(p.Steps)
		change(&smaller)
		if shows(smaller) {
			p = smaller
		}
	}
	if p.Loss > 0 {
		try(func(p *plan) { p.Loss = 0 })
	}
	for size := max(1, len(p.Steps)/4); size > 0; size /= 2 {
		for end := len(p.Steps); end > 0; end -= size {
			try(func(p *plan) { p.Steps = slices.Delete(p.Steps, max(0, end-size), end) })
		}
	}
	return p
}

func TestAPlanShrinksToTheStepsThatMatter(t *testing.T) {
	p := draw(1)
	needed := []step{p.Steps[1], p.Steps[len(p.Steps)-2]}
	got := shrink(p, func(p plan) bool {
		return !slices.ContainsFunc(needed, func(s step) bool {
			return !slices.ContainsFunc(p.Steps, func(other step) bool { return other.String() == s.String() })
		})
	})
	if len(got.Steps) != 2 {
		t.Errorf("it has shrunk to %v, want only %v", got, needed)
	}
}
