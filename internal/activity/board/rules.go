package board

import (
	"cmp"

	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

// Ruling is the rules as its writer knew them. Each is a register of its own.
type Ruling struct {
	// Stamp is above that of every Ruling that its writer knew. Earlier releases keep the whole of the highest.
	Stamp
	protocol.Rules
	set [ruleCount]Stamp // of each rule's last change
}

const ruleCount = 4

func valuesOf(r protocol.Rules) [ruleCount]int {
	number := map[bool]int{true: 1}
	return [...]int{number[r.StageChat], r.SlowSeconds, number[r.Approval], number[r.NamedOnly]}
}

func rulesOf(values [ruleCount]int) protocol.Rules {
	return protocol.Rules{StageChat: values[0] != 0, SlowSeconds: values[1], Approval: values[2] != 0, NamedOnly: values[3] != 0}
}

// Amendment sets the rules that differ from Was, or without that all.
type Amendment struct {
	Rules protocol.Rules
	Was   *protocol.Rules
}

func (a Amendment) sets(rule int) bool {
	return a.Was == nil || valuesOf(*a.Was)[rule] != valuesOf(a.Rules)[rule]
}

// Replaced is the highest Stamp of the rules that an amendment sets.
func (r Ruling) Replaced(a Amendment) (highest Stamp) {
	for rule, stamp := range r.set {
		if a.sets(rule) && stamp.compare(highest) > 0 {
			highest = stamp
		}
	}
	return highest
}

// Amended is the Ruling that follows this one.
func (r Ruling) Amended(a Amendment, stamp Stamp) Ruling {
	values := valuesOf(r.Rules)
	for rule, value := range valuesOf(a.Rules) {
		if a.sets(rule) {
			values[rule], r.set[rule] = value, stamp
		}
	}
	return Ruling{Stamp{max(stamp.Version, r.Version), max(stamp.At, r.At+1)}, rulesOf(values), r.set}
}

func (r Ruling) merge(other Ruling) Ruling {
	values := valuesOf(r.Rules)
	for rule, value := range valuesOf(other.Rules) {
		if cmp.Or(other.set[rule].compare(r.set[rule]), cmp.Compare(value, values[rule])) > 0 {
			values[rule], r.set[rule] = value, other.set[rule]
		}
	}
	if other.compare(r.Stamp) > 0 {
		r.Stamp = other.Stamp
	}
	r.Rules = rulesOf(values)
	return r
}

// covers reports whether another Ruling adds nothing to this one.
func (r Ruling) covers(other Ruling) bool { return r.merge(other) == r }

func (r Ruling) encode() tagged.Writer {
	w := r.Stamp.encode().Bool(3, r.StageChat).Uint(4, uint64(r.SlowSeconds)).Bool(5, r.Approval).Bool(6, r.NamedOnly) // stored ones may have 7
	for _, stamp := range r.set {
		w = w.Item(8, stamp.encode())
	}
	return w
}

// decodeRuling takes an earlier release's to set every rule.
func decodeRuling(f *tagged.Fields) Ruling {
	s, rules := stampOf(f), protocol.Rules{StageChat: f.Bool(3), SlowSeconds: int(f.Uint(4)), Approval: f.Bool(5), NamedOnly: f.Bool(6)}
	r := Ruling{s, rules, [...]Stamp{s, s, s, s}}
	var set []Stamp
	for stamp := range f.Messages(8) {
		set = append(set, stampOf(&stamp))
	}
	copy(r.set[:], set)
	return r
}
