package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/recording"
)

// tombstoneSuffix follows an id, beside the folder that has gone. An earlier release lists only folders there.
const tombstoneSuffix = ".tombstone"

// ErrBadTombstone says that nobody can tell from the bucket whether a recording is deleted.
var ErrBadTombstone = fmt.Errorf("%w: its ID%s is damaged, or of a later release: delete that to play the recording", recording.ErrWithheld, tombstoneSuffix)

// Tombstone is what a restored cluster must know of a recording that has left the bucket. Its cuts still apply to the meeting's captions.
type Tombstone struct {
	recording.Edits
	// Deleted is false if it has only expired.
	Deleted bool
	// Cluster is as in a Record.
	Cluster string
}

type tombstoneFile struct {
	editsFile
	Deleted bool   `json:"deleted"`
	Cluster string `json:"cluster"`
}

func (b *Bucket) tombstoneKey(info recording.Info) string {
	return b.meetingFolder(info.Meeting) + info.ID + tombstoneSuffix
}

// Tombstone is zero if there is none.
func (b *Bucket) Tombstone(ctx context.Context, info recording.Info) (none Tombstone, _ error) {
	text, _, err := b.get(ctx, b.tombstoneKey(info))
	if errors.Is(err, recording.ErrNotFound) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	var file tombstoneFile
	unread := json.Unmarshal(text, &file)
	edits, valid := file.edits()
	if unread != nil || !valid || file.Cluster == "" {
		return none, ErrBadTombstone
	}
	return Tombstone{edits, file.Deleted, file.Cluster}, nil
}

// SetTombstone replaces one.
func (b *Bucket) SetTombstone(ctx context.Context, info recording.Info, t Tombstone) error {
	text, _ := json.MarshalIndent(tombstoneFile{fileOf(t.Edits), t.Deleted, t.Cluster}, "", "  ") // of plain data
	return b.put(ctx, b.tombstoneKey(info), text, minio.PutObjectOptions{ContentType: "application/json"})
}
