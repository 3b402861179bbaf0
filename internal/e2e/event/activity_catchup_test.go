package event

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestARelayWithAnEmptyDiskFetchesActivityAtFullSpeed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const captions = 1000
		post := `{"type": "post", "item": {"kind": "caption", "language": "en", "text": "` + strings.Repeat("x", 900) + `"}}`
		for range captions {
			w.api("east-1", "POST /activity", post, http.StatusOK)
		}
		w.Crash("east-2")
		w.ok(os.RemoveAll(filepath.Join(must(w.Config.Relay("east-2")).DataDir, "activity")))
		w.Restart("east-2")
		began := time.Now()
		got := strings.Count(w.api("east-2", "GET /activity", "", http.StatusOK), `"caption"`)
		if took := time.Since(began); got != captions || took > 900*time.Millisecond {
			t.Errorf("it has %d captions after %v", got, took)
		}
	})
}
