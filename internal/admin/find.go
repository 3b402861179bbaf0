package admin

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// mostFound is how many people a search gives.
const mostFound = 30

// Find looks on every relay for those in a meeting whose name or id has each word of a text. It fills in a reply to a protocol.Find.
func (s *Service) Find(ctx context.Context, meeting, text string) *protocol.Message {
	answers, coverage := s.askAll(ctx, question{Meeting: meeting, Find: text})
	var people []protocol.Person
	for _, a := range answers {
		for _, who := range a.Attendees {
			people = append(people, protocol.Person{Participant: who.Participant, Name: who.Name, Role: who.Role, Present: true})
		}
	}
	people = bestFound(people, text, func(p protocol.Person) (string, string) { return p.Name, p.Participant })
	return &protocol.Message{People: people[:min(len(people), mostFound)], Full: len(people) <= mostFound, Unreached: coverage.Unreached}
}

func (s *Service) findHere(meeting, text string) (here []inspect.Attendee) {
	for _, who := range s.Signalling.Attendees(meeting, func(string) bool { return true }, math.MaxInt) {
		here = append(here, who.Attendee)
	}
	return bestFound(here, text, func(a inspect.Attendee) (string, string) { return a.Name, a.Participant })
}

// bestFound has those who match a text once each, whole matches first. It gives one more than a search does, which shows that there are more.
func bestFound[P any](people []P, text string, names func(P) (name, id string)) (best []P) {
	type found struct {
		match
		name, id string
		person   P
	}
	var all []found
	words := strings.Fields(plainLetters(text))
	for _, p := range people {
		name, id := names(p)
		if m := matchWords(words, name, id); m != noMatch {
			all = append(all, found{m, name, id, p})
		}
	}
	slices.SortFunc(all, func(a, b found) int {
		return cmp.Or(cmp.Compare(b.match, a.match), cmp.Compare(a.name, b.name), cmp.Compare(a.id, b.id))
	})
	all = slices.CompactFunc(all, func(a, b found) bool { return a.id == b.id })
	for _, f := range all[:min(len(all), mostFound+1)] {
		best = append(best, f.person)
	}
	return best
}

type match uint8

const (
	noMatch match = iota
	partialMatch
	wholeMatch
)

// matchWords says whether each word, in plainLetters, is in one of some texts, and whether each is a whole word there.
func matchWords(words []string, texts ...string) match {
	if len(words) == 0 {
		return wholeMatch
	}
	known, found := " "+strings.Join(strings.Fields(plainLetters(strings.Join(texts, " "))), " ")+" ", wholeMatch
	for _, word := range words {
		if !strings.Contains(known, word) {
			return noMatch
		}
		if !strings.Contains(known, " "+word+" ") {
			found = partialMatch
		}
	}
	return found
}

// spellings has what people type for the letters that Unicode does not take apart, and for punctuation in a name.
var spellings = strings.NewReplacer("ı", "i", "ł", "l", "ø", "o", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t", "ə", "e", "þ", "th", "æ", "ae", "œ", "oe",
	"'", "", "’", "", "‘", "", "ʼ", "", "ʻ", "", ",", " ", "‐", "-", "–", "-")

// plainLetters drops case and accents.
func plainLetters(text string) string {
	return spellings.Replace(strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(text))))
}
