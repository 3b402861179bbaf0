package event

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/signin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/mockprovider"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/visits/visitreport"
	"trunkline/protocol"
)

// as makes a request such as "GET /status" with a token.
func (w *world) as(bearer, relay, what, body string, want int, headers ...string) string {
	w.t.Helper()
	method, path, _ := strings.Cut(what, " ")
	request := must(http.NewRequestWithContext(w.t.Context(), method, w.HTTP(relay)+admin.Prefix+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+bearer)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	code, reply, err := relaytest.Call(request)
	if err != nil || code != want && (want != http.StatusNoContent || code != http.StatusAccepted) {
		w.t.Fatalf("%s at %s: %d, not %d: %s %v", what, relay, code, want, reply, err)
	}
	return reply
}

func decoded[T any](text string) (value T) {
	must(0, json.Unmarshal([]byte(text), &value))
	return value
}

func (w *world) signInToOrganise(want int) string {
	w.t.Helper()
	post := func(path string, form url.Values, want int) signin.Reply {
		form["organise"], form["redirect_uri"], form["state"] = []string{"1"}, []string{"https://meet.example/"}, []string{"s"}
		request := must(http.NewRequestWithContext(w.t.Context(), http.MethodPost, w.HTTP("east-2")+path, strings.NewReader(form.Encode())))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		code, body, err := relaytest.Call(request)
		if err != nil || code != want {
			w.t.Fatalf("%s: %d, not %d: %s %v", path, code, want, body, err)
		}
		return decoded[signin.Reply](body)
	}
	started := post(signin.StartPath, url.Values{}, http.StatusOK)
	response, err := http.DefaultTransport.RoundTrip(must(http.NewRequestWithContext(w.t.Context(), http.MethodGet, started.URL, nil)))
	w.ok(err)
	defer response.Body.Close()
	return post(signin.FinishPath, url.Values{"code": must(response.Location()).Query()["code"], "verifier": {started.Verifier}}, want).Token
}

func TestAnOrganiserHasTheirOwnEventsAndNobodyElses(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, provider := describe(t), mockprovider.Start(t)
		provider.SignIn.Organisers = []string{"olga@firm.example", "group:comms"}
		w.Amend(func(f *config.File) { f.SignIn = provider.SignIn })
		w.startLed()
		provider.Next("Eve", "choir")
		w.signInToOrganise(http.StatusForbidden)
		provider.Next("Olga")
		olga := w.signInToOrganise(http.StatusOK)
		provider.Next("Pat", "comms")
		pat := w.signInToOrganise(http.StatusOK)

		const hers, event = "/organisers/id-olga/events", `{"title": "All-hands <b>Q1"}`
		create := func(bearer, relay, path string) string {
			return decoded[admin.Organised](w.as(bearer, relay, "POST "+path, event, http.StatusOK, admin.SequenceHeader, "page:1")).Meeting
		}
		name := create(olga, "east-1", hers)
		w.Crash("east-1")
		time.Sleep(3 * time.Second)
		if again, his := create(olga, "west-1", hers), create(pat, "west-1", "/organisers/id-pat/events"); again != name || his == name || !strings.HasPrefix(name, "all-hands-b-q1-") {
			t.Fatalf("her event is %s, its repeat %s, and his %s", name, again, his)
		}
		if list := decoded[admin.Events](w.as(olga, "west-2", "GET "+hers, "", http.StatusOK)).Events; len(list) != 1 || list[0].Meeting != name || list[0].Event.Title != "All-hands <b>Q1" || list[0].Live {
			t.Errorf("her list is %+v", list)
		}
		own := "/meetings/" + name
		w.as(olga, "west-3", "PUT "+own+"/access", `{"audience": ["*@firm.example"]}`, http.StatusNoContent)
		for _, what := range []string{
			"GET " + hers, "POST " + hers, "DELETE " + hers + "/" + name, "PUT /organisers/id-pat/events/" + name, "GET /organisers/-/events?participant=id-olga",
			"GET " + own + "/access", "POST " + own + "/ticket", "DELETE " + own, "GET /meetings/-/report?meeting=" + name, "PUT /meetings/unused/event",
			"GET /status", "GET /meetings", "GET /people", "POST /relays/west-3/drain", "POST /recover",
		} {
			w.as(pat, "west-3", what, event, http.StatusForbidden)
		}
		ticket := decoded[admin.Ticket](w.as(olga, "west-3", "POST "+own+"/ticket", "", http.StatusOK)).Token
		guest := decoded[admin.Ticket](w.as(olga, "west-3", "POST "+own+"/ticket", `{"name": "Gil", "role": "speaker"}`, http.StatusOK)).Token
		for signed, role := range map[string]protocol.Role{ticket: token.Host, guest: token.Speaker} {
			if got := w.Attend("west-1", protocol.Message{Type: protocol.Join, Token: signed}).Expect(protocol.Standing); got.Role != role || got.Event.Title != "All-hands <b>Q1" {
				t.Errorf("a ticket for a %s gives %+v", role, got)
			}
		}
		w.as(ticket, "west-3", "GET "+own+"/access", "", http.StatusUnauthorized)

		t.Log("an operator hands it over, and takes a rule out")
		operator := must(token.IssueAdmin(w.Config.Key, token.Admin, time.Now().Add(time.Hour)))
		w.as(operator, "east-2", "PUT /organisers/id-pat/events/"+name, "", http.StatusNoContent)
		w.as(operator, "east-2", "DELETE "+hers+"/"+name, "", http.StatusNoContent)
		w.as(pat, "west-3", "GET "+own+"/access", "", http.StatusOK)
		w.as(olga, "west-3", "GET "+own+"/access", "", http.StatusForbidden)
		provider.SignIn.Organisers = provider.SignIn.Organisers[:1]
		w.Amend(func(f *config.File) { f.SignIn = provider.SignIn })
		w.Restart("east-1")
		w.as(pat, "east-1", "GET "+own+"/access", "", http.StatusUnauthorized)
	})
}

func TestAResetLeavesNothingOfARehearsalButItsHiddenRecording(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.api("east-1", "POST /reset", "", http.StatusNotFound)
		w.ok(w.host.GoLive(t.Context()))
		w.api("east-1", "PUT /event", `{"title": "Results", "publish": true}`, http.StatusNoContent)
		segment := w.record()
		w.api("east-1", "POST /activity", `{"type": "post", "item": {"kind": "chat", "text": "testing, testing"}}`, http.StatusOK)
		w.api("west-1", "POST /reset", "", http.StatusNoContent, admin.SequenceHeader, "page:1")
		viewer := w.Token("eve", token.Audience)
		w.opens("after a reset", segment, false, viewer)
		w.opens("after a reset", segment, true, w.Token("hana", token.Host))
		w.api("west-1", "GET /report", "", http.StatusNotFound)
		if sheet := w.api("west-1", "GET /activity.csv", "", http.StatusOK); strings.Contains(sheet, "testing") {
			t.Error("the questions are", sheet)
		}
		if got := w.Attend("west-1", protocol.Message{Type: protocol.Join, Token: viewer}).Expect(protocol.Standing); got.Over || got.Backstage == 0 || got.Event.Title != "Results" {
			t.Errorf("the audience is told %+v", got)
		}

		t.Log("a repeat comes during the real event")
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		w.api("east-1", "POST /activity", `{"type": "post", "item": {"kind": "chat", "text": "for real"}}`, http.StatusOK)
		w.api("west-2", "POST /reset", "", http.StatusPreconditionFailed, admin.SequenceHeader, "page:1")
		if sheet := w.api("west-1", "GET /activity.csv", "", http.StatusOK); !strings.Contains(sheet, "for real") {
			t.Error("the questions are", sheet)
		}
	})
}

func TestAReportHasAddressesAndThoseWhoWatchedTheReplay(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		signedIn := func(name string) string {
			return must(token.Issue(w.Config.Key, token.Claims{Meeting: relaytest.Meeting, Subject: name, Role: token.Audience, Traits: "\n=" + name + "@firm.example", Expires: time.Now().Add(time.Hour)}))
		}
		w.attend("west-1", signedIn("gil"))
		w.attend("west-1", signedIn("ida"))
		segment := w.record()
		for _, bearer := range []string{signedIn("gil"), signedIn("lee"), w.Token("hana", token.Host)} {
			for _, relay := range []string{"west-2", "west-2", "east-3"} {
				w.ask(relay, bearer, segment)
			}
		}
		w.ask("west-2", signedIn("ida"), "")
		time.Sleep(2 * time.Second)
		w.Crash("west-2")
		w.Crash("east-3")
		time.Sleep(3 * time.Second)
		if report := decoded[visitreport.Report](w.api("east-1", "GET /report", "", http.StatusOK)); report.Replay != (visitreport.Replay{People: 2, Absent: 1}) || report.All.People != 5 {
			t.Errorf("the report has %+v and %+v", report.Replay, report.All)
		}
		rows := map[string]string{}
		for line := range strings.Lines(w.api("east-1", "GET /report.csv", "", http.StatusOK)) {
			cells := strings.Split(strings.TrimSpace(line), ",")
			rows[cells[0]] = strings.Join([]string{cells[2], cells[len(cells)-2], cells[len(cells)-1][:min(4, len(cells[len(cells)-1]))]}, " ")
		}
		year := time.Now().Format("2006")
		for who, want := range map[string]string{"gil": "audience '=gil@firm.example " + year, "ida": "audience '=ida@firm.example ", "lee": "replay '=lee@firm.example " + year, "hana": "host  "} {
			if rows[who] != want {
				t.Errorf("%s has %q, and not %q", who, rows[who], want)
			}
		}
	})
}

func TestARepeatedCreationChangesNoEventThatWasTakenAway(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const hers = "/organisers/olga/events"
		issue := func(b token.Bearer) string { return must(b.Issue(w.Config.Key, time.Now().Add(time.Hour))) }
		olga, operator := issue(token.Bearer{Scope: token.Organise, Subject: "olga"}), issue(token.Bearer{Scope: token.Admin})
		name := decoded[admin.Organised](w.as(olga, "east-1", "POST "+hers, `{"title": "Results"}`, http.StatusOK, admin.SequenceHeader, "page:1")).Meeting
		w.as(operator, "east-1", "DELETE "+hers+"/"+name, "", http.StatusNoContent)
		for i := range 20 { // after which her first request is forgotten
			w.as(operator, "east-1", "PUT /meetings/"+name+"/event", fmt.Sprintf(`{"title": "Draft %d"}`, i), http.StatusNoContent, admin.SequenceHeader, fmt.Sprintf("tab-%d:1", i))
		}
		w.as(olga, "west-1", "POST "+hers, `{"title": "Results", "open": true, "publish": true}`, http.StatusPreconditionFailed, admin.SequenceHeader, "page:1")
		if event := w.as(operator, "west-1", "GET /meetings/"+name+"/event", "", http.StatusOK); !strings.Contains(event, "Draft 19") {
			t.Error("the event is now", event)
		}
	})
}

func TestAnOrganiserReachesNoRecordingOfAnotherMeetingByItsID(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		segment := w.record()
		olga := must(token.Bearer{Scope: token.Organise, Subject: "olga"}.Issue(w.Config.Key, time.Now().Add(time.Hour)))
		own := "/meetings/" + decoded[admin.Organised](w.as(olga, "east-1", "POST /organisers/olga/events", `{"title": "Mine"}`, http.StatusOK)).Meeting
		path := own + "/recordings/" + w.id
		for _, what := range []string{"", "/cuts", "/export", "/pieces/" + w.contents("east-1").Pieces[0].Name} {
			w.as(olga, "east-1", "GET "+path+what, "", http.StatusNotFound)
		}
		w.opens("with her own ticket", segment, false, decoded[admin.Ticket](w.as(olga, "east-1", "POST "+own+"/ticket", "", http.StatusOK)).Token)
		w.Crash(w.other(w.onDisk()...)) // so nothing proves that her meeting has no such recording
		time.Sleep(15 * time.Second)
		for _, what := range []string{"PUT %s/cuts", "DELETE %s/published", "DELETE %s"} {
			w.as(olga, w.onDisk()[0], fmt.Sprintf(what, path), `{"cuts": [{"from_s": 0}]}`, http.StatusNoContent)
		}
		time.Sleep(15 * time.Second)
		if code, _ := w.ask(w.onDisk()[0], w.Token("eve", token.Audience), segment); code != http.StatusOK {
			t.Error("its own viewer gets", code)
		}
	})
}
