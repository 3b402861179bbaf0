package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReplyIsSharedOnlyWithinTheAgeThatItsRequestAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rounds := new(Service), 0
		handle := shared(func(*Service, *http.Request) any { rounds++; return rounds })
		for i, step := range []struct {
			wait        time.Duration
			url, header string
			round       int
		}{
			{0, "/a", "max-age=5", 1}, {time.Second, "/a", "max-age=5", 1}, {0, "/a?b", "max-age=5", 2}, {0, "/a", "", 3},
			{0, "/a", "max-age=0", 4}, {time.Second, "/a", "max-age=1", 5}, {0, "/a", "max-age=5", 5}, {5 * time.Second, "/a", "max-age=5", 6},
		} {
			time.Sleep(step.wait)
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, step.url, nil)
			request.Header.Set("Cache-Control", step.header)
			if round := handle(s, request); round != step.round {
				t.Errorf("request %d got round %v, want %d", i, round, step.round)
			}
		}
		time.Sleep(oldestShared)
		if synctest.Wait(); len(s.recent.byURL) > 0 {
			t.Error("replies are kept for good")
		}
	})
}
