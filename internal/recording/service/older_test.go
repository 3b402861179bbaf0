package service

import (
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/store/moderation"
)

func TestARelayWithANewDiskWatchesOverWhatAnOlderHolderAsksAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := []cluster.Relay{{ID: 1, Stage: cluster.Active}, {ID: 2, Stage: cluster.Active}, {ID: 3, Stage: cluster.Active}}
		all := &reach{layout: &cluster.Layout{Regions: []cluster.Region{{Relays: relays}}}, relays: relays}
		s := &Service{Config: Config{Self: 1, NewDisk: true}, outlets: map[cluster.RelayID]outlets{}, metAt: map[cluster.RelayID]time.Time{}}
		s.reach.Store(all)
		s.noteOutlets(3, outlets{Bucket: noBucket})
		if s.awaitsOlderHolders() {
			t.Error("it waits for a relay of its own release")
		}
		s.noteOutlets(2, outlets{})
		time.Sleep(rarely)
		if !s.awaitsOlderHolders() || !s.mayHaveHeld(2, question{Holds: true}) {
			t.Error("it does not wait for the older relay's next question")
		}
		j := &job{Service: s, peers: map[cluster.RelayID]*peer{}}
		j.watch(2)
		for _, step := range []struct {
			holder cluster.RelayID
			covers time.Duration
			thin   bool
		}{{2, time.Minute, true}, {3, time.Second, true}, {3, time.Minute, false}} {
			time.Sleep(rarely)
			p := j.peer(step.holder)
			p.answeredAt, p.Meta.Since, p.Meta.Covers = time.Now(), 1, recording.Before(step.covers)
			j.endWatch(all)
			if j.thin(all) != step.thin || s.awaitsOlderHolders() {
				t.Errorf("after %+v it is thin: %v", step, j.thin(all))
			}
		}
	})
}

func TestADiskIsNewThroughRestartsUntilItsWatchIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, dir := &job{watches: true}, t.TempDir()
		s := &Service{Config: Config{Dir: dir, NewDisk: isStillNew(dir, true)}, stopping: t.Context(), jobs: map[string]*job{"": j}}
		s.reach.Store(new(reach))
		go s.unmarkNewDisk()
		for _, want := range []bool{true, false} {
			time.Sleep(time.Hour)
			if isStillNew(dir, false) != want {
				t.Errorf("it is new: %v", !want)
			}
			j.mu.Lock()
			j.watches = false
			j.mu.Unlock()
		}
	})
}

func TestNobodyWaitsForACopyThatStaysOnlyForAnEarlierRelease(t *testing.T) {
	relays := []cluster.Relay{{ID: 1, Stage: cluster.Active}, {ID: 2, Stage: cluster.Active}}
	all := &reach{layout: &cluster.Layout{Regions: []cluster.Region{{Relays: relays}}}, relays: relays}
	store, err := moderation.Open(moderation.Config{Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: relays[:1]}}}, Self: 1, Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for theirs, want := range map[outlets]bool{{Bucket: noBucket}: false, {Bucket: noBucket, Erases: true}: true} {
		j := &job{Service: &Service{Config: Config{Self: 1, Moderation: store}, outlets: map[cluster.RelayID]outlets{2: theirs}}, watches: true}
		j.hidden = !j.keptElsewhere(all)
		if j.thin(all) != want {
			t.Errorf("beside %+v it waits: %v", theirs, !want)
		}
	}
}
