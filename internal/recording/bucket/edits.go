package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"trunkline/internal/recording"
)

// editsName is apart from the Record, which an earlier release would write anew without it. It is absent until there is a ruling.
const editsName = "edits.json"

// ErrBadEdits says that nobody can tell from the bucket what is cut or hidden.
var ErrBadEdits = fmt.Errorf("%w: its %s is damaged, or of a later release: delete that to play the recording uncut", recording.ErrWithheld, editsName)

type editsFile struct {
	Format   int             `json:"format"`
	Cuts     []recording.Gap `json:"cuts,omitempty"`
	CutAt    uint64          `json:"cuts_version"`
	Hidden   bool            `json:"hidden"`
	HiddenAt uint64          `json:"hidden_version"`
}

func fileOf(e recording.Edits) editsFile {
	return editsFile{format, e.Cuts.Gaps(), e.CutAt, e.Hidden, e.HiddenAt}
}

func (f editsFile) edits() (_ recording.Edits, valid bool) {
	cuts, err := recording.CutsOf(f.Cuts)
	return recording.Edits{Cuts: cuts, CutAt: f.CutAt, Hidden: f.Hidden, HiddenAt: f.HiddenAt}, err == nil && f.Format == format
}

// Edits reads a recording's. The tag is for SetEdits, also with ErrBadEdits.
func (b *Bucket) Edits(ctx context.Context, info recording.Info) (none recording.Edits, tag string, _ error) {
	text, tag, err := b.read(ctx, info, editsName)
	if errors.Is(err, recording.ErrNotFound) {
		return none, "", nil
	} else if err != nil {
		return none, "", err
	}
	var file editsFile
	unread := json.Unmarshal(text, &file)
	edits, valid := file.edits()
	if unread != nil || !valid {
		return none, tag, ErrBadEdits
	}
	return edits, tag, nil
}

// SetEdits replaces them, if they are as they were read.
func (b *Bucket) SetEdits(ctx context.Context, info recording.Info, e recording.Edits, tag string) error {
	return b.replace(ctx, info, editsName, fileOf(e), tag)
}
