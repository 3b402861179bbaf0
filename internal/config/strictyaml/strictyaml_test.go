package strictyaml

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"trunkline/internal/base/units"
)

type shape struct {
	Rate units.Rate   `yaml:"rate"`
	Loss *units.Share `yaml:"loss"`
}

type item struct {
	Ends   [2]string `yaml:"ends,required"`
	Copies int       `yaml:"copies"`
	Shape  shape     `yaml:",inline"`
}

func (i *item) SetDefaults() { i.Copies = 1 }

type sample struct {
	Name   string   `yaml:"name"`
	Seed   uint8    `yaml:"seed"`
	On     bool     `yaml:"on"`
	Skew   float64  `yaml:"skew"`
	Counts Map[int] `yaml:"counts"`
	Usual  shape    `yaml:"usual"`
	Items  []item   `yaml:"items"`
}

const clean = `# a comment
name: 007
on: true
skew: 1.5
counts: {west: 2, east: 010}
usual: &usual
  rate: 400 Mbps   # another
items:
  - ends: [a, "b c"]
    <<: *usual
  - {ends: [no, 1.10], copies: 3, loss: 0%}
`

func TestEveryFormOfAFileReadsTheSame(t *testing.T) {
	want := sample{
		Name: "007", Seed: 9, On: true, Skew: 1.5, Counts: Map[int]{{"west", 2}, {"east", 10}}, Usual: shape{Rate: 400 * units.Mbps},
		Items: []item{{[2]string{"a", "b c"}, 1, shape{Rate: 400 * units.Mbps}}, {[2]string{"no", "1.10"}, 3, shape{Loss: new(units.Share)}}},
	}
	crlf := strings.ReplaceAll(clean, "\n", "\r\n")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	for name, text := range map[string]string{"clean": clean, "CRLF": crlf, "BOM": "\ufeff" + clean, "UTF-16": utf16} {
		got := sample{Seed: 9}
		root, err := Decode("f.yaml", []byte(text), &got)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%s: %+v, %v", name, got, err)
		}
		if got := root.At("items", 1, "copies").Errorf("too many").Error(); got != "f.yaml:11: items[1].copies: too many" {
			t.Errorf("%s: %s", name, got)
		}
		if absent := root.At("items", 0, "copies"); absent.Present() || !strings.HasPrefix(absent.Errorf("").Error(), "f.yaml:9:") {
			t.Errorf("%s: %v", name, absent.Errorf("absent"))
		}
	}
}

func TestMistakesNameTheirLineAndCause(t *testing.T) {
	bomb := "a0: &a0 [x, x, x, x]\n"
	for i := range 20 {
		bomb += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d, *a%[2]d, *a%[2]d]\n", i+1, i)
	}
	for text, want := range map[string]string{
		"":                                 "1: the file is empty",
		"name: a\ntitle: b":                `2: unknown key "title"`,
		"name: a\n\nname: b":               `3: mapping key "name" already defined`,
		"counts:\n  a: 1\n  'a': 2":        `3: mapping key "a" already defined`,
		"name: a\nusual:\n  rate: 400":     `3: usual.rate: "400" is not a rate`,
		"name: a\nusual:\n  rate:\non: no": "3: usual.rate: expected a single value, found nothing",
		"seed: 256":                        `1: seed: "256" is not a whole number from 0 to 255`,
		"counts: {a: 1.5}":                 `1: counts.a: "1.5" is not a whole number`,
		"skew: .nan":                       `1: skew: ".nan" is not a number`,
		"on: maybe":                        `1: on: "maybe" is neither`,
		"items:\n  - copies: 2":            `2: items[0]: the key "ends" is missing`,
		"items:\n  - ends: [a]":            "2: items[0].ends: expected a list of 2, found 1",
		"items: 3":                         "1: items: expected a list, found a single value",
		"name: a\n---\nname: b":            "3: the file has a second YAML document",
		"name: a\nusual: *none":            "2: *none has no anchor",
		"name: a\nitems: [":                "2: ",
		"name: a\nusual: {rate: \xe9}":     "2: the file is not UTF-8",
		bomb:                               "10: the file has more than",
	} {
		if _, err := Decode("f.yaml", []byte(text), &sample{}); err == nil || !strings.HasPrefix(err.Error(), "f.yaml:"+want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestOnePartIsLaidOverAnother(t *testing.T) {
	root, err := Decode("f.yaml", []byte("usual: {loss: 5%}"), &sample{})
	shared := units.Share(0.01)
	got := shape{Rate: units.Mbps, Loss: &shared}
	if err = errors.Join(err, root.At("usual").Decode(&got)); err != nil || got.Rate != units.Mbps || *got.Loss != 0.05 || shared != 0.01 {
		t.Errorf("%+v, %v, %v", got, shared, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(clean))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := Decode("f.yaml", data, &sample{})
		if _, placed := errors.AsType[*Error](err); err != nil && !placed {
			t.Errorf("an error with no line: %v", err)
		}
	})
}

func TestANoBreakSpaceIsNamed(t *testing.T) {
	_, err := Decode("f.yaml", []byte("on: true\nname:\u00a0a\nskew: 1\n"), &sample{})
	if err == nil || !strings.Contains(err.Error(), "line 2 has a no-break space") {
		t.Errorf("got %v", err)
	}
}
