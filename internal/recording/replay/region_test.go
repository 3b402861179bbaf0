package replay

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
)

const pieceCount = 30

// farLibrary is slower than a ping may be.
type farLibrary struct {
	recording.Library
	crossings atomic.Int32
	deleted   atomic.Bool
}

func pieceNamed(name string) []byte {
	return recording.Encode([]recording.Sample{{Data: bytes.Repeat([]byte(name), 3000)}})
}

func (l *farLibrary) Piece(_ context.Context, _, _, name string) ([]byte, error) {
	l.crossings.Add(1)
	time.Sleep(5 * pingTimeout)
	return pieceNamed(name), nil
}

func (l *farLibrary) Index(context.Context, string, string) (*recording.Index, error) {
	if l.deleted.Load() {
		return nil, recording.ErrNotFound
	}
	return new(recording.Index), nil
}

type region struct {
	farLibrary
	relays [3]*Region
	// lastIsDeaf is as if it hung, or were of an older release.
	lastIsDeaf atomic.Bool
}

func inRegion(t *testing.T, test func(*testing.T, *region)) {
	folder := t.TempDir()
	if FreeBytes(folder) < 2*DiskReserve {
		t.Skip("the disk is too full for a cache")
	}
	synctest.Test(t, func(t *testing.T) {
		r, members := new(region), []cluster.Relay{{ID: 0, Name: "a"}, {ID: 1, Name: "b"}, {ID: 2, Name: "c"}}
		for i, self := range members {
			r.relays[i] = NewRegion(RegionConfig{
				Self: self.ID, Library: r, Folder: folder, Members: func() []cluster.Relay { return members },
				Send: func(to cluster.RelayID, datagram []byte) {
					if to != 2 || !r.lastIsDeaf.Load() {
						go r.relays[to].HandleDatagram(self.ID, slices.Clone(datagram))
					}
				},
			})
		}
		test(t, r)
		for _, relay := range r.relays {
			relay.Close()
		}
		time.Sleep(fetchTimeout)
	})
	if left, _ := os.ReadDir(folder); len(left) > 0 {
		t.Errorf("the cache has left %v", left)
	}
}

// watch has two viewers on each of the first relays fetch every piece.
func (r *region) watch(t *testing.T, relays int, wantCrossings int32) {
	t.Helper()
	var viewers sync.WaitGroup
	for i := range 2 * relays * pieceCount {
		viewers.Go(func() {
			name := fmt.Sprint(i / (2 * relays))
			if piece, err := r.relays[i%relays].Piece(t.Context(), "m", "id", name); !bytes.Equal(piece, pieceNamed(name)) {
				t.Errorf("piece %s is wrong: %v", name, err)
			}
		})
	}
	viewers.Wait()
	if got := r.crossings.Swap(0); got != wantCrossings {
		t.Errorf("%d pieces crossed, want %d", got, wantCrossings)
	}
}

func TestAPieceEntersARegionOnceUntilItsRecordingIsDeleted(t *testing.T) {
	inRegion(t, func(t *testing.T, r *region) {
		r.watch(t, 2, pieceCount)
		time.Sleep(8 * time.Hour)
		r.watch(t, 3, 0)
		r.deleted.Store(true)
		time.Sleep(2 * sweepEvery)
		r.watch(t, 3, pieceCount)
	})
}

func TestTheOthersAgreeOnAnOwnerWhenOneIsSilent(t *testing.T) {
	inRegion(t, func(t *testing.T, r *region) {
		r.lastIsDeaf.Store(true)
		r.watch(t, 2, pieceCount)
	})
}

func TestPiecesComeThoughADiskHangs(t *testing.T) {
	inRegion(t, func(t *testing.T, r *region) {
		hung := make(chan []byte)
		defer close(hung)
		r.relays[0].onDisk(t.Context(), func() []byte { return <-hung })
		r.watch(t, 3, pieceCount)
	})
}

func TestTheDiskDropsTheRecordingThatWasWatchedLongestAgo(t *testing.T) {
	inRegion(t, func(t *testing.T, r *region) {
		disk := &r.relays[0].disk
		disk.budget = 2
		for _, id := range []string{"a", "b", "a", "c"} {
			time.Sleep(time.Second)
			if disk.get(title{id: id}, "0") == nil {
				disk.put(title{id: id}, "0", []byte(id))
			}
		}
		if kept := slices.Concat(disk.get(title{id: "a"}, "0"), disk.get(title{id: "b"}, "0"), disk.get(title{id: "c"}, "0")); string(kept) != "ac" {
			t.Errorf("it has kept %q", kept)
		}
	})
}
