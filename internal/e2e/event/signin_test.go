package event

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/signin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/mockprovider"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func (w *world) signInStep(relay, path string, form url.Values, want int) (reply signin.Reply) {
	w.t.Helper()
	form["meeting"], form["redirect_uri"], form["state"] = []string{relaytest.Meeting}, []string{"https://meet.example/"}, []string{"s"}
	request := must(http.NewRequestWithContext(w.t.Context(), http.MethodPost, w.HTTP(relay)+path, strings.NewReader(form.Encode())))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	code, body, err := relaytest.Call(request)
	if err != nil || code != want || json.Unmarshal([]byte(body), &reply) != nil || (reply.Error == "") != (want == http.StatusOK) {
		w.t.Fatalf("%s at %s: %d, not %d: %s %v", path, relay, code, want, body, err)
	}
	return reply
}

// visitProvider returns what a browser then has.
func (w *world) visitProvider(relay string) url.Values {
	w.t.Helper()
	started := w.signInStep(relay, signin.StartPath, url.Values{}, http.StatusOK)
	response, err := http.DefaultTransport.RoundTrip(must(http.NewRequestWithContext(w.t.Context(), http.MethodGet, started.URL, nil)))
	w.ok(err)
	defer response.Body.Close()
	if !strings.Contains(started.URL, "code_challenge_method=S256") || strings.Contains(started.URL, started.Verifier) {
		w.t.Fatal("no PKCE in", started.URL)
	}
	return url.Values{"code": must(response.Location()).Query()["code"], "verifier": {started.Verifier}}
}

func TestASignInEndsOnAnyRelayAndOnlyForThoseOnTheList(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, provider := describe(t), mockprovider.Start(t)
		w.Amend(func(f *config.File) { f.SignIn = provider.SignIn })
		w.startLed()
		w.signInStep("east-1", signin.StartPath, url.Values{}, http.StatusNotFound)
		w.api("east-1", "PUT /access", `{"hosts": ["hana@firm.example"], "captioners": ["id:id-hana"], "audience": ["group:staff"]}`, http.StatusNoContent)
		finish := func(form url.Values, want int) (claims token.Claims) {
			t.Helper()
			claims, _ = token.Verify(w.Config.Key, w.signInStep("west-2", signin.FinishPath, form, want).Token, time.Now())
			return claims
		}

		provider.Next("Hana Sato", "staff")
		form := w.visitProvider("east-1")
		w.Crash("east-1")
		if got := finish(form, http.StatusOK); got.Subject != "id-hana" || got.Name != "Hana Sato" || got.Role != token.Host || !got.Captions || got.Meeting != relaytest.Meeting {
			t.Errorf("the token says %+v", got)
		}
		finish(form, http.StatusUnauthorized)

		provider.Next("Hana Sato")
		stolen := w.visitProvider("east-2")
		provider.Next("Eve", "choir")
		form = w.visitProvider("east-2")
		stolen["verifier"] = form["verifier"]
		finish(stolen, http.StatusUnauthorized)
		finish(form, http.StatusForbidden)

		w.api("east-2", "DELETE ", "", http.StatusAccepted)
		provider.Next("Gil", "staff")
		signed := w.signInStep("east-3", signin.FinishPath, w.visitProvider("west-1"), http.StatusOK).Token
		if got := w.Attend("west-3", protocol.Message{Type: protocol.Join, Token: signed}).Expect(protocol.Standing); got.Role != token.Audience {
			t.Errorf("after an ending, the link gives %+v", got)
		}

		provider.Next("Gil", "staff")
		form = w.visitProvider("west-1")
		w.ok(provider.Server.Close())
		finish(form, http.StatusServiceUnavailable)
	})
}

func TestATokenOfSomebodyWhoIsTakenOffTheListBeginsNoSession(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, provider := describe(t), mockprovider.Start(t)
		w.Amend(func(f *config.File) { f.SignIn = provider.SignIn })
		w.startLed()
		signIn := func(name string) string {
			provider.Next(name, "all staff")
			return w.signInStep("east-1", signin.FinishPath, w.visitProvider("east-1"), http.StatusOK).Token
		}
		expect := func(signed string, want protocol.Reason) {
			t.Helper()
			if got := w.refusalOf("west-2", signed); got != want {
				t.Errorf("the token gets %q, not %q", got, want)
			}
		}
		w.api("east-1", "PUT /access", `{"hosts": ["hana@firm.example"], "audience": ["group:all staff"]}`, http.StatusNoContent)
		hana, gil := signIn("Hana Sato"), signIn("Gil")
		present := w.attend("east-3", hana)
		time.Sleep(time.Second)
		hana = signIn("Hana Sato")
		w.ok(present.Renew(t.Context(), hana))
		w.api("east-1", "PUT /access", `{"hosts": ["ada@firm.example"], "audience": ["group:all staff"]}`, http.StatusNoContent)
		w.awaitEnd(present, protocol.BadToken)
		expect(hana, protocol.BadToken)
		expect(gil, "")
		demoted := w.Attend("east-2", protocol.Message{Type: protocol.Join, Token: signIn("Hana Sato")})
		resumed := w.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: hana, Resume: demoted.Expect(protocol.Answer).Resume})
		if renewed := demoted.Ask(protocol.Message{Type: protocol.Renew, Token: hana}); renewed.Reason != protocol.BadToken || resumed.Reason != protocol.BadToken {
			t.Errorf("in a later session, the old token gets %q at a renewal and %q at a resume", renewed.Reason, resumed.Reason)
		}
		w.api("east-1", "PUT /access", `{"audience": ["*"]}`, http.StatusNoContent)
		expect(gil, "")
		w.cut(west...)
		time.Sleep(10 * time.Second)
		w.api("east-1", "PUT /access", `{"hosts": ["gil@firm.example"]}`, http.StatusAccepted)
		expect(signIn("Gil"), "")
		w.api("east-1", "DELETE /access", "", http.StatusAccepted)
		w.heal()
		expect(gil, protocol.BadToken)
	})
}

func TestASessionEndsWithItsPlaceOnTheList(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, provider := describe(t), mockprovider.Start(t)
		w.Amend(func(f *config.File) { f.SignIn = provider.SignIn })
		w.startLed()
		signIn := func(name string) string {
			provider.Next(name)
			return w.signInStep("east-1", signin.FinishPath, w.visitProvider("east-1"), http.StatusOK).Token
		}
		w.api("east-1", "PUT /access", `{"speakers": ["ada@firm.example", "bo@firm.example"], "audience": ["gil@firm.example"]}`, http.StatusNoContent)
		bos := signIn("Bo")
		promoted, covered, dropped := w.attend("west-1", signIn("Ada")), w.attend("west-1", signIn("Gil")), w.attend("east-2", bos)
		resume := w.Attend("east-3", protocol.Message{Type: protocol.Join, Token: bos}).Expect(protocol.Answer).Resume
		w.api("east-1", "PUT /access", `{"hosts": ["ada@firm.example"], "audience": ["*@firm.example"]}`, http.StatusNoContent)
		w.awaitEnd(dropped, protocol.BadToken)
		if got := w.Dial("west-3").Ask(protocol.Message{Type: protocol.GetICEServers, Token: bos, Resume: resume}); got.Reason != protocol.BadToken {
			t.Errorf("a resume gets %+v", got)
		}
		w.Crash(promoted.Relay().Name)
		time.Sleep(5 * time.Second)
		w.ok(promoted.Err())
		w.ok(covered.Err())
		w.api("east-1", "DELETE /access", "", http.StatusAccepted)
		w.awaitEnd(promoted, protocol.BadToken)
		w.awaitEnd(covered, protocol.BadToken)
	})
}

func TestAnInterpreterSignsInAndScreensOutlastANewList(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, provider := describe(t), mockprovider.Start(t)
		w.Amend(func(f *config.File) { f.SignIn = provider.SignIn })
		w.startLed()
		for _, bad := range []string{"kenji@firm.example", "ja=", "=*", "j_a=*", "ja=kenji"} {
			w.api("east-1", "PUT /access", `{"interpreters": ["`+bad+`"]}`, http.StatusBadRequest)
		}
		screen := func() int {
			form := url.Values{"meeting": {relaytest.Meeting}, "secret": {"secret"}}
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, w.HTTP("west-1")+signin.ScreenPath, strings.NewReader(form.Encode())))
			request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
			code, _, _ := relaytest.Call(request)
			return code
		}
		w.api("east-1", "PUT /access", `{"screens": {"Oslo": "`+access.ScreenDigest("secret")+`"}}`, http.StatusNoContent)
		w.api("west-2", "PUT /access", `{"interpreters": ["es=ana@firm.example", "PT-br = kenji@firm.example"], "audience": ["*"]}`, http.StatusNoContent)
		provider.Next("Kenji")
		signed := w.signInStep("east-1", signin.FinishPath, w.visitProvider("east-1"), http.StatusOK).Token
		if got := must(token.Verify(w.Config.Key, signed, time.Now())); got.Role != token.Interpreter || got.Language != "pt-BR" {
			t.Errorf("the token says %+v", got)
		}
		w.api("east-1", "PUT /access", `{"interpreters": ["pt-BR=*@firm.example"]}`, http.StatusNoContent)
		if got := w.refusalOf("west-2", signed); got != "" || screen() != http.StatusOK {
			t.Errorf("under a list that still names them, the token gets %q, and the screen %d", got, screen())
		}
		w.api("east-1", "PUT /access", `{"interpreters": ["ja=kenji@firm.example"], "screens": {}}`, http.StatusNoContent)
		if got := w.refusalOf("west-2", signed); got != protocol.BadToken || screen() != http.StatusForbidden {
			t.Errorf("for another language, the token gets %q, and a revoked screen %d", got, screen())
		}
	})
}
