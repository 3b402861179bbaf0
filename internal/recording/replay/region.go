package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/recording"
	"trunkline/internal/recording/transfer"
)

const (
	// A relay keeps a piece in memory for those who are a moment behind.
	pieceLife, pieceBudget = 20 * time.Second, 64 << 20
	// listLife is how old a list or an index may be.
	listLife = 2 * time.Second
	// A neighbour that answers no ping within pingTimeout has stopped, or is of an older release. Either verdict holds for pingLife.
	pingTimeout, pingLife = time.Second, 2 * time.Second
	diskTimeout           = time.Second
	sweepEvery            = time.Minute
)

// RegionConfig is what a Region needs of its relay.
type RegionConfig struct {
	Self cluster.RelayID
	// Members gives the relays of its region that are in reach, itself too.
	Members func() []cluster.Relay
	Send    func(to cluster.RelayID, datagram []byte)
	Library recording.Library
	Folder  string
}

// Region is a recording.Library that shares a cache with the other relays of its region.
//
// A rendezvous hash gives each piece one owner among them. Only the owner asks the Library, and it keeps the piece on its
// disk. So a piece enters the region once while its owner lives. If that fails, the next in the hash's order takes over.
type Region struct {
	config   RegionConfig
	exchange *transfer.Exchange
	life     context.Context
	end      context.CancelFunc

	disk     diskCache
	diskTurn *semaphore.Weighted
	lists    memo[recording.Catalogue]
	indexes  memo[*recording.Index]
	// pieces are for its own viewers, and owned is what it has from the Library.
	pieces, owned memo[[]byte]
	pings         memo[bool]
}

// NewRegion returns a cache that runs until Close.
func NewRegion(config RegionConfig) *Region {
	size := func(piece []byte) int { return len(piece) }
	r := &Region{
		config: config, diskTurn: semaphore.NewWeighted(1), disk: diskCache{folder: config.Folder, budget: diskBudget, files: map[title]*cacheFile{}},
		lists: memo[recording.Catalogue]{life: listLife}, indexes: memo[*recording.Index]{life: listLife}, pings: memo[bool]{life: pingLife},
		pieces: memo[[]byte]{life: pieceLife, size: size, budget: pieceBudget}, owned: memo[[]byte]{life: pieceLife, size: size, budget: pieceBudget},
	}
	r.life, r.end = context.WithCancel(context.Background())
	r.exchange = transfer.New(config.Send, r.answer)
	go r.sweep()
	return r
}

// Close ends all fetches, and empties the cache.
func (r *Region) Close() { r.end() }

// HandleDatagram takes what a neighbour's Region has sent. It does not block.
func (r *Region) HandleDatagram(from cluster.RelayID, datagram []byte) {
	r.exchange.Handle(from, datagram)
}

func (r *Region) sweep() {
	for tick := time.Tick(sweepEvery); r.life.Err() == nil; {
		select {
		case <-tick:
		case <-r.life.Done():
		}
		r.disk.sweep(func(of title) bool {
			if r.life.Err() != nil {
				return true
			}
			_, err := r.Index(r.life, of.meeting, of.id)
			return errors.Is(err, recording.ErrNotFound)
		})
	}
}

// List is the Library's.
func (r *Region) List(ctx context.Context, meeting string) (recording.Catalogue, error) {
	return r.lists.get(ctx, r.life, meeting, func(ctx context.Context) (recording.Catalogue, error) { return r.config.Library.List(ctx, meeting) })
}

// Index is the Library's.
func (r *Region) Index(ctx context.Context, meeting, id string) (*recording.Index, error) {
	return r.indexes.get(ctx, r.life, keyOf(meeting, id), func(ctx context.Context) (*recording.Index, error) {
		return r.config.Library.Index(ctx, meeting, id)
	})
}

// indexWith fetches it anew if it has other cuts.
func (r *Region) indexWith(ctx context.Context, meeting, id string, cuts recording.Windows) (*recording.Index, error) {
	index, err := r.Index(ctx, meeting, id)
	if err != nil || slices.Equal(index.Cuts, cuts) {
		return index, err
	}
	r.indexes.forget(keyOf(meeting, id))
	return r.Index(ctx, meeting, id)
}

func keyOf(parts ...string) string {
	var key pack.Writer
	for _, part := range parts {
		key = key.Text(part)
	}
	return string(key)
}

// Piece gets one from its owner.
func (r *Region) Piece(ctx context.Context, meeting, id, name string) ([]byte, error) {
	key := keyOf(meeting, id, name)
	piece, err := r.pieces.get(ctx, r.life, key, func(ctx context.Context) ([]byte, error) {
		byHash := func(a, b cluster.Relay) int {
			return cmp.Compare(xxh3.HashString(a.Name+key), xxh3.HashString(b.Name+key))
		}
		for _, owner := range slices.SortedFunc(slices.Values(r.config.Members()), byHash) {
			if owner.ID == r.config.Self {
				break
			}
			if piece, answered, err := r.ask(ctx, owner, key); answered && err == nil {
				return piece, nil
			} else if answered { // it may not reach the copy that has the name
				break
			}
		}
		return r.answer(ctx, r.config.Self, []byte(key))
	})
	if errors.Is(err, recording.ErrChanged) {
		r.indexes.forget(keyOf(meeting, id))
	}
	return piece, err
}

// ask waits for as long as the owner answers pings.
func (r *Region) ask(ctx context.Context, owner cluster.Relay, key string) (piece []byte, answered bool, err error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		defer giveUp()
		for asking.Err() == nil && r.answersPings(asking, owner) {
			select {
			case <-asking.Done():
			case <-time.After(pingTimeout / 10):
			}
		}
	}()
	piece, err = r.exchange.Get(asking, owner.ID, []byte(key))
	return piece, err == nil || asking.Err() == nil || ctx.Err() != nil, err
}

func (r *Region) answersPings(ctx context.Context, owner cluster.Relay) bool {
	if !slices.Contains(r.config.Members(), owner) {
		return false
	}
	answers, _ := r.pings.get(ctx, r.life, owner.Name, func(ctx context.Context) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		_, err := r.exchange.Get(ctx, owner.ID, []byte(ping))
		return err == nil, nil
	})
	return answers
}

// onDisk gives nil in place of a result that is late, so that a disk which hangs is only a cache that misses.
func (r *Region) onDisk(ctx context.Context, work func() []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	if r.diskTurn.Acquire(ctx, 1) != nil {
		return nil
	}
	done := make(chan []byte, 1)
	go func() {
		defer r.diskTurn.Release(1)
		done <- work()
	}()
	select {
	case result := <-done:
		return result
	case <-ctx.Done():
		return nil
	}
}

// ping is no key.
const ping = "\x00"

func (r *Region) answer(ctx context.Context, _ cluster.RelayID, question []byte) ([]byte, error) {
	if string(question) == ping {
		return []byte(ping), nil
	}
	fields := pack.NewReader(question)
	of, name := title{fields.Text(), fields.Text()}, fields.Text()
	if !fields.OK() {
		return nil, recording.ErrNotFound
	}
	return r.owned.get(ctx, r.life, string(question), func(ctx context.Context) ([]byte, error) {
		kept := r.onDisk(ctx, func() []byte { return r.disk.get(of, name) })
		if _, err := recording.Parse(kept); err == nil {
			return kept, nil
		}
		piece, err := r.config.Library.Piece(ctx, of.meeting, of.id, name)
		if err == nil {
			r.onDisk(ctx, func() []byte {
				r.disk.put(of, name, piece)
				return nil
			})
		}
		return piece, err
	})
}
