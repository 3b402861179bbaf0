package event

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/signin"
	"trunkline/internal/config"
	"trunkline/internal/lab/mockprovider"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestARewrittenListPutsOutOnlyThoseWhomItLacks(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, provider := describe(t), mockprovider.Start(t)
		w.Amend(func(f *config.File) { f.SignIn = provider.SignIn })
		w.startLed()
		signIn := func(name string, groups ...string) string {
			provider.Next(name, groups...)
			return w.signInStep("east-1", signin.FinishPath, w.visitProvider("east-1"), http.StatusOK).Token
		}
		var groups []string
		for i := range 200 { // the most that Entra lists
			groups = append(groups, fmt.Sprintf("%036d", i))
		}
		w.api("east-1", "PUT /access", `{"audience": ["*"]}`, http.StatusNoContent)
		gils := signIn("Gil", append(groups, "/staff")...)
		gil, temp := w.attend("west-1", gils), w.attend("east-2", signIn("Tom", "temps"))
		stays := func(rule string) {
			t.Helper()
			w.api("east-1", "PUT /access", fmt.Sprintf(`{"audience": [%q]}`, rule), http.StatusNoContent)
			time.Sleep(time.Second)
			if reload := w.refusalOf("west-2", gils); gil.Err() != nil || reload != "" {
				t.Fatalf("under %s, the session has %v, and a reload %q", rule, gil.Err(), reload)
			}
		}
		stays("*@Firm.example")
		w.ok(temp.Err())
		stays("group:staff")
		w.awaitEnd(temp, protocol.BadToken)
		stays("gil@firm.example")
		stays("id:id-gil")
		w.api("east-1", "PUT /access", `{"audience": ["group:temps", "*@other.example"]}`, http.StatusNoContent)
		w.awaitEnd(gil, protocol.BadToken)
	})
}
