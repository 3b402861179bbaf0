package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/recording"
)

func TestAKeyThatMayNotDeleteVersionsClearsABucketThatKeepsNone(t *testing.T) {
	clearsABucketThatKeepsNone(t, "<Error><Key>k</Key><Code>AccessDenied</Code></Error>")
}

func TestAStoreThatOnlySaysThatItHasDeletedAVersionIsCleared(t *testing.T) {
	clearsABucketThatKeepsNone(t, "<Deleted><Key>k</Key></Deleted>")
}

func clearsABucketThatKeepsNone(t *testing.T, ofAVersion string) {
	var deleted atomic.Bool
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := "<DeleteResult><Deleted><Key>k</Key></Deleted></DeleteResult>"
		switch body, _ := io.ReadAll(r.Body); {
		case r.URL.Query().Has("versions"):
			reply = "<ListVersionsResult><Version><Key>k</Key><VersionId>null</VersionId></Version></ListVersionsResult>"
		case r.Method == http.MethodGet:
			reply = "<ListBucketResult><Contents><Key>k</Key></Contents></ListBucketResult>"
		case strings.Contains(string(body), "VersionId"):
			reply = "<DeleteResult>" + ofAVersion + "</DeleteResult>"
		default:
			deleted.Store(true)
		}
		_, _ = io.WriteString(w, reply)
	}))
	defer store.Close()
	b, err := New(config.BucketTarget{Host: store.Listener.Addr().String(), Bucket: "shows", Region: "east", Prefix: "recordings/"})
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if err := b.Delete(t.Context(), recording.Info{Meeting: "m", ID: "id"}); err != nil || !deleted.Load() {
		t.Errorf("deleted: %v, %v", deleted.Load(), err)
	}
}
