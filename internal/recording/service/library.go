package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"trunkline/internal/config/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

// viewLife is how long a relay keeps the manifest of a recording that is being read.
const viewLife = 10 * time.Minute

var errUnreached = errors.New("no relay in reach has this recording, but others may")

// view is what a relay knows of a recording that it reads.
type view struct {
	turn     *semaphore.Weighted // guards the rest
	at       time.Time
	holders  []source // the best first, or none if it is in the bucket
	from     cluster.RelayID
	cursor   replica.Cursor
	digest   uint64
	name     string // of the bucket's manifest
	manifest recording.Manifest
	index    *recording.Index
}

// survey asks relays for their copies, of one recording or all of a meeting. It gives those of each, the best first.
func (s *Service) survey(ctx context.Context, reach *reach, relays []cluster.Relay, info recording.Info) (copies map[string][]source, silent int) {
	copies = map[string][]source{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, relay := range relays {
		all.Go(func() {
			asking, cancel := s.whileInReach(ctx, relay.ID)
			defer cancel()
			statuses, err := s.ask(asking, relay.ID, question{Info: info})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent++
			}
			for _, status := range statuses {
				if status.holds() {
					copies[status.Meta.ID] = append(copies[status.Meta.ID], source{relay, status})
				}
			}
		})
	}
	all.Wait()
	abroad := func(s source) bool { return reach.layout.Regions[s.Region].Name != s.Meta.Region }
	for _, holders := range copies {
		slices.SortFunc(holders, func(a, b source) int {
			return cmp.Or(last(a.Meta.State != recording.Ready, b.Meta.State != recording.Ready), last(!a.Meta.FromStart, !b.Meta.FromStart),
				last(!a.Saves, !b.Saves), last(a.Unfit, b.Unfit), last(a.Behind, b.Behind), last(abroad(a), abroad(b)),
				cmp.Compare(a.Meta.Since, b.Meta.Since), cmp.Compare(a.ID, b.ID))
		})
	}
	return copies, silent
}

func (s *Service) describe(holders []source) recording.Info {
	info := holders[0].Meta.Info
	if s.Moderation.Recording(info.Meeting).ID == info.ID {
		info.State = recording.Live
	} else if info.State != recording.Ready {
		info.State = recording.Finishing
	}
	for _, holder := range holders {
		info.Holders = append(info.Holders, holder.Name)
	}
	return info
}

// List implements recording.Library. It leaves out a recording whose copies are all out of reach.
func (s *Service) List(ctx context.Context, meeting string) ([]recording.Info, error) {
	if err := s.Moderation.Await(ctx, meeting); err != nil {
		return nil, err
	}
	s.look()
	reach, infos := s.reach.Load(), map[string]recording.Info{}
	copies, _ := s.survey(ctx, reach, reach.relays, recording.Info{Meeting: meeting}) // first, since copies go once the bucket has them
	for id, holders := range copies {
		infos[id] = s.describe(holders)
	}
	if err := s.listBucket(ctx, meeting, infos); err != nil {
		return nil, err
	}
	maps.DeleteFunc(infos, func(_ string, info recording.Info) bool { return s.gone(reach, info) })
	return slices.SortedFunc(maps.Values(infos), func(a, b recording.Info) int { return a.Started.Compare(b.Started) }), nil
}

func (s *Service) listBucket(ctx context.Context, meeting string, infos map[string]recording.Info) error {
	if s.Bucket == nil {
		return nil
	}
	folders, err := s.Bucket.Folders(ctx, meeting)
	for _, folder := range folders {
		if record, failure := s.Bucket.Record(ctx, folder); failure == nil {
			record.Holders = infos[folder.ID].Holders
			infos[folder.ID] = record.Info
		} else if !errors.Is(failure, recording.ErrNotFound) {
			return failure
		}
	}
	return err
}

// Purge removes a deleted recording from the bucket. Its holders see to their disks.
func (s *Service) Purge(ctx context.Context, meeting, id string) error {
	if s.Bucket == nil {
		return nil
	}
	return s.Bucket.Delete(ctx, recording.Info{Meeting: meeting, ID: id})
}

// Index implements recording.Library.
func (s *Service) Index(ctx context.Context, meeting, id string) (*recording.Index, error) {
	v, err := s.viewOf(ctx, meeting, id, steadily)
	return v.index, err
}

// Piece implements recording.Library.
func (s *Service) Piece(ctx context.Context, meeting, id, name string) (piece []byte, err error) {
	edit, err := recording.ParseName(name)
	if err != nil {
		return nil, err
	}
	for _, age := range []time.Duration{rarely, 0} {
		v, unseen := s.viewOf(ctx, meeting, id, age)
		if unseen != nil {
			return nil, unseen
		}
		if len(v.holders) == 0 {
			piece, err = s.Bucket.Piece(ctx, v.index.Info, edit.Window, edit.Hash)
		} else {
			piece, err = s.fetch(ctx, v.from, request{ID: id, Window: &edit.Window})
		}
		if err == nil {
			piece, err = edit.Apply(piece)
		}
		if err == nil {
			break
		}
	}
	return piece, err
}

// viewOf gives a copy of a view that is younger than an age. It waits out the moment in which a trunk changes hands.
func (s *Service) viewOf(ctx context.Context, meeting, id string, age time.Duration) (view, error) {
	for began := time.Now(); ; {
		v, err := s.tryView(ctx, meeting, id, age)
		unreached := errors.Is(err, errUnreached) || errors.Is(err, context.Canceled)
		if !unreached || time.Since(began) > patience || !sleep(ctx, briskly) {
			return v, err
		}
	}
}

func (s *Service) tryView(ctx context.Context, meeting, id string, age time.Duration) (view, error) {
	if err := s.Moderation.Await(ctx, meeting); err != nil {
		return view{}, err
	}
	started, valid := recording.ParseID(id)
	info, key := recording.Info{Meeting: meeting, ID: id, Started: started}, [2]string{meeting, id}
	s.look()
	if !valid || s.gone(s.reach.Load(), info) {
		return view{}, recording.ErrNotFound
	}
	s.mu.Lock()
	v := s.views[key]
	if v == nil {
		v = &view{turn: semaphore.NewWeighted(1)}
		s.views[key] = v
		time.AfterFunc(viewLife, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.views, key)
		})
	}
	s.mu.Unlock()
	if err := v.turn.Acquire(ctx, 1); err != nil {
		return view{}, err
	}
	defer v.turn.Release(1)
	if time.Since(v.at) >= age {
		if err := s.refresh(ctx, v, info); err != nil {
			return view{}, err
		}
		v.at = time.Now()
	}
	return *v, nil
}

func (s *Service) refresh(ctx context.Context, v *view, info recording.Info) error {
	reach, silent := s.reach.Load(), 0
	var copies map[string][]source
	if v.name == "" {
		copies, _ = s.survey(ctx, reach, slices.DeleteFunc(slices.Clone(reach.relays), func(r cluster.Relay) bool { return !v.knows(r.ID) }), info)
		if len(copies) == 0 {
			copies, silent = s.survey(ctx, reach, reach.relays, info)
		}
	}
	holders, err := copies[info.ID], recording.ErrNotFound
	if s.Bucket != nil && s.Moderation.Recording(info.Meeting).ID != info.ID {
		wait := shift
		if len(holders) > 0 {
			wait = patience
		}
		brief, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		err = s.refreshFromBucket(brief, v, info)
	}
	switch {
	case err != nil && len(holders) > 0:
		return s.refreshFrom(ctx, v, holders)
	case errors.Is(err, recording.ErrNotFound) && reach.missing()+silent > 0:
		return errUnreached
	}
	return err
}

// knows reports whether a relay had a copy, as far as the holders last said.
func (v *view) knows(id cluster.RelayID) bool {
	return slices.ContainsFunc(v.holders, func(holder source) bool {
		_, listed := holder.Meta.Taken[id]
		return listed || holder.ID == id
	})
}

func (s *Service) refreshFrom(ctx context.Context, v *view, holders []source) error {
	best := holders[0]
	if i := slices.IndexFunc(holders, func(h source) bool { return h.ID == v.from }); i >= 0 && holders[i].Meta.State == recording.Ready {
		best = holders[i] // another copy has other names for its pieces
	}
	if best.ID != v.from || best.Meta.Digest != v.digest {
		changes, err := s.fetchChanges(ctx, best.ID, best.Meta.ID, v.cursor)
		if err != nil {
			return err
		}
		v.manifest, v.cursor, v.digest, v.from = follow(v.manifest, v.cursor, changes), changes.Cursor, changes.Digest, best.ID
	}
	end := best.Meta.End.Time()
	if best.Running > 0 { // what is newer may yet be repaired
		end = recording.StartOf(recording.WindowOf(max(0, best.Clock-settle)))
	}
	v.holders = holders
	v.show(s.describe(holders), end)
	return nil
}

func (s *Service) refreshFromBucket(ctx context.Context, v *view, info recording.Info) error {
	record, err := s.Bucket.Record(ctx, info)
	if err != nil {
		return err
	}
	if record.Manifest != v.name {
		manifest, err := s.Bucket.Manifest(ctx, record)
		if err != nil {
			return err
		}
		v.manifest, v.name, v.holders = manifest, record.Manifest, nil
	}
	v.show(record.Info, record.End)
	return nil
}

func (v *view) show(info recording.Info, end time.Duration) {
	v.index = v.manifest.Index(end)
	info.Duration, info.Bytes = v.index.Duration, v.index.Bytes
	v.index.Info = info
}
