package access

import (
	"slices"
	"strconv"
	"strings"

	"trunkline/protocol"
)

// Grounds has a line for the list's version, one for the rule that gives somebody their role, and one for any that lets them post captions.
func (l *List) Grounds(p Person, version uint64) string {
	lines := []string{strconv.FormatUint(version, 10)}
	for _, grant := range l.grants() {
		if i := slices.IndexFunc(grant.rules, p.matches); i >= 0 && (len(lines) == 1 || grant.role == protocol.Captioner) {
			lines = append(lines, string(grant.role)+" "+grant.rules[i])
		}
	}
	return strings.Join(lines, "\n")
}

// Verdict is what a list says of some Grounds.
type Verdict uint8

// The verdicts, from best to worst.
const (
	Upheld    Verdict = iota // it has their rules, or is no later than they are
	Moved                    // another rule is sure to give as much, and may give more
	Withdrawn                // only a new sign-in can show that it gives as much
)

// Judge takes the list's own version.
func (l *List) Judge(grounds string, version uint64) (verdict Verdict) {
	lines := strings.Split(grounds, "\n")
	if own, _ := strconv.ParseUint(lines[0], 10, 64); version <= own {
		return Upheld
	}
	for _, line := range lines[1:] {
		role, rule, _ := strings.Cut(line, " ")
		verdict = max(verdict, l.judge(protocol.Role(role), rule))
	}
	return verdict
}

func (l *List) judge(role protocol.Role, rule string) Verdict {
	verdict, known := Withdrawn, shownBy(rule)
	for _, g := range l.grants() {
		asMuch := g.role == role || g.role == protocol.Host || role == protocol.Audience
		if g.role == role && (slices.Contains(g.rules, rule) || slices.Contains(g.rules, "*")) {
			return Upheld
		} else if asMuch && slices.ContainsFunc(g.rules, known.matches) {
			verdict = Moved
		}
	}
	return verdict
}

// shownBy is what is known of somebody whom a rule has matched. A domain's rule, as an address, matches only itself.
func shownBy(rule string) Person {
	if group, is := strings.CutPrefix(rule, "group:"); is {
		return Person{Groups: []string{group}}
	}
	if id, is := strings.CutPrefix(rule, "id:"); is {
		return Person{ID: id}
	}
	return Person{Addresses: []string{rule}}
}
