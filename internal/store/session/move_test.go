package session

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// keep has the running stores reload a layout of only the relays from first up to end.
func (r *rig) keep(stores []*Store, first, end int) {
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: slices.Clone(r.layout.Regions[0].Relays[first:end])}}}
	for _, store := range stores[first:end] {
		store.Reload(layout, []cluster.Key{{1}})
	}
}

func TestASessionOutlivesItsWholeCellWhileItIsWritten(t *testing.T) {
	r := newRig(t, 1, 6)
	stores := r.openAll()
	r.keep(stores, 0, 3)
	for len(stores[2].cell.Load().Members()) != 3 {
		must(t, write(stores[2].Create(meeting, Events{}), stateWith(1, 0)))
	}
	moved := make(chan struct{}, 1)
	s := stores[2].Create(meeting, Events{Moved: func() { moved <- struct{}{} }})
	version := uint64(1)
	must(t, write(s, stateWith(version, 1)))

	r.keep(stores, 2, 6)
	for len(moved) == 0 {
		version++
		must(t, write(s, stateWith(version, 1)))
	}
	for _, store := range stores[:3] {
		must(t, store.Close())
	}
	resumed, got, err := resume(stores[5], s.Token(), Events{})
	if want := stateWith(version, 1); err != nil || !reflect.DeepEqual(got.View, want.View) || resumed.ID() != s.ID() {
		t.Errorf("resumed view %d of %d: %v", got.View.Version, version, err)
	}
}

func TestAClientThatMissedItsNewTokenResumesAndFences(t *testing.T) {
	for _, ends := range []bool{false, true} {
		r := newRig(t, 1, 4)
		stores := r.openAll()
		moved, fenced := make(chan struct{}, 1), make(chan error, 1)
		s := stores[0].Create(meeting, Events{Moved: func() { moved <- struct{}{} }, Fenced: func(err error) { fenced <- err }})
		must(t, write(s, stateWith(3, 1)))
		old := s.Token()
		r.keep(stores, 0, 3)
		<-moved
		if ends {
			must(t, await(s.End))
			if _, _, err := resume(stores[1], old, Events{}); !errors.Is(err, ErrEnded) {
				t.Errorf("a session that had ended resumed with %v", err)
			}
		} else if _, got, err := resume(stores[1], old, Events{}); err != nil || got.View.Version != 3 || !errors.Is(<-fenced, ErrSuperseded) {
			t.Errorf("resumed view %d: %v", got.View.Version, err)
		}
	}
}

func TestASessionMovesAgainWhileItsFormerRecordIsHeld(t *testing.T) {
	r := newRig(t, 1, 5)
	stores := r.openAll()
	moved, fenced := make(chan struct{}, 1), make(chan error, 1)
	s := stores[0].Create(meeting, Events{Moved: func() { moved <- struct{}{} }, Fenced: func(err error) { fenced <- err }})
	must(t, write(s, stateWith(3, 1)))
	first := s.Token()
	for _, relays := range []int{4, 3} {
		r.keep(stores, 0, relays)
		<-moved
	}
	if _, got, err := resume(stores[1], first, Events{}); err != nil || got.View.Version != 3 {
		t.Fatalf("resumed view %d: %v", got.View.Version, err)
	}
	select {
	case err := <-fenced:
		if !errors.Is(err, ErrSuperseded) {
			t.Errorf("fenced with %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("the first token fences nothing, so the second move waited until its record was let go")
	}
}
