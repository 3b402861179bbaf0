package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"trunkline/internal/recording"
)

// Unedited reports whether the bucket, as it was last read, may have something to Erase.
func (u *Upload) Unedited() bool { return u.unedited }

// Erase applies recording.Mutes.Erase to a ready recording, and deletes the earlier pieces that still have any of that.
func (u *Upload) Erase(ctx context.Context) error {
	record, has, err := u.stored(ctx)
	if err != nil || record.State != recording.Ready {
		return cmp.Or(err, recording.ErrChanged)
	}
	muted, earlier := has.ProvenMutes(record.Info), slices.Collect(maps.Keys(u.stock))
	defied := muted.Defied(has)
	for window := range defied.All() {
		old, _ := has.Find(window)
		piece, err := u.erased(ctx, muted, window, old.Hash)
		if piece != nil {
			s, _ := recording.Summarize(window, piece) // it has just been made
			has.Put(s)
			err = u.send(ctx, s, piece)
		}
		if err != nil {
			return err
		}
	}
	unwritten := u.write(ctx, record, has)
	now, _, err := u.stored(ctx)
	if err != nil || now.State != recording.Ready || now.Manifest != manifestName(has) {
		return cmp.Or(err, unwritten, recording.ErrChanged)
	}
	for _, name := range earlier {
		var s recording.Summary
		_, other := fmt.Sscanf(name, pieceFormat, &s.Window, &s.Hash)
		if listed, _ := has.Find(s.Window); other != nil || listed.Hash == s.Hash || defied.Within(recording.Near(s.Window)) == nil {
			continue
		}
		piece, err := u.erased(ctx, muted, s.Window, s.Hash)
		if piece != nil || errors.Is(err, recording.ErrDamaged) {
			err = u.bucket.deleteAll(ctx, u.bucket.keyOf(u.info, name))
		}
		if err != nil && !errors.Is(err, recording.ErrChanged) { // or another holder has deleted it
			return err
		}
	}
	u.unedited, u.edited = false, now.Manifest
	return nil
}

func (u *Upload) erased(ctx context.Context, muted recording.Mutes, window int, hash uint64) ([]byte, error) {
	piece, err := u.bucket.Piece(ctx, u.info, window, hash)
	if err != nil {
		return nil, err
	}
	return muted.Erase(window, piece)
}
