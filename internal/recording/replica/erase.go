package replica

import (
	"cmp"

	"trunkline/internal/recording"
)

// Erase gives the Meta after that, or nil if the copy is no longer as it was when the erasure was worked out.
func (r *Replica) Erase(digest uint64, erasure recording.Erasure) (erased *Meta, _ error) {
	r.writing.Lock()
	defer r.writing.Unlock()
	if err := cmp.Or(r.save(), r.load()); err != nil || r.Meta().Digest != digest {
		return nil, err
	}
	for window := range erasure.Due(r.manifest).All() {
		old, _ := r.manifest.Find(window)
		piece, unread := r.readOrSetAside(old)
		piece, err := erasure.Apply(window, piece)
		if piece != nil {
			s, _ := recording.Summarize(window, piece) // it has just been made
			err = r.put(s, piece)
		}
		if err := cmp.Or(unread, err); err != nil {
			return nil, err
		}
	}
	return new(r.Meta()), r.save()
}
