package cascade_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
)

// file returns a layout with these relays, its regions in the order that they are first named, and trunks such as "ab".
func file(relays string, trunks ...string) *cluster.Layout {
	layout, index := new(cluster.Layout), map[byte]int{}
	for name := range strings.FieldsSeq(relays) {
		region, known := index[name[0]]
		if !known {
			region, index[name[0]] = len(layout.Regions), len(layout.Regions)
			layout.Regions = append(layout.Regions, cluster.Region{Name: name[:1]})
		}
		layout.Regions[region].Relays = append(layout.Regions[region].Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: region})
	}
	for _, trunk := range trunks {
		layout.Trunks = append(layout.Trunks, cluster.Trunk{Between: [2]int{index[trunk[0]], index[trunk[1]]}})
	}
	return layout
}

// restart gives the named relays a file, and stops all others.
func (w *world) restart(layout *cluster.Layout, names string) {
	for _, r := range w.relays {
		r.down = true
	}
	for name := range strings.FieldsSeq(names) {
		w.startWith(w.relays[name].Relay, layout, cluster.Key{1})
	}
	w.run(2 * time.Second)
}

// reload has the named relays reload half a second apart, while the picture plays on all that run.
func (w *world) reload(layout *cluster.Layout, names string, keys ...cluster.Key) {
	w.t.Helper()
	for name := range strings.FieldsSeq(names) {
		w.must(w.relays[name].Mesh.Reload(w.now, layout, keys))
		w.relays[name].advance()
		w.expectPlaying("abcd", 500*time.Millisecond, 250*time.Millisecond)
	}
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) logged(text string) (names []string) {
	for name, r := range w.relays {
		if strings.Contains(r.log.String(), text) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// The newcomers' names come first, so a relay that has reloaded numbers all differently from one that has just started.
func TestRelaysRegionsAndTrunksComeAndGoWhileMediaFlows(t *testing.T) {
	w := newWorld(t, []int{2, 3, 2, 2}, "ab", "bc", "cd", "bd")
	const first, all = "b1 b2 c0 c1 d0 d1", "a0 a1 b0 b1 b2 c0 c1 d0 d1"
	w.restart(file(first, "bc", "cd"), first)
	w.relays["d0"].publish(1, 1)
	w.watchEverywhere()

	grown := file(all, "ab", "bc", "cd", "bd")
	w.reload(grown, "d1 b1 c0 b2 c1 d0", cluster.Key{1})
	for _, name := range []string{"a0", "a1", "b0"} {
		w.startWith(w.relays[name].Relay, grown, cluster.Key{1})
	}
	w.run(time.Second)
	w.watchEverywhere()
	w.expectPlaying("abcd", 3*time.Second, 250*time.Millisecond)
	if w.sender[[2]int{3, 1}] == nil {
		t.Error("the new trunk, which is the shortest way, is not used")
	}

	for _, name := range []string{"c0", "c1"} {
		w.relays[name].down = true
	}
	const rest = "a0 a1 b0 b1 b2 d0 d1"
	w.reload(file(rest, "ab", "bd"), rest, cluster.Key{1})
	w.expectPlaying("abd", 25*time.Second, 250*time.Millisecond)
	if got := w.relays["a0"].count; got != 7 {
		t.Errorf("the head count is %d", got)
	}
}

func TestMediaGoesRoundATrunkThatIsRemoved(t *testing.T) {
	w := newWorld(t, []int{2, 2, 2}, "ab", "bc", "ac")
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	w.run(3 * time.Second)
	for _, member := range w.layout.Relays() {
		w.must(w.relays[member.Name].Mesh.Reload(w.now, file("a0 a1 b0 b1 c0 c1", "ab", "bc"), []cluster.Key{{1}}))
	}
	w.expectPlaying("abc", time.Second, 300*time.Millisecond)
	clear(w.sender)
	w.expectPlaying("abc", time.Second, 250*time.Millisecond)
	if w.sender[[2]int{0, 2}] != nil {
		t.Error("the trunk is still used")
	}
}

// Any pair may be the one that the others do not know. The world fails the test on a copy.
func TestRelaysWhoseFilesDisagreeSaySoAndMakeNoCopies(t *testing.T) {
	const all = "a0 a1 a2 b0 b1 b2"
	for _, near := range []string{"a0", "a1", "a2"} {
		for _, far := range []string{"b0", "b1", "b2"} {
			w := newWorld(t, []int{3, 3}, "ab")
			known := strings.Fields(strings.NewReplacer(near, "", far, "").Replace(all))
			w.restart(&w.layout, "")
			for _, member := range w.layout.Relays() {
				if member.Name == known[0] || member.Name == known[2] {
					w.startWith(member, file(strings.Join(known, " "), "ab"), cluster.Key{1})
				} else {
					w.start(member)
				}
			}
			w.run(2 * time.Second)
			w.relays[known[1]].publish(1, 1)
			w.watchEverywhere()
			w.expectPlaying("ab", 3*time.Second, 250*time.Millisecond)
			if said := w.logged("cluster file has other relays"); !slices.Contains(said, known[0]) || !slices.Contains(said, known[1]) {
				t.Errorf("only %v said that the files disagree", said)
			}
		}
	}
}

func TestTheKeyRotatesAndNoLinkEnds(t *testing.T) {
	w := newWorld(t, []int{2, 2}, "ab")
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	old := cluster.Key{1}
	for n := range byte(6) { // some of them share a key id
		fresh := cluster.Key{2 + n}
		for _, keys := range [][]cluster.Key{{old, fresh}, {fresh, old}, {fresh}} {
			w.reload(&w.layout, "a0 b1 a1 b0", keys...)
		}
		old = fresh
	}
	if lost := w.logged("link lost"); len(lost) > 0 {
		t.Errorf("%v lost a link", lost)
	}
	w.relays["b0"].down = true
	w.start(w.relays["b0"].Relay)
	w.run(2 * time.Second)
	if m := w.relays["b0"].Mesh; m.Reachable(m.Relay(cluster.IDOf("b1"))) || len(w.logged(link.ErrForeignKey.Error())) == 0 {
		t.Error("a relay with the retired key was not turned away")
	}
}

func TestAnotherLinkVersionIsNamed(t *testing.T) {
	w := newWorld(t, []int{2})
	hello := link.Open(cluster.Key{1}, cluster.IDOf("a1"), cluster.IDOf("a0"), new(link.Half))
	hello[0] = hello[0]&31 | (wire.Version+1)<<5
	w.relays["a0"].Mesh.Receive(w.now, w.now, hello)
	if len(w.logged(`from=a1 cause="link packet has another protocol version: 5, and this relay speaks 4"`)) != 1 {
		t.Errorf("it logged %s", w.relays["a0"].log.String())
	}
	a0, a1 := w.relays["a0"].Mesh, cluster.IDOf("a1")
	if got := a0.OtherVersion(w.now, a1); got != 0 {
		t.Errorf("a linked relay is said to speak %d", got)
	}
	w.relays["a1"].down = true
	w.run(time.Second)
	if got := a0.OtherVersion(w.now, a1); got != wire.Version+1 {
		t.Errorf("a relay that is apart is said to speak %d", got)
	}
}
