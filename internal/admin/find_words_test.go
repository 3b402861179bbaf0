package admin

import (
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
			if !matches(words, &trouble.Person{Name: name, Region: "east"}) || matches(words, &trouble.Person{Name: "Ada", Region: "east"}) {
				t.Errorf("%q does not find just %s", search, name)
			}
		}
	}
	if matches([]string{"region:east"}, &trouble.Person{Name: "Eastwood", Region: "southeast", Office: "east"}) {
		t.Error("a region has somebody of another")
	}
}
