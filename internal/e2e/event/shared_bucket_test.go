package event

import (
	"bytes"
	"io"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

// storeUnmarked leaves a recording in the bucket as an earlier release did.
func storeUnmarked(t *testing.T, s *store) *taping {
	w := tape(t, s.kept)
	w.finish(3 * time.Second)
	key := path.Join(s.prefix, relaytest.Meeting, w.id, "recording.json")
	body, _, _, err := minio.Core{Client: s3Client(s.address)}.GetObject(t.Context(), s.bucket, key, minio.GetObjectOptions{})
	w.ok(err)
	unmarked := bytes.Replace(must(io.ReadAll(body)), []byte(`"cluster"`), []byte(`"unknown"`), 1)
	w.ok(body.Close())
	must(s3Client(s.address).PutObject(t.Context(), s.bucket, key, bytes.NewReader(unmarked), int64(len(unmarked)), minio.PutObjectOptions{}))
	w.wipe(slices.Collect(maps.Keys(w.Relays))...) // which had a note of it
	time.Sleep(65 * time.Second)
	return w
}

func startLoneRelay(t *testing.T, s *store, region string) *taping {
	w := &taping{world: &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: region, Relays: 1}), t}}
	w.Amend(func(f *config.File) { f.Recordings = s.kept })
	w.StartAll()
	return w
}

func keepsWhatMayBeAnothers(t *testing.T, s *store) {
	w := storeUnmarked(t, s)
	startLoneRelay(t, s, "east").keepFor(time.Second)
	time.Sleep(70 * time.Second)
	w.isReady()
}

func hidesWhatIsFromAnothersRegion(t *testing.T, s *store) {
	storeUnmarked(t, s)
	if list := startLoneRelay(t, s, "north").list("north-1"); len(list.Recordings)+len(list.Unreached) > 0 {
		t.Errorf("it lists %+v", list)
	}
}

func TestAClusterListsNothingThatAnothersEarlierReleaseStored(t *testing.T) {
	t.Parallel()
	address := startSeaweedFS(t) // skips without it
	known.Bug(t, "bug-old-recordings-belong-to-every-cluster", "the other cluster lists", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			s := newStore(t, address, "shared")
			storeUnmarked(t, s)
			if list := tape(t, s.kept).list("east-1"); len(list.Recordings) > 0 {
				t.Errorf("the other cluster lists %+v", list)
			}
		})
	})
}
