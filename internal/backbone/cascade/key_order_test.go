package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// In step 2 of a key's rotation both relays accept both keys, but sign with different ones. With `key_env` that step
// is a rolling restart, so links are made anew meanwhile. Their opens cross on the trunk.
func TestATrunkComesUpWhileItsEndsSignWithDifferentKeys(t *testing.T) {
	old, fresh := cluster.Key{1}, cluster.Key{2}
	for name, restarted := range map[string][]cluster.Key{"the same order": {old, fresh}, "another order": {fresh, old}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, []int{1, 1}, "ab")
			w.shape("ab", 0, 0)
			stays := w.relays["a0"]
			w.must(stays.Mesh.Reload(w.now, &w.layout, []cluster.Key{old, fresh}))
			w.relays["b0"].down = true
			w.run(time.Second)
			w.startWith(w.relays["b0"].Relay, &w.layout, restarted...)
			began, far := w.now, stays.Mesh.Relay(cluster.IDOf("b0"))
			for !stays.Mesh.Reachable(far) && w.now.Sub(began) < time.Minute {
				w.run(10 * time.Millisecond)
			}
			if took := w.now.Sub(began); took > 1500*time.Millisecond {
				t.Errorf("the regions were apart for %v after the restart; in reach now: %t", took, stays.Mesh.Reachable(far))
			}
		})
	}
}

// Whichever has the lesser id, and whichever key it signs with.
func TestRelaysLinkWhileTheyShareAKeyThatOneSignsWith(t *testing.T) {
	old, fresh := cluster.Key{1}, cluster.Key{2}
	for _, keys := range [][2][]cluster.Key{
		{{old, fresh}, {fresh, old}}, {{fresh, old}, {old, fresh}}, {{old}, {fresh, old}}, {{fresh, old}, {old}},
	} {
		w := newWorld(t, []int{1, 1}, "ab")
		w.shape("ab", 0, 0)
		w.restart(&w.layout, "")
		for i, member := range w.layout.Relays() {
			w.startWith(member, &w.layout, keys[i]...)
		}
		w.run(time.Second)
		if m := w.relays["a0"].Mesh; !m.Reachable(m.Relay(cluster.IDOf("b0"))) {
			t.Errorf("no link between relays of %d keys from key %d on, and of %d from key %d on", len(keys[0]), keys[0][0][0], len(keys[1]), keys[1][0][0])
		}
	}
}
