package service

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
)

// A recording in the bucket that has neither a mark nor a note may be any cluster's that uses the prefix. So each that finds one says that it does.

func (s *Service) tenant() bucket.Tenant {
	own := bucket.Tenant{Keep: s.Keep()}
	for _, region := range s.reach.Load().layout.Regions {
		own.Regions = append(own.Regions, region.Name)
	}
	return own
}

// otherTenant gives the mark of another cluster of which something holds, or "".
func (s *Service) otherTenant(ctx context.Context, holds func(bucket.Tenant) bool) (string, error) {
	tenants, unlisted := s.Bucket.Tenants(ctx)
	own, err := s.withPast(ctx, s.marks())
	if err := cmp.Or(unlisted, err); err != nil {
		return "", err
	}
	for _, mark := range slices.Sorted(maps.Keys(tenants)) {
		if !slices.Contains(own, mark) && holds(tenants[mark]) {
			return mark, nil
		}
	}
	return "", nil
}

// checkRegion gives errForeign for a recording from a region that only another cluster has.
func (s *Service) checkRegion(ctx context.Context, region string) error {
	has := func(t bucket.Tenant) bool { return slices.Contains(t.Regions, region) }
	if has(s.tenant()) {
		return nil
	}
	other, err := s.otherTenant(ctx, has)
	if other != "" {
		return errForeign
	}
	return err
}

// expire is Purge, unless another relay would still keep the recording, or another cluster whose it may be.
func (s *Service) expire(ctx context.Context, info recording.Info) error {
	if !s.Moderation.Deleted(info.Meeting, info.ID) && !s.hasExpired(ctx, info) {
		return nil
	}
	if !s.Moderation.Noted(info.Meeting, info.ID) && !s.Moderation.Deleted(info.Meeting, info.ID) {
		if record, _ := s.Bucket.Record(ctx, info); record.Cluster == "" { // Purge tells of an error
			age := s.Moderation.SteadyDate().Sub(info.Started)
			other, err := s.otherTenant(ctx, func(t bucket.Tenant) bool { return t.Keep == 0 || t.Keep >= age })
			if other != "" {
				s.Log.Warn("an expired recording stays in the bucket, since it may be another cluster's", "meeting", info.Meeting, "recording", info.ID, "cluster", other)
			}
			if other != "" || err != nil {
				return err
			}
		}
	}
	s.Moderation.NoteExpiry(info.Meeting, info.ID)
	return s.Purge(ctx, info.Meeting, info.ID)
}
