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

// Upholds reports whether the list has all the rules of some Grounds, or is no later than theirs.
func (l *List) Upholds(grounds string, version uint64) bool {
	lines := strings.Split(grounds, "\n")
	if own, _ := strconv.ParseUint(lines[0], 10, 64); version <= own {
		return true
	}
	for _, line := range lines[1:] {
		role, rule, _ := strings.Cut(line, " ")
		upholds := func(g grant) bool {
			return string(g.role) == role && (slices.Contains(g.rules, rule) || slices.Contains(g.rules, "*"))
		}
		if !slices.ContainsFunc(l.grants(), upholds) {
			return false
		}
	}
	return true
}
