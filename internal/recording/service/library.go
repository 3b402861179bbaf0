package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/sys/mono"
)

// viewLife is how long a relay keeps the manifest of a recording that is being read.
const viewLife = 10 * time.Minute

var errUnreached = errors.New("no relay in reach has this recording, but others may")

// view is what a relay knows of a recording that it reads.
type view struct {
	turn     *semaphore.Weighted // guards the rest
	rotten   *sync.Map           // has the hashes of the bucket's pieces that were damaged when read
	at       time.Time
	version  uint64   // of the meeting's last start or stop, then
	holders  []source // the one that is read first, or none if the bucket is
	cuts     recording.Windows
	cursor   replica.Cursor
	digest   uint64
	name     string // of the bucket's manifest, if all of its pieces were there
	manifest recording.Manifest
	index    *recording.Index
	// uncut is nil unless there are cuts. stored is its own copy of the manifest, and slides has some of its pieces' pictures, by name.
	uncut  *recording.Index
	stored recording.Manifest
	slides *sync.Map
}

// Index implements recording.Library.
func (s *Service) Index(ctx context.Context, meeting, id string) (*recording.Index, error) {
	v, err := s.viewOf(ctx, meeting, id, steadily)
	return v.index, err
}

// Piece implements recording.Library. Each copy has names of its own, and the caller's may be any one's.
func (s *Service) Piece(ctx context.Context, meeting, id, name string) ([]byte, error) {
	edit, err := recording.ParseName(name)
	if err != nil {
		return nil, err
	}
	var v view
	var unread error
	for _, age := range []time.Duration{rarely, 0} {
		v, err = s.viewOf(ctx, meeting, id, age)
		if err != nil {
			return nil, err
		}
		var piece []byte
		piece, unread = s.read(ctx, &v, edit)
		if unread == nil && edit.Bridged() {
			piece, unread = s.bridged(ctx, &v, edit, piece)
		}
		if unread == nil && edit.Betrays(s.Moderation.Cuts(meeting, id), piece) {
			return nil, recording.ErrChanged
		} else if unread == nil || errors.Is(unread, recording.ErrNotFound) {
			return piece, unread
		}
	}
	if slices.ContainsFunc(v.index.Pieces, func(p recording.Piece) bool { return p.Name == name }) {
		return nil, fmt.Errorf("the piece at %v cannot be read: %w", recording.StartOf(edit.Window), unread)
	}
	return nil, recording.ErrChanged
}

func (s *Service) read(ctx context.Context, v *view, edit recording.Edit) (piece []byte, err error) {
	if v.index.InBucket {
		piece, err = s.Bucket.Piece(ctx, v.index.Info, edit.Window, edit.Hash)
		if err != nil {
			return nil, err
		}
		piece, err = edit.Apply(piece)
		if errors.Is(err, recording.ErrDamaged) {
			v.rotten.Store(edit.Hash, true)
		}
		return piece, err
	}
	err = recording.ErrChanged
	for i := 0; err != nil && i < len(v.holders); i++ {
		piece, err = s.fetch(ctx, v.holders[i].ID, request{ID: v.index.ID, Window: &edit.Window, Hash: edit.Hash})
		if err == nil {
			piece, err = edit.Apply(piece)
		}
	}
	return piece, err
}

// viewOf gives a copy of a view that is younger than an age. It waits out the moment in which a trunk changes hands.
func (s *Service) viewOf(ctx context.Context, meeting, id string, age time.Duration) (view, error) {
	for began := time.Now(); ; {
		v, err := s.tryView(ctx, meeting, id, age)
		unreached := errors.Is(err, errUnreached) || errors.Is(err, context.Canceled)
		if !unreached || time.Since(began) > patience || !mono.Sleep(ctx, briskly) {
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
		v = &view{turn: semaphore.NewWeighted(1), rotten: new(sync.Map), slides: new(sync.Map)}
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
	if age == 0 { // a piece was not where the view has it
		v.name = ""
	}
	version, cuts := s.Moderation.Recording(meeting).Version, s.Moderation.Cuts(meeting, id)
	if time.Since(v.at) >= age || v.version != version || !slices.Equal(v.cuts, cuts) || v.index.State == recording.Finishing && age <= steadily {
		v.at, v.cuts = time.Time{}, cuts
		if err := s.refresh(ctx, v, info, version); err != nil {
			return view{}, err
		}
		v.at, v.version, v.index.Cuts = time.Now(), version, v.cuts // also one that has no copy
	}
	return *v, nil
}

func (s *Service) refresh(ctx context.Context, v *view, info recording.Info, version uint64) error {
	holders, unheard := s.findHolders(ctx, v, info, version)
	if len(holders) > 0 || s.inLedger(info) {
		if err := s.recallOnce(ctx, info); err != nil {
			return err
		} else if s.Moderation.Deleted(info.Meeting, info.ID) {
			return recording.ErrNotFound
		}
		v.cuts = s.Moderation.Cuts(info.Meeting, info.ID)
	}
	err := recording.ErrNotFound
	if s.Bucket != nil && !s.isLive(info) {
		err = s.refreshFromBucket(ctx, v, info, holders)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, recording.ErrWithheld):
		v.name = ""
		return err
	case len(holders) > 0:
		v.name = ""
		return s.refreshFromHolders(ctx, v, holders)
	}
	v.name, v.holders = "", nil
	switch unfinished, is := errors.AsType[orphanError](err); {
	case is && len(unheard) == 0:
		v.index = &recording.Index{Info: s.orphan(unfinished.start, nil)}
		return nil
	case !is && !errors.Is(err, recording.ErrNotFound):
		return err
	case len(unheard) > 0:
		return fmt.Errorf("%w: %s", errUnreached, strings.Join(unheard, ", "))
	}
	for _, noted := range s.noted(info.Meeting) {
		if noted.ID == info.ID {
			v.index, err = &recording.Index{Info: s.withNoCopy(noted, nil)}, nil
		}
	}
	return err
}

// findHolders asks every relay, unless the bucket or the holders that the view knows have all of the recording.
func (s *Service) findHolders(ctx context.Context, v *view, info recording.Info, version uint64) (holders []source, unheard []string) {
	reach := s.reach.Load()
	copies, unheard := s.survey(ctx, reach, slices.DeleteFunc(slices.Clone(reach.relays), func(r cluster.Relay) bool { return !knows(v.holders, r.ID) }), info)
	holders = copies[info.ID]
	stored := v.name != "" && v.version == version && v.index.State == recording.Ready
	news := slices.ContainsFunc(reach.relays, func(r cluster.Relay) bool { return knows(holders, r.ID) && !knows(v.holders, r.ID) })
	if !stored && (len(holders) == 0 || news || s.describe(holders[0], holders).Missing != nil) {
		copies, unheard = s.survey(ctx, reach, reach.relays, info)
	}
	return copies[info.ID], unheard
}

// knows reports whether a relay had a copy, as far as some holders said.
func knows(holders []source, id cluster.RelayID) bool {
	return slices.ContainsFunc(holders, func(holder source) bool {
		_, listed := holder.Meta.Taken[id]
		return listed || holder.ID == id
	})
}

func (s *Service) refreshFromHolders(ctx context.Context, v *view, holders []source) (err error) {
	wasRead := func(h source) bool { return len(v.holders) > 0 && h.ID == v.holders[0].ID }
	stays := func(h source) bool { return wasRead(h) && !h.Unfit && s.describe(h, holders).State == recording.Ready } // so that names stay
	order := slices.SortedStableFunc(slices.Values(holders), func(a, b source) int { return last(!stays(a), !stays(b)) })
	for i, from := range order {
		if !wasRead(from) || from.Meta.Digest != v.digest {
			var changes replica.Changes
			changes, err = s.fetchChanges(ctx, from.ID, request{ID: from.Meta.ID, Since: v.cursor})
			if err != nil {
				continue
			}
			v.manifest, v.cursor, v.digest = follow(v.manifest, v.cursor, changes), changes.Cursor, changes.Digest
		}
		v.holders = slices.Concat(order[i:], order[:i])
		if from.Meta.Pieces.Without(v.manifest.Windows()) != nil { // it has only now found them gone
			err = errUnreached
			continue
		}
		joint := jointAccount(holders)
		s.show(v, s.describe(from, holders), min(endOf(holders), joint.PlayedUntil()))
		return nil
	}
	return err
}

// refreshFromBucket fails with ErrNotFound if the holders have more.
func (s *Service) refreshFromBucket(ctx context.Context, v *view, info recording.Info, holders []source) error {
	wait := shift
	if len(holders) > 0 {
		wait = patience
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	record, err := s.record(ctx, info)
	if err == nil && (v.name == "" || record.Manifest != v.name) {
		err = s.recall(ctx, info)
		v.cuts = s.Moderation.Cuts(info.Meeting, info.ID)
	}
	if err == nil && record.State == recording.Live {
		return orphanError{record}
	}
	manifest, stated := v.manifest, record.Missing
	if err == nil && record.Manifest != v.name {
		manifest, err = s.Bucket.Manifest(ctx, record)
		if err == nil {
			err = s.Bucket.Verify(ctx, &record, &manifest, func(hash uint64) bool {
				_, was := v.rotten.Load(hash)
				return was
			})
		}
	}
	if err != nil {
		return err
	} else if !s.prefers(record, holders) {
		return recording.ErrNotFound
	}
	v.manifest, v.name, v.holders, v.cursor = manifest, "", nil, replica.Cursor{}
	if slices.Equal(stated, record.Missing) {
		v.name = record.Manifest
	}
	s.show(v, record.Info, record.Account.PlayedUntil())
	if len(holders) == 0 {
		s.followUp(record)
	}
	return nil
}

func (s *Service) show(v *view, info recording.Info, end time.Duration) {
	ledger := s.Moderation.LedgerOf(info)
	v.index, v.uncut = v.manifest.IndexWithout(v.cuts, end, ledger), nil
	if v.cuts != nil {
		v.uncut, v.stored = v.manifest.Index(end, ledger), slices.Clone(v.manifest)
		if _, err := ffmpeg.Find(); err == nil {
			v.index.Blackouts = nil
		}
	}
	info.Duration, info.Bytes, info.CutOut = v.index.Duration, v.index.Bytes, v.index.CutOut
	v.index.Info = info
}
