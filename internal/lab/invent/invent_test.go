package invent

import (
	"slices"
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestHarshScenariosAreValidAndHaveEachHardship(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(200) {
		text := Scenario(seed, Size{Harsh: true, Thin: seed%2 == 0})
		s, err := scenario.Parse("invented", []byte(text))
		if err != nil {
			t.Fatalf("%v\n%s", err, text)
		}
		for what, has := range map[string]bool{
			"stutter":           slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Kind == scenario.Stutter }),
			"throttle":          slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Kind == scenario.Throttle }),
			"policing event":    slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Set.Policer != nil }),
			"policed trunk":     slices.ContainsFunc(s.Trunks, func(t scenario.Trunk) bool { return t.Shape.Policer > 0 }),
			"policed last mile": slices.ContainsFunc(s.Meetings[0].Views, func(v scenario.View) bool { return v.Access.Policer > 0 }),
		} {
			if has {
				seen[what]++
			}
		}
	}
	if len(seen) != 5 {
		t.Errorf("drew only %v", seen)
	}
}
