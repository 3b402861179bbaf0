package session

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
)

func (r *virtualRig) staying() []*virtualRelay {
	return slices.DeleteFunc(slices.Clone(r.relays), func(relay *virtualRelay) bool { return relay.removed })
}

func (r *virtualRig) amend(change func(*cluster.Layout)) {
	r.layout = r.layout.Only(func(cluster.Relay) bool { return true })
	change(r.layout)
	for _, relay := range r.staying() {
		relay.store.Reload(r.layout, []cluster.Key{{1}})
	}
}

// leave has some relays hand their records off, and go.
func (r *virtualRig) leave(leavers ...*virtualRelay) {
	departed := map[cluster.RelayID]uint32{}
	maps.Copy(departed, r.layout.Departed)
	r.amend(func(layout *cluster.Layout) {
		for _, region := range layout.Regions {
			for i, relay := range region.Relays {
				if slices.Contains(leavers, r.relays[relay.ID-1]) {
					region.Relays[i].Stage = cluster.Leaving
				}
			}
		}
	})
	for _, relay := range leavers {
		relay.store.Drain()
	}
	for range 80 {
		r.run(50 * time.Millisecond)
		for _, relay := range leavers {
			departed[relay.ID] = relay.store.HandOff()
		}
	}
	r.remove(leavers...)
	r.amend(func(layout *cluster.Layout) { layout.Departed = departed })
}

func TestSessionsThatAreAwayOutlastWavesOfLeavesAndABadDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		r, random := startVirtual(t, 9, 3), rand.New(rand.NewPCG(seed, 0))
		var tokens []string
		var backups [][][]byte
		for _, home := range r.relays[:9] {
			s := home.store.Create(meeting, Events{})
			must(t, r.write(s, 1))
			backups = append(backups, home.disk)
			lagging := r.relays[random.IntN(9)]
			lagging.cut = lagging != home
			must(t, r.write(s, 2))
			tokens, lagging.cut = append(tokens, r.drop(s)), false
		}
		left := r.left()
		for range 2 {
			running := r.staying()
			running = running[:len(running)-3]
			random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
			r.leave(running[:min(len(running), 1+random.IntN(6))]...)
		}
		victim := r.staying()[0]
		victim.disk = [][][]byte{victim.disk, nil, backups[(victim.ID-1)%9]}[seed%3]
		if victim.ID <= 9 {
			r.start(victim)
		}
		r.run(3 * time.Second)
		for i, token := range tokens {
			s, version, err := r.resume(r.relays[9+i%3], token, Events{})
			if err != nil || version != 2 {
				t.Fatalf("seed %d: session %d resumes with view %d: %v", seed, i, version, err)
			}
			must(t, r.write(s, 3))
			if _, version, err := r.resume(r.relays[9+(i+1)%3], token, Events{}); err == nil && version != 3 {
				t.Fatalf("seed %d: the earlier token of session %d gets view %d", seed, i, version)
			}
		}
		if _, _, err := r.resume(r.relays[9], left, Events{}); !errors.Is(err, ErrEnded) {
			t.Fatalf("seed %d: a session that has left resumes: %v", seed, err)
		}
	}
}

// The log is that of the only relay that is left. The session's cell was the three before it.
func TestALogWithLastCopiesOpens(t *testing.T) {
	commit, err := os.ReadFile("testdata/last-copies.commit")
	must(t, err)
	token, err := os.ReadFile("testdata/last-copies.token")
	must(t, err)
	r := startVirtual(t, 3, 1)
	r.remove(r.relays[:3]...)
	r.amend(func(layout *cluster.Layout) {
		layout.Departed = map[cluster.RelayID]uint32{1: 0x144cae15, 2: 0x53c8f707, 3: 0x9dbe6001}
	})
	r.relays[3].disk = [][]byte{commit}
	r.start(r.relays[3])
	r.run(time.Second)
	if _, version, err := r.resume(r.relays[3], strings.TrimSpace(string(token)), Events{}); err != nil || version != 5 {
		t.Errorf("view %d: %v", version, err)
	}
}
