package admin

import (
	"fmt"
	"strings"
	"testing"

	"trunkline/internal/visits/trouble"
)

func TestASearchFindsANameAsPeopleTypeIt(t *testing.T) {
	for name, searches := range map[string][]string{
		"Işık Yılmaz": {"YILMAZ", "yilmaz", "ışık"}, "İpek": {"ipek"}, "Νίκος Παπαδόπουλος": {"ΝΊΚΟΣ"}, "Jürgen Weiß": {"WEISS"},
		"Łukasz Wałęsa": {"lukasz walesa"}, "Søren Ødegård": {"soren odegard"}, "Đặng Thị Hoa": {"dang"},
		"Seán O’Brien": {"O'Brien", "obrien"}, "José García": {"García, José", "region:east garcia"},
	} {
		for _, search := range searches {
			words := strings.Fields(plainLetters(search))
			if matchPerson(words, &trouble.Person{Name: name, Region: "east"}) != wholeMatch || matchPerson(words, &trouble.Person{Name: "Ada", Region: "east"}) != noMatch {
				t.Errorf("%q does not find just %s", search, name)
			}
		}
	}
	if matchPerson([]string{"region:east"}, &trouble.Person{Name: "Eastwood", Region: "southeast", Office: "east"}) != noMatch {
		t.Error("a region has somebody of another")
	}
}

func TestPartialMatchesHideNoWholeOne(t *testing.T) {
	names := []string{"Berg, Anna", "Berg, Anna"}
	for i := range 2 * mostFound {
		names = append(names, fmt.Sprint("Anna Almberg ", i))
	}
	if best := bestFound(names, "anna berg", func(name string) (string, string) { return name, name }); len(best) != mostFound+1 || best[0] != names[0] || best[1] == names[0] {
		t.Errorf("got %q", best)
	}
}
