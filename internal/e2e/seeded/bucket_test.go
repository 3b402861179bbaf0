package seeded

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

const bucketName = "recordings"

// bucket is an S3 store in memory. It lists no versions, since gofakes3 would then ignore a deletion of the version "null".
type bucket struct {
	store *s3mem.Backend
	// During outages it does what it is asked, every other time, and always answers 503.
	outages, requests atomic.Int32
}

func newBucket() *bucket {
	b := &bucket{store: s3mem.New()}
	must(0, b.store.CreateBucket(bucketName))
	return b
}

func (b *bucket) serve(t *testing.T, log *slog.Logger) *config.S3 {
	s3, secret := gofakes3.New(b.store, gofakes3.WithoutVersioning()).Server(), filepath.Join(t.TempDir(), "secret")
	must(0, os.WriteFile(secret, []byte("a secret of the bucket's"), 0o600))
	url := relaytest.Serve(t, http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			log.Info("the bucket is asked", "to", request.Method, "what", request.URL.RequestURI())
		}
		if b.outages.Load() == 0 {
			s3.ServeHTTP(reply, request)
			return
		}
		if b.requests.Add(1)%2 == 0 {
			s3.ServeHTTP(httptest.NewRecorder(), request)
		}
		reply.WriteHeader(http.StatusServiceUnavailable)
	}))
	return &config.S3{Endpoint: url, Bucket: bucketName, Region: "memory", AccessKey: "seeded", SecretFile: secret}
}

// each gives every object.
func (b *bucket) each(take func(name string, data []byte)) {
	for _, listed := range must(b.store.ListBucket(bucketName, nil, gofakes3.ListBucketPage{})).Contents {
		if object, err := b.store.GetObject(bucketName, listed.Key, nil); err == nil { // or it has just been deleted
			take("the bucket/"+listed.Key, must(io.ReadAll(object.Contents)))
		}
	}
}
