package bucket

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"strings"

	"trunkline/internal/recording"
)

// Unedited reports whether the bucket, as it was last read, may have something to Erase.
func (u *Upload) Unedited() bool { return u.unedited }

// Erase applies the recording.Erasure to a recording of which it has every listed piece, and deletes the earlier objects that still
// have any of that. Unless it is told that no relay has more notes, it leaves what was muted.
func (u *Upload) Erase(ctx context.Context, final bool) error {
	ledger := u.Ledger()
	record, has, err := u.stored(ctx)
	if err != nil || record.Manifest != manifestName(has) {
		return cmp.Or(err, recording.ErrChanged)
	}
	final = final || has.Mutes(ledger).Defied(has) == nil
	if !u.unedited || !final && record.Retracted == len(ledger.Retracted) {
		return nil
	}
	if err := u.adopt(ctx, &record, &has); err != nil { // or they would go as earlier pieces
		return err
	}
	erasure := has.Erasure(record.Info, record.End, ledger)
	if !final {
		erasure.Muted = nil
	}
	earlier := maps.Clone(u.stock)
	for window := range erasure.Due(has).All() {
		old, _ := has.Find(window)
		piece, err := u.erased(ctx, erasure, window, old.Hash)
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
	if err := cmp.Or(u.deletePieces(ctx, earlier, has, erasure), u.deleteManifests(ctx, earlier, erasure)); err != nil {
		return err
	}
	now.Retracted = len(ledger.Retracted)
	if final {
		now.Erased = now.Manifest
	}
	err = u.write(ctx, now, has)
	u.unedited = err != nil || !final
	return err
}

// beyond reports whether a piece was sent ahead by a recorder that had not heard of the stop.
func beyond(erasure recording.Erasure, has recording.Manifest, s recording.Summary) bool {
	listed, _ := has.Find(s.Window)
	return recording.StartOf(s.Window) >= erasure.End && listed.Hash != s.Hash
}

func (u *Upload) deletePieces(ctx context.Context, earlier stock, has recording.Manifest, erasure recording.Erasure) error {
	due := erasure.Due(has)
	for _, s := range earlier.pieces() {
		if listed, _ := has.Find(s.Window); listed.Hash == s.Hash || due.Within(recording.Near(s.Window)) == nil && !beyond(erasure, has, s) {
			continue
		}
		piece, err := u.erased(ctx, erasure, s.Window, s.Hash)
		if piece != nil || errors.Is(err, recording.ErrDamaged) || beyond(erasure, has, s) {
			err = u.bucket.remove(ctx, u.info, pieceName(s.Window, s.Hash))
		}
		if err != nil && !errors.Is(err, recording.ErrChanged) { // or another holder has deleted it
			return err
		}
	}
	return nil
}

func (u *Upload) deleteManifests(ctx context.Context, earlier stock, erasure recording.Erasure) error {
	for name := range earlier {
		if !strings.HasSuffix(name, manifestSuffix) {
			continue
		}
		manifest, err := u.bucket.Manifest(ctx, Record{Info: u.info, Manifest: name})
		if erasure.Quotes(manifest) {
			err = u.bucket.remove(ctx, u.info, name)
		}
		if err != nil && !errors.Is(err, ErrDamaged) { // likewise
			return err
		}
	}
	return nil
}

func (u *Upload) erased(ctx context.Context, erasure recording.Erasure, window int, hash uint64) ([]byte, error) {
	piece, err := u.bucket.Piece(ctx, u.info, window, hash)
	if err != nil {
		return nil, err
	}
	return erasure.Apply(window, piece)
}
