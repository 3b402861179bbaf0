package oracle

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const never = time.Duration(math.MaxInt64 / 2)

// news is how long a decision may take to reach a sender's relay and a recorder that are in reach, or a sound to do so.
const news = time.Second

// decisions is rule 1. Each register is checked alone, with the endings.
func (j *judge) decisions() {
	registers := map[Register]bool{}
	for _, r := range j.Readings {
		registers[r.Register] = true
	}
	for _, d := range j.Decisions {
		registers[d.Register] = true
	}
	for _, register := range slices.Sorted(maps.Keys(registers)) {
		m, operations := model{register}, j.operationsOn(register)
		j.Judged[1] += len(operations)
		if !m.allows(operations) {
			topic, _, _ := strings.Cut(string(register), "/")
			facts := m.explain(operations)
			for _, d := range j.Decisions {
				if d.Outcome == Refused && (d.Register == register || d.Register == Ending) {
					facts = append(facts, d)
				}
			}
			j.expect(false, 1, "no order explains the register "+topic, facts...)
		}
	}
}

func (j *judge) operationsOn(register Register) (operations []porcupine.Operation) {
	add := func(request any, from, to time.Duration) {
		operations = append(operations, porcupine.Operation{Input: request, Call: int64(from), Return: int64(to)})
	}
	for _, d := range j.Decisions {
		switch {
		case d.Register != register && (d.Register != Ending || d.Outcome == Changed), d.Outcome == Refused:
		case d.Outcome == Unknown:
			d.Version = nil
			add(d, d.From, never)
		default:
			add(d, d.From, d.To)
		}
	}
	for _, r := range j.Readings {
		switch {
		case r.Register != register || r.Outcome != Done:
		case r.Partial: // it is still some state that there has been
			add(r, 0, r.To)
		default:
			add(r, r.From, r.To)
		}
	}
	slices.SortStableFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return operations
}

func (m model) allows(operations []porcupine.Operation) bool {
	sequential := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{}} },
		Step: func(s, request, _ any) (next []any) {
			for _, s := range m.step(s.(state), request) {
				next = append(next, s)
			}
			return next
		},
	}
	return porcupine.CheckOperations(sequential.ToModel(), operations)
}

// explain leaves out each request that changes nothing, if no order is found without it either.
func (m model) explain(operations []porcupine.Operation) (requests []any) {
	for i := len(operations) - 1; i >= 0; i-- {
		if d, decides := operations[i].Input.(Decision); decides && d.Outcome != Changed {
			continue
		}
		if fewer := slices.Delete(slices.Clone(operations), i, i+1); !m.allows(fewer) {
			operations = fewer
		}
	}
	for _, operation := range operations {
		requests = append(requests, operation.Input)
	}
	return requests
}

// standing gives the decisions that may be the last on a register at some time of a span. Its first state counts as one.
func (j *judge) standing(register Register, from, to time.Duration) (possible []Decision) {
	all := []Decision{{Call: Call{From: -never, To: -never, Outcome: Done}, Register: register}}
	for _, d := range j.Decisions {
		if d.Register == register || d.Register == Ending {
			all = append(all, d)
		}
	}
	for _, d := range all {
		replaced := slices.ContainsFunc(all, func(later Decision) bool {
			return d.doneBefore(later.From) && later.doneBefore(from) && later.Deletes == ""
		})
		if d.mayActBefore(to) && !replaced {
			possible = append(possible, d)
		}
	}
	return possible
}

// silences reports whether a decision on one of a speaker's registers, or on the Scene, stops them.
func (d Decision) silences(who string) bool {
	if d.Register == Scene {
		return d.Value != "" && !slices.Contains(strings.Fields(d.Value), who)
	}
	return d.Value == Yes || d.Value == "audience"
}

// silenced reports whether a speaker may have been stopped at a time. If they surely were, it gives the decisions that can have done so.
func (j *judge) silenced(s Sound) (maybe bool, surely []Decision) {
	for _, register := range []Register{Muted(s.Who), Removed(s.Who), Role(s.Who), Scene} {
		possible := j.standing(register, s.At-news, s.At+news)
		maybe = maybe || slices.ContainsFunc(possible, func(d Decision) bool { return d.silences(s.Who) })
		if !slices.ContainsFunc(possible, func(d Decision) bool { return !d.silences(s.Who) }) {
			surely = append(surely, possible...)
		}
	}
	return maybe, surely
}

// silences is the rest of rule 1: what every relay has confirmed is in force.
func (j *judge) silences() {
	for _, s := range j.Sounds {
		_, by := j.silenced(s)
		if len(by) > 0 && !slices.ContainsFunc(by, func(d Decision) bool { return !d.Everywhere }) {
			j.expect(s.HeardOn == "", 1, "somebody is heard whom every relay has stopped", s, by)
		}
		if s.Backstage {
			j.expect(s.HeardOn == "", 1, "the audience hears the backstage", s)
		}
	}
}
