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
	slices.SortFunc(people, func(a, b protocol.Person) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Participant, b.Participant))
	})
	people = slices.CompactFunc(people, func(a, b protocol.Person) bool { return a.Participant == b.Participant })
	return &protocol.Message{People: people[:min(len(people), mostFound)], Full: len(people) <= mostFound, Unreached: coverage.Unreached}
}

// findHere gives one more than a search does, which shows that there are more.
func (s *Service) findHere(meeting, text string) (found []inspect.Attendee) {
	words := strings.Fields(plainLetters(text))
	for _, who := range s.Signalling.Attendees(meeting, func(string) bool { return true }, math.MaxInt) {
		again := len(found) > 0 && found[len(found)-1].Participant == who.Participant
		if !again && hasWords(words, who.Name, who.Participant) {
			found = append(found, who.Attendee)
		}
		if len(found) > mostFound {
			break
		}
	}
	return found
}

// hasWords reports whether each word, in plainLetters, is in one of some texts.
func hasWords(words []string, texts ...string) bool {
	if len(words) == 0 {
		return true
	}
	known := plainLetters(strings.Join(texts, " "))
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(known, word) })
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
