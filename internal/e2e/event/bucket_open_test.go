package event

import (
	"bytes"
	"io"
	"path"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

func TestAClusterListsNothingThatAnothersEarlierReleaseStored(t *testing.T) {
	t.Parallel()
	address := startSeaweedFS(t) // skips without it
	known.Bug(t, "bug-old-recordings-belong-to-every-cluster", "the other cluster lists", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			s := newStore(t, address, "shared")
			w := tape(t, s.kept)
			w.finish(3 * time.Second)
			key := path.Join(s.prefix, relaytest.Meeting, w.id, "recording.json")
			body, _, _, err := minio.Core{Client: s3Client(address)}.GetObject(t.Context(), s.bucket, key, minio.GetObjectOptions{})
			w.ok(err)
			unmarked := bytes.Replace(must(io.ReadAll(body)), []byte(`"cluster"`), []byte(`"unknown"`), 1)
			w.ok(body.Close())
			must(s3Client(address).PutObject(t.Context(), s.bucket, key, bytes.NewReader(unmarked), int64(len(unmarked)), minio.PutObjectOptions{}))
			if list := tape(t, s.kept).list("east-1"); len(list.Recordings) > 0 {
				t.Errorf("the other cluster lists %+v", list)
			}
		})
	})
}
