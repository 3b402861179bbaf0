package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
)

// A list waits listPatience for the bucket, and reads listWidth records at a time.
const (
	listPatience = 2 * patience
	listWidth    = 32
)

// List implements recording.Library.
func (s *Service) List(ctx context.Context, meeting string) (recording.Catalogue, error) {
	if err := s.Moderation.Await(ctx, meeting); err != nil {
		return recording.Catalogue{}, err
	}
	s.look()
	reach, infos, noted := s.reach.Load(), map[string]recording.Info{}, s.noted(meeting)
	copies, unheard := s.survey(ctx, reach, reach.relays, recording.Info{Meeting: meeting}) // first, since copies go once the bucket has them
	records, err := s.listBucket(ctx, meeting, noted)
	if err != nil {
		unheard = slices.Compact(append(unheard, recording.TheBucket))
	}
	for _, info := range noted {
		infos[info.ID] = s.withNoCopy(info, unheard)
	}
	for id, holders := range copies {
		infos[id] = s.describe(holders[0], holders)
	}
	for _, record := range records {
		if record.State.Over() && copies[record.ID] == nil {
			s.followUp(record)
		}
		switch {
		case record.State.Over() && s.prefers(record, copies[record.ID]):
			record.Holders = infos[record.ID].Holders
			infos[record.ID] = record.Info
		case record.State == recording.Live && copies[record.ID] == nil:
			infos[record.ID] = s.orphan(record, unheard)
		case record.State == recording.Unreached && copies[record.ID] == nil:
			infos[record.ID] = record.Info
		}
	}
	maps.DeleteFunc(infos, func(_ string, info recording.Info) bool { return s.gone(reach, info) })
	for id, info := range infos {
		if !s.recalled(info) {
			info.State = recording.Unreached
			infos[id] = info
		} else if info.State == recording.Incomplete && !info.InBucket && copies[id] == nil {
			s.announceLoss(info)
		}
	}
	byStart := func(a, b recording.Info) int { return cmp.Or(a.Started.Compare(b.Started), cmp.Compare(a.ID, b.ID)) }
	return recording.Catalogue{Recordings: slices.SortedFunc(maps.Values(infos), byStart), Unheard: unheard}, ctx.Err()
}

// NeverHad reports whether the ledger, every relay and the bucket say promptly that a meeting has had no such recording.
func (s *Service) NeverHad(ctx context.Context, meeting, id string) bool {
	if _, valid := recording.ParseID(id); !valid {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, steadily/2) // so that the deletion is not stale
	defer cancel()
	if s.Moderation.Await(ctx, meeting) != nil || s.Moderation.Noted(meeting, id) || s.Moderation.Deleted(meeting, id) {
		return false
	}
	s.look()
	reach, info := s.reach.Load(), recording.Info{Meeting: meeting, ID: id}
	if copies, unheard := s.survey(ctx, reach, reach.relays, info); len(copies)+len(unheard) > 0 || s.isLive(info) {
		return false
	} else if s.Bucket == nil {
		return true
	}
	_, err := s.record(ctx, info)
	return errors.Is(err, errForeign) || s.Bucket.Lacks(ctx, info)
}

// noted lists the recordings that the ledger knows of.
func (s *Service) noted(meeting string) []recording.Info {
	noted := s.Moderation.NotedRecordings(meeting)
	if live := s.Moderation.Recording(meeting); live.ID != "" {
		noted = append(noted, live.Info)
	}
	return noted
}

// withNoCopy describes a recording that only the ledger knows of.
func (s *Service) withNoCopy(info recording.Info, unheard []string) recording.Info {
	switch {
	case s.isLive(info):
		info.State = recording.Live
	case len(unheard) > 0:
		info.State = recording.Unreached
	default:
		info.State, info.Missing = recording.Incomplete, recording.Before(recording.Forever)
	}
	return info
}

// listBucket gives what it could read. A folder with no record has a zero one. It reads those that are noted, whatever the store lists.
func (s *Service) listBucket(ctx context.Context, meeting string, noted []recording.Info) ([]bucket.Record, error) {
	if s.Bucket == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	folders, err := s.Bucket.Folders(ctx, meeting)
	for _, info := range noted {
		if err == nil && !s.Moderation.Deleted(meeting, info.ID) && !slices.ContainsFunc(folders, func(f recording.Info) bool { return f.ID == info.ID }) {
			folders = append(folders, info)
		}
	}
	slices.Reverse(folders) // the newest matter most
	records := make([]bucket.Record, len(folders))
	var reads errgroup.Group
	reads.SetLimit(listWidth)
	for i, folder := range folders {
		reads.Go(func() (err error) {
			records[i], err = s.record(ctx, folder)
			if err == nil && !s.isLive(folder) {
				err = s.recall(ctx, folder)
				if err != nil {
					folder.Generation, folder.State, folder.InBucket = records[i].Generation, recording.Unreached, true
					records[i] = bucket.Record{Info: folder}
				}
			} else if s.inLedger(folder) {
				_ = s.recallOnce(ctx, folder) // or it is listed as unreached
			}
			if errors.Is(err, recording.ErrNotFound) || errors.Is(err, errUnclaimed) || errors.Is(err, recording.ErrWithheld) {
				return nil
			}
			return err
		})
	}
	return records, cmp.Or(reads.Wait(), err)
}

// prefers reports whether the bucket has a recording up to its latest stop, and lacks nothing that a holder has.
func (s *Service) prefers(record bucket.Record, holders []source) bool {
	joint, of := jointAccount(holders), record.Account.End.Of
	return !s.isLive(record.Info) && record.Missing.Within(joint.Covers) == nil && (joint.End.Of <= of || joint.End.Time() == record.End && of == 0)
}
