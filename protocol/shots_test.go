package protocol

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestShotsAreThoseThatTheBrowserHasToo(t *testing.T) {
	var file struct {
		Sources []Source
		Cases   []struct {
			About   string
			Scene   *Scene
			Floor   SourceID
			Without []SourceID
			Shots   []Shot
		}
	}
	text, _ := os.ReadFile("testdata/shots.json")
	if err := json.Unmarshal(text, &file); err != nil || len(file.Cases) == 0 {
		t.Fatal("no cases: ", err)
	}
	for _, c := range file.Cases {
		sources := slices.DeleteFunc(slices.Clone(file.Sources), func(s Source) bool { return slices.Contains(c.Without, s.ID) })
		if got := c.Scene.Shots(sources, c.Floor); !slices.Equal(got, c.Shots) {
			t.Errorf("%s: %+v, want %+v", c.About, got, c.Shots)
		}
	}
}

func TestABadSceneIsExplained(t *testing.T) {
	for text, want := range map[string]string{
		`null`:                                                             "give a scene",
		`{"layout": "grid", "people": ["a"]}`:                              "speaker, panel, screen or clip",
		`{"layout": "panel"}`:                                              "needs people",
		`{"layout": "screen", "people": ["a"]}`:                            "needs from",
		`{"layout": "panel", "people": ["a"], "from": "b"}`:                "only a screen or a clip",
		`{"layout": "panel", "people": ["a", "b", "c", "d", "e"]}`:         "at most 4",
		`{"layout": "speaker", "people": ["a", "b", "a"]}`:                 "twice",
		`{"layout": "clip", "people": ["a"], "from": "a"}`:                 "twice",
		`{"layout": "speaker", "people": [""]}`:                            "1 to 128",
		`{"layout": "screen", "from": "` + strings.Repeat("x", 129) + `"}`: "1 to 128",
	} {
		var scene *Scene
		if err := json.Unmarshal([]byte(text), &scene); err != nil {
			t.Fatal(err)
		}
		if err := scene.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", text, err, want)
		}
	}
}
