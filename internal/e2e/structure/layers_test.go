package structure

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
)

// layers has the folders under internal, the lowest first. The longest name that fits a package places it,
// and "x/*" is what lies in x. Folders of one layer do not import each other.
var layers = []string{
	"sys",
	"base",
	"webrtc congestion inquiry auth/token auth/access recording",
	"feed config clientcore",
	"backbone edge store",
	"activity hold membership visits auth ingest stream captioning",
	"signal recording/*",
	"office webhook admin",
	"relay",
}

// rigs serve only tests, and may import anything.
var rigs = strings.Fields("lab e2e relay/relaytest recording/recordingtest")

// place returns the name that places a package, and its layer. A rig is above all layers, and a stray below.
func place(name string) (folder string, layer int) {
	for folder = name; folder != "."; folder = path.Dir(folder) {
		if slices.Contains(rigs, folder) {
			return "a rig", len(layers)
		}
		for layer, names := range layers {
			for _, listed := range strings.Fields(names) {
				if listed == folder || listed == path.Dir(folder)+"/*" {
					return listed, layer
				}
			}
		}
	}
	return name, -1
}

func mayImport(importer, imported string) bool {
	from, upper := place(importer)
	to, lower := place(imported)
	return from == to || upper > lower
}

func TestImportsPointDown(t *testing.T) {
	files, packages := parseTree(t)
	for _, dir := range slices.Sorted(maps.Keys(packages)) {
		importer, internal := internalName(dir)
		if !internal {
			continue
		}
		if _, layer := place(importer); layer < 0 {
			t.Errorf("%s is in no layer", importer)
		}
		for _, file := range packages[dir] {
			for _, spec := range file.Imports {
				if imported, internal := internalName(importPath(spec)); internal && !mayImport(importer, imported) {
					t.Errorf("%s imports %s, which is not below it", files.File(file.Pos()).Name(), imported)
				}
			}
		}
	}
}

func TestImportsUpwardsAndSidewaysAreFound(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"backbone/cascade", "feed"}:          true,
		{"edge", "edge/publish"}:              true,
		{"store/moderation", "recording"}:     true,
		{"recording/service", "recording"}:    true,
		{"backbone/cascade", "edge/publish"}:  false,
		{"edge/publish", "admin"}:             false,
		{"store/session", "recording/bucket"}: false,
		{"relay", "relay/relaytest"}:          false,
	} {
		if mayImport(pair[0], pair[1]) != want {
			t.Errorf("%s may import %s: want %v", pair[0], pair[1], want)
		}
	}
}
