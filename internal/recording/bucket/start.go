package bucket

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/recording"
)

// startName says what a folder's pieces are, and whose, until it has a recording.json.
const startName = "start.json"

// Describe writes that, unless it has already.
func (u *Upload) Describe(ctx context.Context, info recording.Info, cluster string) error {
	start := Record{Format: format, Info: u.info, Cluster: cluster}
	start.Generation, start.Private, start.State = info.Generation, info.Private, recording.Live
	text, _ := json.MarshalIndent(start, "", "  ") // of plain data
	if bytes.Equal(text, u.described) {
		return nil
	}
	err := u.bucket.write(ctx, u.info, startName, text, minio.PutObjectOptions{ContentType: "application/json"})
	if err == nil {
		u.described = text
	}
	return err
}

// Start reads it, as a Record with no manifest whose State is Live.
func (b *Bucket) Start(ctx context.Context, info recording.Info) (start Record, err error) {
	text, _, err := b.read(ctx, info, startName)
	if err != nil {
		return Record{}, err
	} else if json.Unmarshal(text, &start) != nil || start.ID != info.ID || start.Meeting != info.Meeting || start.State != recording.Live {
		return Record{}, ErrDamaged
	}
	return start, nil
}
