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
			lines = append(lines, grant.ground()+" "+grant.rules[i])
		}
	}
	return strings.Join(lines, "\n")
}

// Verdict is what a list says of a token.
type Verdict uint8

// The verdicts, from best to worst.
const (
	Upheld    Verdict = iota // it gives the holder the same, or is no later than the token
	Moved                    // it gives them more
	Withdrawn                // only a new sign-in can show that it gives as much
)

// Judge takes what a token says of its holder, its Grounds, and the list's own version.
func (l *List) Judge(holder Person, grounds string, version uint64) (verdict Verdict) {
	lines := strings.Split(grounds, "\n")
	if own, _ := strconv.ParseUint(lines[0], 10, 64); version <= own {
		return Upheld
	}
	for _, line := range lines[1:] {
		role, rule, _ := strings.Cut(line, " ")
		if role != screenGround {
			verdict = max(verdict, l.judge(role, holder.matching(rule)))
		} else if l.screenWith(rule) == "" {
			return Withdrawn
		}
	}
	return verdict
}

func (l *List) judge(ground string, holder Person) Verdict {
	verdict := Withdrawn
	for _, g := range l.grants() {
		switch asMuch := g.ground() == ground || g.role == protocol.Host || ground == string(protocol.Audience); {
		case !asMuch || !slices.ContainsFunc(g.rules, holder.matches):
		case g.ground() == ground:
			return Upheld
		default:
			verdict = Moved
		}
	}
	return verdict
}

// matching adds what a rule that has matched shows, since Traits may be cut short or missing. A domain's rule, as an address, matches only itself.
func (p Person) matching(rule string) Person {
	if group, is := strings.CutPrefix(rule, "group:"); is {
		p.Groups = append(slices.Clip(p.Groups), group)
	} else if !strings.HasPrefix(rule, "id:") {
		p.Addresses = append(slices.Clip(p.Addresses), rule)
	}
	return p
}
