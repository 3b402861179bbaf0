package session

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/disklog"
	"trunkline/internal/sys/schedule"
	"trunkline/protocol"
)

const meeting = "all-hands"

// rig is a cluster of stores on real disks, whose datagrams go straight to each other.
type rig struct {
	t      testing.TB
	layout cluster.Layout
	dir    string
	stores sync.Map // by cluster.RelayID
}

func newRig(t testing.TB, regions, relaysEach int) *rig {
	r := &rig{t: t, dir: t.TempDir()}
	for i := range regions {
		var region cluster.Region
		for j := range relaysEach {
			name := fmt.Sprint("relay-", i*relaysEach+j)
			region.Relays = append(region.Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: i})
		}
		r.layout.Regions = append(r.layout.Regions, region)
	}
	return r
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) logPath(relay int) string {
	return filepath.Join(r.dir, fmt.Sprint(relay), logName)
}

func (r *rig) open(relay int) *Store {
	self := r.layout.Relays()[relay].ID
	loop, err := schedule.Start()
	must(r.t, err)
	r.t.Cleanup(loop.Stop)
	store, err := Open(Config{
		Layout: &r.layout, Self: self, Keys: []cluster.Key{{1}},
		Dir: filepath.Dir(r.logPath(relay)), Logger: slog.New(slog.DiscardHandler),
		Send: func(to cluster.RelayID, payload []byte) {
			if store, ok := r.stores.Load(to); ok {
				store.(*Store).HandleDatagram(self, payload)
			}
		},
	}, loop)
	must(r.t, err)
	r.stores.Store(self, store)
	r.t.Cleanup(func() { must(r.t, store.Close()) })
	return store
}

func (r *rig) openAll() (stores []*Store) {
	for relay := range r.layout.Relays() {
		stores = append(stores, r.open(relay))
	}
	for _, store := range stores {
		<-store.Ready()
	}
	return stores
}

func stateWith(version uint64, tiles int) State {
	state := State{
		Meeting:      meeting,
		View:         protocol.View{Version: version, Stage: &protocol.Tile{Layer: protocol.High}},
		Publications: []protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 77, Incarnation: 2}},
	}
	for i := range tiles {
		state.View.Tiles = append(state.View.Tiles, protocol.Tile{Source: protocol.SourceID(1<<31 + i), Layer: protocol.Medium})
	}
	return state
}

func await(start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	return <-result
}

func write(s *Session, state State) error {
	return await(func(done func(error)) { s.Write(state, done) })
}

func resume(store *Store, token string, events Events) (s *Session, state State, err error) {
	err = await(func(done func(error)) {
		var bad error
		if s, bad = store.Resume(token, meeting, events, func(got State, err error) { state = got; done(err) }); bad != nil {
			done(bad)
		}
	})
	return s, state, err
}

func TestWritesBeforeADetachAreSavedInOrder(t *testing.T) {
	r := newRig(t, 1, 3)
	stores := r.openAll()
	s := stores[0].Create(meeting, Events{})
	must(t, write(s, stateWith(1, 1)))

	written := make(chan error, 3)
	note := func(err error) { written <- err }
	s.Write(stateWith(2, 2), note)
	s.Write(stateWith(3, 3), note)
	s.Write(stateWith(4, 4), note)
	s.Detach()
	for range cap(written) {
		must(t, <-written)
	}
	_, got, err := resume(stores[1], s.Token(), Events{})
	if must(t, err); !reflect.DeepEqual(got, stateWith(4, 4)) {
		t.Errorf("resumed with view %d, not the last one that was acknowledged", got.View.Version)
	}
}

func TestASessionMovesSurvivesARestartAndEnds(t *testing.T) {
	r := newRig(t, 1, 3)
	stores := r.openAll()
	fenced, want := make(chan error, 1), stateWith(7, 400)
	first := stores[0].Create(meeting, Events{Fenced: func(err error) { fenced <- err }})
	must(t, write(first, want))
	if err := write(first, stateWith(6, 0)); Reason(err) != protocol.Superseded {
		t.Errorf("an older view got %v", err)
	}

	var found State
	second, got, err := resume(stores[1], first.Token(), Events{Found: func(state State) { found = state }})
	must(t, err)
	if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(found, want) {
		t.Errorf("found %v and resumed %v", found, got)
	}
	if second.ID() != first.ID() || second.Incarnation() != 2 || Reason(<-fenced) != protocol.Superseded {
		t.Error("the second session did not take the first one's place")
	}
	first.Detach()

	for _, store := range stores {
		must(t, store.Close())
	}
	must(t, os.Remove(r.logPath(1)))
	stores = r.openAll()
	third, got, err := resume(stores[1], second.Token(), Events{})
	if must(t, err); !reflect.DeepEqual(got, want) {
		t.Errorf("after a restart: %v", got)
	}

	must(t, await(third.End))
	if _, _, err := resume(stores[2], third.Token(), Events{}); Reason(err) != protocol.Ended {
		t.Errorf("after the end: %v", err)
	}
}

func TestALoneRelayTrustsOnlyItsOwnSoundLog(t *testing.T) {
	for name, c := range map[string]struct {
		tamper func(t *testing.T, path string, backup []byte)
		want   error
	}{
		"kept": {func(*testing.T, string, []byte) {}, nil},
		"restored": {func(t *testing.T, path string, backup []byte) {
			must(t, os.WriteFile(path+".copy", backup, 0o600))
			must(t, os.Rename(path+".copy", path))
		}, ErrEnded},
		"corrupt": {func(t *testing.T, path string, backup []byte) {
			log, err := os.ReadFile(path)
			must(t, err)
			log[len(backup)+10]++
			must(t, os.WriteFile(path, log, 0o600))
		}, ErrEnded},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 1)
			store := r.open(0)
			s := store.Create(meeting, Events{})
			must(t, write(s, stateWith(1, 1)))
			backup, err := os.ReadFile(r.logPath(0))
			must(t, err)
			must(t, write(s, stateWith(2, 1)))
			must(t, store.Close())
			c.tamper(t, r.logPath(0), backup)
			if _, got, err := resume(r.open(0), s.Token(), Events{}); !errors.Is(err, c.want) || err == nil && got.View.Version != 2 {
				t.Errorf("got version %d and error %v", got.View.Version, err)
			}
		})
	}
}

// adopt turns a copy of a log into one that was written in its place, with the same frames.
func adopt(t *testing.T, path string) {
	log, contents, err := disklog.Open(path)
	must(t, err)
	for i, frame := range contents.Frames {
		must(t, log.Save(frame, i == 0))
	}
	must(t, log.Close())
}

// The files in testdata were written by the first release of format 1, and must never change.
func TestFormat1IsStillRead(t *testing.T) {
	r := newRig(t, 1, 3)
	golden, err := os.ReadFile("testdata/format1.log")
	must(t, err)
	for relay := range 2 {
		must(t, os.MkdirAll(filepath.Dir(r.logPath(relay)), 0o700))
		must(t, os.WriteFile(r.logPath(relay), golden, 0o600))
		adopt(t, r.logPath(relay))
	}
	tokens, err := os.ReadFile("testdata/format1.tokens")
	must(t, err)
	var live, ended string
	_, err = fmt.Sscan(string(tokens), &live, &ended)
	must(t, err)

	stores := r.openAll()
	if s, got, err := resume(stores[2], live, Events{}); err != nil || s.Incarnation() != 3 || !reflect.DeepEqual(got, stateWith(2, 8)) {
		t.Errorf("the live session: %v, %v", got, err)
	}
	if _, _, err := resume(stores[2], ended, Events{}); !errors.Is(err, ErrEnded) {
		t.Errorf("the ended session: %v", err)
	}
}
