package admin_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// meeting has all that a path or a page could trip over.
const meeting = `Q&A / "<b>été</b>"?`

var meetingPath = "/meetings/" + url.PathEscape(meeting)

// world is east, hub and west in a chain, with a speaker in the east and a viewer in the west.
type world struct {
	*relaytest.Cluster
	t       *testing.T
	admin   string
	speaker *relaytest.Speaker
	viewer  *relaytest.Viewer
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{},
		relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "hub", Relays: 1}, relaytest.Region{Name: "west", Relays: 2})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	w.speaker = must(relaytest.Speak(t.Context(), w.client("east-1", "ada", token.Speaker)))
	t.Cleanup(w.speaker.Close)
	w.viewer = w.watch("west-2", "bob")
	w.viewer.Sees(t, w.speaker, protocol.High)
	return w
}

func (w *world) client(relay, subject string, role token.Role) client.Config {
	return client.Config{Relays: []string{w.URL(relay)}, Token: w.TokenFor(meeting, subject, role)}
}

func (w *world) watch(relay, subject string) *relaytest.Viewer {
	config := w.client(relay, subject, token.Audience)
	config.Slots, config.View = 2, &protocol.View{
		Stage: &protocol.Tile{Source: w.speaker.ID, Layer: protocol.High}, Tiles: []protocol.Tile{{Source: w.speaker.ID + 1}},
	}
	viewer := must(relaytest.Watch(w.t.Context(), config))
	w.t.Cleanup(viewer.Close)
	return viewer
}

func (w *world) adminToken(scope token.Scope, life time.Duration) string {
	return must(token.IssueAdmin(w.Config.Key, scope, time.Now().Add(life)))
}

func (w *world) request(relay, method, path, bearer string) (code int, body string) {
	request := must(http.NewRequestWithContext(w.t.Context(), method, w.HTTP(relay)+path, nil))
	if bearer != "" {
		request.Header.Set("Authorization", "Bearer "+bearer)
	}
	code, body, err := relaytest.Call(request)
	if err != nil {
		w.t.Fatal(err)
	}
	return code, body
}

// call also checks the reply against the OpenAPI file.
func (w *world) call(relay, method, path string, want int) string {
	w.t.Helper()
	code, body := w.request(relay, method, admin.Prefix+path, w.admin)
	if code != want {
		w.t.Fatalf("%s %s: %d, not %d: %s", method, path, code, want, body)
	}
	conforms(w.t, method, path, code, body)
	return body
}

func get[T any](w *world, relay, path string) (reply T) {
	w.t.Helper()
	if err := json.Unmarshal([]byte(w.call(relay, "GET", path, http.StatusOK)), &reply); err != nil {
		w.t.Fatal(err)
	}
	return reply
}

func TestAnyRelayAnswersForAll(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		for name := range w.Relays {
			status := get[admin.Status](w, name, "/status")
			if troubles := status.Troubles(); len(troubles) > 0 || status.AnsweredBy != name || len(status.Relays) != 4 ||
				!slices.Equal(status.Meetings, []admin.Summary{{Name: meeting, Clients: 2, Sources: 1, Relays: 2}}) {
				t.Fatalf("%s says:\n%s", name, status.Table())
			}
			for _, trunk := range status.Trunks {
				if there, back := trunk.Ways[0], trunk.Ways[1]; there.Carried.High != 1 || back.Carried.High != 0 || there.Rate <= 0 {
					t.Errorf("%s says:\n%s", name, status.Table())
				}
			}
		}
		for _, path := range []string{"/relays", "/trunks", "/meetings"} {
			w.call("hub-1", "GET", path, http.StatusOK)
		}
		if trees := get[admin.Trees](w, "hub-1", meetingPath); trees.Sources[0].Participant != "ada" || trees.Sources[0].Home != "east-1" || len(trees.Hops) < 2 {
			t.Errorf("got %+v", trees)
		}

		if err := w.Relays["east-1"].Close(); err != nil {
			t.Fatal(err)
		}
		status := get[admin.Status](w, "west-1", "/status")
		if !slices.Equal(status.Unreached, []string{"east-1"}) || status.Relays[0].Health != nil || !strings.Contains(status.Table(), "could not reach east-1") {
			t.Errorf("with east-1 down:\n%s", status.Table())
		}
		if body := w.call("west-1", "GET", "/meetings/other", http.StatusNotFound); !strings.Contains(body, "east-1") {
			t.Errorf("it does not say where the meeting could be: %s", body)
		}
		if body := w.call("west-1", "DELETE", meetingPath+"/attendees/ada", http.StatusAccepted); !strings.Contains(body, `"unreached":["east-1"]`) {
			t.Errorf("it does not say where the removal is not in force: %s", body)
		}
	})
}

func TestAnAttendeesPathAndReasons(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		var slots []string
		relaytest.Await(t, "the reason for the empty tile", func() bool {
			slots = nil
			for _, slot := range get[admin.Participant](w, "east-1", meetingPath+"/attendees/bob").Connections[0].Slots {
				text := fmt.Sprintf("%v %s:", slot.Playing, slot.Reason)
				for _, hop := range slot.Path {
					text += fmt.Sprintf(" %s>%s%v", hop.From, hop.To, hop.Layers)
				}
				slots = append(slots, text)
			}
			return slots[1] == "<nil> source_unknown:" && strings.HasPrefix(slots[0], "high :")
		})
		if !strings.HasPrefix(slots[0], "high : east-1>hub-1[low high] hub-1>west-") || !strings.HasSuffix(slots[0], ">west-2[low high]") {
			t.Errorf("the stage is %q", slots[0])
		}
		w.call("east-1", "GET", meetingPath+"/attendees/bo", http.StatusNotFound)
	})
}

func TestPagesListEveryConnectionOnce(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		for i, subject := range []string{"eve", "cy", "dee", "cy", "cyd"} {
			w.watch(w.Config.Relays[i%4].Name, subject)
		}
		pages := func(query string) (listed string) {
			for after := ""; ; listed += "|" {
				page := get[admin.Page](w, "hub-1", meetingPath+"/attendees?"+query+"&after="+after)
				for _, attendee := range page.Attendees {
					listed += " " + attendee.Participant
				}
				if after = page.Next; after == "" {
					return listed
				}
			}
		}
		for query, want := range map[string]string{
			"limit=3": " ada bob cy cy| cyd dee eve", "limit=1&prefix=cy": " cy cy| cyd", "": " ada bob cy cy cyd dee eve", "prefix=z": "",
		} {
			if got := pages(query); got != want {
				t.Errorf("%s: got %q, want %q", query, got, want)
			}
		}
		w.call("hub-1", "GET", meetingPath+"/attendees?prefix="+url.QueryEscape(strings.Repeat(`"`, 128))+"&after="+url.QueryEscape(strings.Repeat("\u2028", 42)), http.StatusOK)
		for _, query := range []string{"limit=0", "limit=1001", "limit=x", "after=%00", "prefix=" + strings.Repeat("x", 129)} {
			w.call("hub-1", "GET", meetingPath+"/attendees?"+query, http.StatusBadRequest)
		}
	})
}

func TestRemovalAndEnding(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		w.call("hub-1", "DELETE", meetingPath+"/attendees/bob", http.StatusNoContent)
		relaytest.Await(t, "the viewer to be put out", func() bool { return w.viewer.Err() != nil })
		if w.speaker.Err() != nil {
			t.Fatal(w.speaker.Err())
		}
		w.call("east-1", "POST", meetingPath+"/attendees/bob/readmit", http.StatusNoContent)
		again := w.watch("east-1", "bob")
		w.call("west-1", "DELETE", meetingPath, http.StatusNoContent)
		relaytest.Await(t, "the meeting to be over", func() bool {
			return again.Err() != nil && w.speaker.Err() != nil && len(get[admin.Status](w, "hub-1", "/status").Meetings) == 0
		})
	})
}

func TestNothingIsOpenWithoutTheRightToken(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		readOnly := w.adminToken(token.Read, time.Hour)
		wrong := []string{
			"", "x", w.TokenFor(meeting, "ada", token.Host), w.adminToken(token.Admin, -time.Minute),
			must(token.IssueAdmin([32]byte{1}, token.Admin, time.Now().Add(time.Hour))),
		}
		requests := []string{"GET /metrics", "GET /debug/pprof/", "GET /debug/pprof/heap", "GET " + admin.Prefix + "/openapi.yaml"}
		for _, operation := range admin.Operations() {
			filled := strings.NewReplacer(" ", " "+admin.Prefix, "{meeting}", url.PathEscape(meeting), "{participant}", "bob", "{role}", "speaker", "{kind}", "camera", "{source}", "1",
				"{recording}", "20270201-160000-1a2b3c4d", "{piece}", "0", "{count}", "1")
			requests = append(requests, filled.Replace(operation))
		}
		for _, request := range requests {
			method, path, _ := strings.Cut(request, " ")
			for i, bearer := range wrong {
				if code, body := w.request("hub-1", method, path, bearer); code != http.StatusUnauthorized {
					t.Errorf("%s with wrong token %d: %d %s", request, i, code, body)
				}
			}
			want := http.StatusOK
			if method != http.MethodGet || strings.HasPrefix(path, "/debug") {
				want = http.StatusForbidden
			} else if strings.Contains(path, "/recordings/") {
				want = http.StatusNotFound
			}
			if code, _ := w.request("hub-1", method, path, readOnly); code != want {
				t.Errorf("%s with a read-only token: %d", request, code)
			}
		}
		if code, _ := w.request("hub-1", "GET", "/debug/pprof/heap", w.admin); code != http.StatusOK {
			t.Errorf("a profile: %d", code)
		}
		if _, err := token.Verify(w.Config.Key, w.admin, time.Now()); err == nil {
			t.Error("an admin token opens a meeting")
		}
	})
}
