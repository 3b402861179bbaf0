package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
)

// A recording in the bucket that has neither a mark nor a note may be any cluster's that uses the prefix. So each that finds one says that it does.

var errUnmarked = fmt.Errorf("%w: it names no cluster", errUnclaimed)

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

// checkUnmarked gives nil for a recording from a region that no other cluster has.
func (s *Service) checkUnmarked(ctx context.Context, region string) error {
	has := func(t bucket.Tenant) bool { return slices.Contains(t.Regions, region) }
	other, err := s.otherTenant(ctx, has)
	switch {
	case other == "":
		return err
	case !has(s.tenant()):
		return errForeign
	}
	return fmt.Errorf(`%w, and the cluster %s uses the bucket too: if it is yours, add "cluster": %q to its recording.json, `+
		`or delete %[2]s.cluster if that cluster is gone`, errUnmarked, other, s.marks()[0])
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
	err := s.Purge(ctx, info.Meeting, info.ID)
	if errors.Is(err, errUnmarked) && !s.Moderation.Deleted(info.Meeting, info.ID) { // it has had its time, whoever's it is
		return s.Bucket.Delete(ctx, info)
	}
	return err
}
