package bucket

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/recording"
)

// shelf is a store that refuses a part of a key above a length, in a listing's prefix too.
type shelf struct {
	longest int
	mu      sync.Mutex
	objects map[string]string
}

func (s *shelf) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, query := strings.TrimPrefix(r.URL.Path, "/shows/"), r.URL.Query()
	body, _ := io.ReadAll(r.Body)
	w.Header().Set("ETag", `"1"`)
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	switch prefix := query.Get("prefix"); {
	case slices.ContainsFunc(strings.Split(key+prefix, "/"), func(part string) bool { return len(part) > s.longest }):
		w.WriteHeader(http.StatusBadRequest)
	case query.Has("versions"):
		w.WriteHeader(http.StatusNotImplemented)
	case query.Has("delete"):
		maps.DeleteFunc(s.objects, func(key, _ string) bool { return strings.Contains(string(body), key) })
		_, _ = io.WriteString(w, "<DeleteResult/>")
	case query.Has("list-type"):
		entries := map[string]bool{}
		for key := range s.objects {
			rest, has := strings.CutPrefix(key, prefix)
			if folder, _, deeper := strings.Cut(rest, "/"); has && deeper && query.Get("delimiter") != "" {
				entries["<CommonPrefixes><Prefix>"+prefix+folder+"/</Prefix></CommonPrefixes>"] = true
			} else if has {
				entries["<Contents><Key>"+key+"</Key></Contents>"] = true
			}
		}
		_, _ = fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", strings.Join(slices.Sorted(maps.Keys(entries)), ""))
	case r.Method == http.MethodPut:
		s.objects[key] = string(body)
	default:
		_, _ = io.WriteString(w, s.objects[key])
	}
}

func TestAMeetingWithALongNameIsStoredAndWhatAnEarlierReleaseStoredStillOpens(t *testing.T) {
	meeting := strings.Repeat("ж", 64)
	old, fresh := recording.Info{Meeting: meeting, ID: "20270108-212120-1ab1f24b"}, recording.Info{Meeting: meeting, ID: "20270109-212120-1ab1f24b"}
	for longest, want := range map[int][]recording.Info{255: {fresh}, 1024: {fresh, old}} {
		s := &shelf{longest: longest, objects: map[string]string{}}
		if len(want) > 1 {
			s.objects["recordings/"+strings.Repeat("%D0%B6", 64)+"/"+old.ID+"/start.json"] = fmt.Sprintf(`{"id": %q, "meeting": %q, "state": "live"}`, old.ID, meeting)
		}
		store := httptest.NewServer(s)
		b, err := New(config.BucketTarget{Host: store.Listener.Addr().String(), Bucket: "shows", Region: "east", Prefix: "recordings/"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(store.Close)
		t.Cleanup(b.Close)
		if err := b.Upload(fresh, nil).Describe(t.Context(), fresh, "mark"); err != nil {
			t.Fatal(err)
		}
		all, _ := b.AllFolders(t.Context())
		own, err := b.Folders(t.Context(), meeting)
		if err != nil || len(own) != len(want) || len(all) != len(want) || all[0].Meeting != meeting {
			t.Fatalf("it lists %v, and of all meetings %v: %v", own, all, err)
		}
		for _, info := range want {
			if _, err := b.Start(t.Context(), info); err != nil {
				t.Errorf("%s: %v", info.ID, err)
			}
			if err := b.Delete(t.Context(), info); err != nil {
				t.Error(err)
			}
		}
		if len(s.objects) > 0 {
			t.Errorf("the store keeps %v", s.objects)
		}
	}
}
