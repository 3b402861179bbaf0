package replica

import (
	"cmp"

	"trunkline/internal/recording"
)

// Erase applies recording.Mutes.Erase to the copy, if that is still as it was when its mutes were found to be final.
func (r *Replica) Erase(digest uint64, muted recording.Mutes) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	if err := cmp.Or(r.save(), r.load()); err != nil || r.Meta().Digest != digest {
		return err
	}
	for window := range muted.Defied(r.manifest).All() {
		old, _ := r.manifest.Find(window)
		piece, unread := r.readOrSetAside(old)
		piece, err := muted.Erase(window, piece)
		if piece != nil {
			s, _ := recording.Summarize(window, piece) // it has just been made
			err = r.put(s, piece)
		}
		if err := cmp.Or(unread, err); err != nil {
			return err
		}
	}
	r.Update(func(m *Meta) { m.Erased = m.Edition() })
	return r.save()
}
