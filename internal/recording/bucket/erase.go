package bucket

import (
	"cmp"
	"context"
	"errors"

	"trunkline/internal/recording"
)

// Unedited reports whether the bucket, as it was last read, may have something to Erase.
func (u *Upload) Unedited() bool { return u.unedited }

// Erase applies recording.Mutes.Erase to a recording of which it has every listed piece, and deletes the earlier pieces that still have any of that.
func (u *Upload) Erase(ctx context.Context, ledger recording.Ledger) error {
	record, has, err := u.stored(ctx)
	if err != nil || record.Manifest != manifestName(has) {
		return cmp.Or(err, recording.ErrChanged)
	} else if !u.unedited {
		return nil
	}
	if err := u.adopt(ctx, &record, &has); err != nil { // or they would go as earlier pieces
		return err
	}
	muted, earlier := has.ProvenMutes(record.Info, ledger), u.stock.pieces()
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
	now, found, err := u.stored(ctx)
	if err != nil || now.Manifest != manifestName(has) || now.Manifest != manifestName(found) {
		return cmp.Or(err, unwritten, recording.ErrChanged)
	}
	for _, s := range earlier {
		if listed, _ := has.Find(s.Window); listed.Hash == s.Hash || defied.Within(recording.Near(s.Window)) == nil {
			continue
		}
		piece, err := u.erased(ctx, muted, s.Window, s.Hash)
		if piece != nil || errors.Is(err, recording.ErrDamaged) {
			err = u.bucket.remove(ctx, u.info, pieceName(s.Window, s.Hash))
		}
		if err != nil && !errors.Is(err, recording.ErrChanged) { // or another holder has deleted it
			return err
		}
	}
	now.Erased = now.Manifest
	err = u.write(ctx, now, has)
	u.unedited = err != nil
	return err
}

func (u *Upload) erased(ctx context.Context, muted recording.Mutes, window int, hash uint64) ([]byte, error) {
	piece, err := u.bucket.Piece(ctx, u.info, window, hash)
	if err != nil {
		return nil, err
	}
	return muted.Erase(window, piece)
}
