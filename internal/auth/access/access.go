// Package access says who may sign in to a meeting, and in which role.
package access

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"trunkline/protocol"
)

// List has the rules that give each role. Somebody whom no rule matches may not come.
//
// A rule is an address, "*@" and a domain, "group:" and a group, "id:" and a participant, or "*" for all whom the provider signs in.
type List struct {
	Hosts    []string `json:"hosts,omitempty"`
	Speakers []string `json:"speakers,omitempty"`
	// Interpreters has a language and "=" before each rule.
	Interpreters []string `json:"interpreters,omitempty"`
	Captioners   []string `json:"captioners,omitempty"`
	Audience     []string `json:"audience,omitempty"`
	// Screens has the ScreenDigest of each by its name. A list that is saved with nil keeps those of the last.
	Screens map[string]string `json:"screens,omitzero"`
}

// Person is somebody as their identity provider describes them.
type Person struct {
	ID, Name string
	// Addresses are those that the provider vouches for.
	Addresses []string
	Groups    []string
	// digests stand for more groups, in somebody who is known by their Traits.
	digests []string
}

type grant struct {
	role     protocol.Role
	rules    []string
	language string // an interpreter's
}

// ground is the grant's name in Grounds.
func (g grant) ground() string { return strings.TrimSuffix(string(g.role)+":"+g.language, ":") }

// grants has the highest role first.
func (l *List) grants() []grant {
	grants := []grant{{protocol.Host, l.Hosts, ""}, {protocol.Speaker, l.Speakers, ""}}
	for _, entry := range l.Interpreters {
		language, rule := splitInterpreter(entry)
		grants = append(grants, grant{protocol.Interpreter, []string{rule}, language})
	}
	return append(grants, grant{protocol.Captioner, l.Captioners, ""}, grant{protocol.Audience, l.Audience, ""})
}

// splitInterpreter gives no language for one that is malformed.
func splitInterpreter(entry string) (language, rule string) {
	tag, rule, _ := strings.Cut(entry, "=")
	if language, err := protocol.ParseLanguage(strings.TrimSpace(tag)); err == nil && rule != "" {
		return language, strings.TrimSpace(rule)
	}
	return "", entry
}

// RoleOf gives the highest role that a rule gives somebody, or none.
func (l *List) RoleOf(p Person) protocol.Role { return l.grantOf(p).role }

// LanguageOf is empty unless that role is the interpreter's. The first rule that matches counts.
func (l *List) LanguageOf(p Person) string { return l.grantOf(p).language }

func (l *List) grantOf(p Person) grant {
	for _, grant := range l.grants() {
		if slices.ContainsFunc(grant.rules, p.matches) {
			return grant
		}
	}
	return grant{}
}

// Captions reports whether somebody is named as a captioner, whatever their role.
func (l *List) Captions(p Person) bool { return slices.ContainsFunc(l.Captioners, p.matches) }

// MayRaise reports whether somebody whose addresses or groups are not known could have a higher role by those.
func (l *List) MayRaise(p Person) bool {
	undecided := func(rule string) bool {
		if strings.HasPrefix(rule, "group:") {
			return len(p.Groups) == 0
		}
		return !strings.HasPrefix(rule, "id:") && len(p.Addresses) == 0
	}
	for _, grant := range l.grants() {
		if slices.ContainsFunc(grant.rules, p.matches) {
			break
		}
		if slices.ContainsFunc(grant.rules, undecided) {
			return true
		}
	}
	return false
}

func (p Person) matches(rule string) bool {
	if group, is := strings.CutPrefix(rule, "group:"); is {
		return slices.ContainsFunc(p.Groups, func(g string) bool { return bare(g) == bare(group) }) || len(p.digests) > 0 && slices.Contains(p.digests, digestOf(group))
	}
	if id, is := strings.CutPrefix(rule, "id:"); is {
		return id == p.ID
	}
	return rule == "*" || slices.ContainsFunc(p.Addresses, func(address string) bool {
		at := strings.LastIndexByte(address, '@')
		return at > 0 && (sameAddress(rule, address) || sameAddress(rule, "*"+address[at:]))
	})
}

// bare is for Keycloak, which gives groups as paths.
func bare(group string) string { return strings.TrimPrefix(group, "/") }

// sameAddress ignores case. The lengths keep a Kelvin sign from passing for a K.
func sameAddress(a, b string) bool { return len(a) == len(b) && strings.EqualFold(a, b) }

// Check names a rule that can match nobody.
func (l *List) Check() error {
	for _, grant := range l.grants() {
		if grant.role == protocol.Interpreter && grant.language == "" {
			return fmt.Errorf("%q names no interpreter: give a language and a rule, as in ja=kenji@example.com", grant.rules[0])
		}
		if i := slices.IndexFunc(grant.rules, malformed); i >= 0 {
			return fmt.Errorf("%q is no rule: use ada@example.com, *@example.com, group:NAME, id:ID or *", grant.rules[i])
		}
	}
	return l.checkScreens()
}

func malformed(rule string) bool {
	if kind, name, _ := strings.Cut(rule, ":"); kind == "group" || kind == "id" {
		return name == "" || name != strings.TrimFunc(name, unseen) || strings.ContainsFunc(name, unicode.IsControl)
	}
	local, domain, _ := strings.Cut(rule, "@")
	odd := func(r rune) bool { return unseen(r) || strings.ContainsRune("*@,;:<>\"\ufffd", r) }
	return rule != "*" && (local == "" || domain == "" || local != "*" && strings.ContainsFunc(local, odd) || strings.ContainsFunc(domain, odd))
}

// unseen is true of a space, a byte order mark and their like.
func unseen(r rune) bool { return unicode.IsSpace(r) || unicode.In(r, unicode.Cc, unicode.Cf) }

// ReadRules takes a rule from each line that has one, as a spreadsheet saves a column.
func ReadRules(lines string) (rules []string) {
	for line := range strings.Lines(lines) {
		rule := strings.TrimFunc(line, unseen)
		if inner, quoted := strings.CutPrefix(rule, `"`); quoted && strings.HasSuffix(inner, `"`) {
			rule = strings.TrimSuffix(inner, `"`)
		}
		if rule != "" {
			rules = append(rules, rule)
		}
	}
	return rules
}
