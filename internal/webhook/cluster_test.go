package webhook_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/visits"
	"trunkline/internal/webhook"
)

// The receiver has only the first.
var secrets = [][]byte{[]byte("the secret of a test's own receiver"), []byte("the secret that is to take its place")}

// receiver is an application that checks signatures, and knows a repeat by its id.
type receiver struct {
	t *testing.T

	mu       sync.Mutex
	refusing bool
	tried    []string // ids, each once
	taken    []string
	story    []string
	visits   []visits.Record
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	mac, id := hmac.New(sha256.New, secrets[0]), request.Header.Get("Webhook-Id")
	_, _ = fmt.Fprintf(mac, "%s.%s.%s", id, request.Header.Get("Webhook-Timestamp"), body)
	var event webhook.Event
	if json.Unmarshal(body, &event) != nil || event.ID != id || request.URL.Path != "/hook" ||
		!slices.Contains(strings.Split(request.Header.Get("Webhook-Signature"), " "), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))) {
		r.t.Errorf("a wrong request to %s: %v %s", request.URL, request.Header, body)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.tried, id) {
		r.tried = append(r.tried, id)
	}
	if r.refusing || slices.ContainsFunc(event.Visits, func(v visits.Record) bool { return v.Participant == "unwanted" }) {
		http.Redirect(w, request, "/elsewhere", http.StatusTemporaryRedirect)
	} else if !slices.Contains(r.taken, id) {
		r.visits = append(r.visits, event.Visits...)
		if r.taken, r.story = append(r.taken, id), append(r.story, event.Type); event.Source != nil {
			r.story = append(r.story, event.Source.Participant)
		}
	}
}

func (r *receiver) await(what string, done func() bool) {
	r.t.Helper()
	relaytest.Await(r.t, what, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return done()
	})
}

func TestEventsKeepTheirIDsAsReportersGoAndComeBack(t *testing.T) {
	t.Run("a join between two of the reporter's ticks", func(t *testing.T) { reportersGoAndComeBack(t, 250*time.Millisecond, 0) })
	// A new cluster is ready at a tick. If that parts the two starts, the second is not made yet, and waits for the missing relays.
	t.Run("a join at a tick", func(t *testing.T) { reportersGoAndComeBack(t, 0, 2*time.Second) })
}

func reportersGoAndComeBack(t *testing.T, joinAfter, morePatience time.Duration) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		app := &receiver{t: t, refusing: true}
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 3})
		c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets}
		c.StartAll()
		time.Sleep(joinAfter)
		speaker, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.URL("west-1")}, Token: c.Token("ada", token.Speaker)})
		if err != nil {
			t.Fatal(err)
		}
		defer speaker.Close()
		app.await("a first try", func() bool { return len(app.tried) > 0 })

		for _, name := range []string{"east-1", "west-1"} { // the reporter, and the sender's home
			if err := c.Relays[name].Close(); err != nil {
				t.Fatal(err)
			}
		}
		app.await("the receiver to recover", func() bool { app.refusing = false; return true })
		recovered := time.Now()
		app.await("the event that was tried", func() bool { return len(app.taken) > 0 })
		time.Sleep(morePatience)
		app.await("both starts", func() bool { return len(app.taken) >= 2 })
		if took := time.Since(recovered); took > relaytest.Patience+morePatience {
			t.Errorf("both starts took %v", took)
		}
		c.Restart("east-1")
		c.Restart("west-1")
		relaytest.Await(t, "the first relay", c.Relays["east-1"].Ready)
		if err := speaker.Leave(t.Context()); err != nil {
			t.Fatal(err)
		}
		app.await("the end", func() bool { return slices.Contains(app.story, webhook.MeetingEnded) })

		app.mu.Lock()
		defer app.mu.Unlock()
		if got := fmt.Sprint(app.story); got != "[meeting.started source.started ada source.ended ada meeting.ended]" || !slices.Equal(app.tried, app.taken) {
			t.Errorf("the story is %s; tried %v, taken %v", got, app.tried, app.taken)
		}
	})
}

// Each region is stopped as soon as it has had a sender, and no two ever run together until the end.
func TestWhatPassesOnLoneRegionsIsReportedFromTheirDisks(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		app := &receiver{t: t}
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3}, relaytest.Region{Name: "south", Relays: 3})
		c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets}
		names := []string{"east", "west", "south"}
		each := func(region string, do func(name string)) {
			for n := range 3 {
				do(fmt.Sprint(region, "-", n+1))
			}
		}
		c.StartAll() // or none would be ready alone
		for _, relay := range c.Relays {
			_ = relay.Close()
		}
		for _, name := range names {
			each(name, func(name string) { c.Restart(name) })
			relaytest.Await(t, name, c.Relays[name+"-1"].Ready)
			speaker, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.URL(name + "-1")}, Token: c.Token(name, token.Speaker)})
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(100 * time.Millisecond)
			if err := speaker.Leave(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Millisecond)
			each(name, func(name string) { _ = c.Relays[name].Close() })
			time.Sleep(10 * time.Second)
		}
		var want []string
		for _, name := range names {
			each(name, func(name string) { c.Restart(name) })
			want = append(want, webhook.MeetingStarted, webhook.SourceStarted, name, webhook.SourceEnded, name, webhook.MeetingEnded)
		}
		time.Sleep(15 * time.Second)
		app.mu.Lock()
		defer app.mu.Unlock()
		if !slices.Equal(app.story, want) {
			t.Error("the story is", app.story)
		}
	})
}

func TestAMeetingDoesNotEndWhileRelaysThatHaveBootedAdmitNobody(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		app := &receiver{t: t}
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets}
		c.StartAll()
		viewer, err := relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("ada", token.Audience)})
		if err != nil {
			t.Fatal(err)
		}
		defer viewer.Close()
		app.await("the start", func() bool { return len(app.story) > 0 })
		for _, relay := range slices.Backward(c.Config.Relays) {
			if err := c.Relays[relay.Name].Close(); err != nil {
				t.Fatal(err)
			}
		}
		c.Restart("east-1")
		c.Restart("east-2")
		time.Sleep(20 * time.Second)
		c.Restart("east-3")
		time.Sleep(time.Minute)
		app.mu.Lock()
		defer app.mu.Unlock()
		if len(app.story) != 1 {
			t.Errorf("the receiver has %q", app.story)
		}
	})
}
