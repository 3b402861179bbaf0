package relay

import (
	"go/build"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/store/custody"
)

func TestEveryPartThatWritesALogIsAStore(t *testing.T) {
	own, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	stores, found := new(Relay).listStores(), 0
	for _, path := range own.Imports {
		name, ours := strings.CutPrefix(path, "trunkline/internal/")
		if part, err := build.ImportDir(filepath.Join("..", name), 0); !ours || err != nil || !slices.Contains(part.Imports, "trunkline/internal/store/persist") {
			continue
		}
		found++
		if !slices.ContainsFunc(stores, func(s custody.Store) bool {
			return strings.HasPrefix(runtime.FuncForPC(reflect.ValueOf(s.State).Pointer()).Name(), path+".")
		}) {
			t.Errorf("readiness, the status and leaves know nothing of %s", name)
		}
	}
	if found == 0 {
		t.Error("no part writes a log")
	}
}
