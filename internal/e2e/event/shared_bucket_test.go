package event

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
)

func (s *store) editRecord(w *taping, old, fresh string) {
	key := path.Join(s.prefix, relaytest.Meeting, w.id, "recording.json")
	body, _, _, err := minio.Core{Client: s3Client(s.address)}.GetObject(w.t.Context(), s.bucket, key, minio.GetObjectOptions{})
	w.ok(err)
	text := strings.Replace(string(must(io.ReadAll(body))), old, fresh, 1)
	w.ok(body.Close())
	s.put(key, text)
}

// storeUnmarked leaves a recording in the bucket as an earlier release did.
func storeUnmarked(t *testing.T, s *store) *taping {
	w := tape(t, s.kept)
	w.finish(3 * time.Second)
	s.editRecord(w, `"cluster"`, `"unknown"`)
	w.wipe(slices.Collect(maps.Keys(w.Relays))...) // which had a note of it
	time.Sleep(65 * time.Second)
	return w
}

func startLoneRelay(t *testing.T, s *store, region string) *taping {
	w := &taping{world: &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: region, Relays: 1}), t}}
	w.Amend(func(f *config.File) { f.Recordings = s.kept })
	w.startLed()
	return w
}

func keepsWhatMayBeAnothers(t *testing.T, s *store) {
	w := storeUnmarked(t, s)
	startLoneRelay(t, s, "east").keepFor(time.Second)
	time.Sleep(70 * time.Second)
	var refusal struct{ Error string }
	w.ok(json.Unmarshal([]byte(w.api("east-1", "GET /recordings/"+w.id, "", http.StatusServiceUnavailable)), &refusal))
	s.editRecord(w, `"unknown"`, regexp.MustCompile(`"cluster": "\w+"`).FindString(refusal.Error)+`, "unknown"`)
	w.isReady()
}

func hidesWhatIsFromAnothersRegion(t *testing.T, s *store) {
	storeUnmarked(t, s)
	if list := startLoneRelay(t, s, "north").list("north-1"); len(list.Recordings)+len(list.Unreached) > 0 {
		t.Errorf("it lists %+v", list)
	}
}

func playsNothingThatMayBeAnothers(t *testing.T, s *store) {
	w := storeUnmarked(t, s)
	w.isReady()
	other := startLoneRelay(t, s, "east")
	if list := other.list("east-1").Recordings; len(list) != 1 || list[0].State != recording.Unreached || list[0].Seconds > 0 {
		t.Errorf("the other cluster lists %+v", list)
	}
	other.api("east-1", "GET /recordings/"+w.id, "", http.StatusServiceUnavailable)
	other.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusServiceUnavailable)
	time.Sleep(70 * time.Second)
	if len(s.pieces()) == 0 {
		t.Error("the other cluster has deleted it")
	}
}

func expiresWhatAllHaveKeptLongEnough(t *testing.T, s *store) {
	s.kept.KeepDays = new(1)
	old := s.prefix + "/a/19990101-120000-0000abcd/"
	for key, text := range map[string]string{
		old + "0.piece": "x", old + "recording.json": `{"format": 1, "region": "east"}`, s.prefix + "/other.cluster": `{"keep_ns": 1, "regions": ["east"]}`,
	} {
		s.put(key, text)
	}
	startLoneRelay(t, s, "east")
	time.Sleep(70 * time.Second)
	if left := s.pieces(); len(left) > 0 {
		t.Errorf("the bucket has %v", left)
	}
}
