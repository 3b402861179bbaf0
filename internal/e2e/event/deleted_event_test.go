package event

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

func TestADeletedSetUpLeavesEveryDisk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /access", `{"hosts": ["saved@secret.example"]}`, http.StatusNoContent)
		w.cut("west-1")
		w.unconfirmed("west-1", "PUT /access", `{"hosts": ["failed@secret.example"]}`)
		w.api("east-1", "PUT /access", `{"hosts": ["later@secret.example"]}`, http.StatusAccepted)
		w.heal()
		w.api("east-1", "DELETE /access", "", http.StatusNoContent)
		w.api("east-1", "DELETE /event", "", http.StatusNoContent)
		time.Sleep(2 * time.Second)
		for _, relay := range w.Config.Relays {
			for _, log := range append(must(filepath.Glob(filepath.Join(relay.DataDir, "*/*.log"))), filepath.Join(relay.DataDir, "moderation/rulings.log")) {
				if bytes.Contains(must(os.ReadFile(log)), []byte("secret")) {
					t.Errorf("%s has an address in %s", relay.Name, filepath.Base(log))
				}
			}
		}
	})
}

func TestAnEventBeginsBackstageThoughADeletedOneWentLive(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		for range 2 {
			w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
			w.answers("/backstage", "true")
			w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
			w.answers("/backstage", "false")
			w.api("east-1", "DELETE /event", "", http.StatusNoContent)
			w.answers("/backstage", "false")
		}
	})
}

func TestAResumeTokenStandsInForNoExpiredTokenOfAnotherMeeting(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		resume := w.attend("east-1", w.Token("ann", token.Audience)).ResumeToken()
		expired := must(token.Issue(w.Config.Key, token.Claims{Meeting: "board", Subject: "ann", Role: token.Audience, Expires: time.Now().Add(-time.Hour)}))
		if reply := w.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: expired, Resume: resume}); reply.Reason != protocol.BadToken {
			t.Errorf("the reply is %s %s", reply.Type, reply.Reason)
		}
	})
}

func TestOpeningAnEventPutsNobodyOnAirWhoRehearses(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
		w.join("west-1", "sam", token.Speaker)
		viewer := w.join("east-1", "eve", token.Audience)
		w.api("east-1", "PUT /event", `{"open": true}`, http.StatusNoContent)
		time.Sleep(3 * time.Second)
		w.gotNothing(viewer)
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		w.plays(viewer)
	})
}
