package quorum

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"trunkline/internal/base/cluster"
)

// Release d72f4f24 wrote the file.
func TestACommitWithNotes1To4OpensWhole(t *testing.T) {
	commit, err := os.ReadFile("testdata/notes.commit")
	if err != nil {
		t.Fatal(err)
	}
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}}}}}
	n, err := New(1, Config{Layout: layout, Self: 1, Random: rand.New(rand.NewPCG(1, 1))}, [][]byte{commit})
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(n.keys.has(Key{200, 9}), n.keys.has(Key{201, 9}), n.horizon, n.sources, n.unmerged)
	if want := "true false 1234 map[1:true 2:true 3:true] map[3:true]"; got != want {
		t.Errorf("it has %s, want %s", got, want)
	}
}
