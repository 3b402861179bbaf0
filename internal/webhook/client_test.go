package webhook

import (
	"encoding/base64"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/config"
)

// The example is the one in the tests of the Standard Webhooks libraries.
func TestSignature(t *testing.T) {
	const want = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
	secret, _ := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	sign := func(secrets ...[]byte) string {
		return signatures(secrets, "msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`))
	}
	if got := sign(secret); got != want {
		t.Errorf("got %s", got)
	}
	if got := strings.Split(sign([]byte("another"), secret), " "); len(got) != 2 || got[0] == want || got[1] != want {
		t.Errorf("two secrets give %q", got)
	}
}

type answer struct {
	takes      time.Duration
	status     int
	retryAfter string
}

func (a answer) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(a.takes):
		return &http.Response{StatusCode: a.status, Header: http.Header{"Retry-After": {a.retryAfter}}, Body: http.NoBody}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func TestAnswersAreReadAsTheSpecificationSays(t *testing.T) {
	for _, test := range []struct {
		answer
		taken, gone bool
		wait        time.Duration
	}{
		{answer: answer{15 * time.Second, 204, "60"}, taken: true},
		{answer: answer{31 * time.Second, 200, ""}},
		{answer: answer{0, 410, ""}, gone: true},
		{answer: answer{0, 429, "60"}, wait: time.Minute},
		{answer: answer{0, 503, "Sat, 01 Jan 2000 00:02:00 GMT"}, wait: 2 * time.Minute},
		{answer: answer{0, 503, "Fri, 31 Dec 1999 00:00:00 GMT"}},
		{answer: answer{0, 503, "-5"}},
		{answer: answer{0, 503, "soon"}},
		{answer: answer{0, 503, "99999999999999999999"}, wait: (1<<32 - 1) * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(config.WebhookTarget{URL: "http://app.test/hook?secret"})
			c.Transport = test.answer
			got := c.post(t.Context(), Event{})
			if (got.Err == nil) != test.taken || got.Gone != test.gone || got.RetryAfter != test.wait || got.Err != nil && strings.Contains(got.Err.Error(), "secret") {
				t.Errorf("%+v gives %+v", test.answer, got)
			}
		})
	}
}
