package admin_test

import (
	"net/http"
	"testing"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAQueryThatNamesNobodyIsRefused(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
		bearer := w.adminToken(token.Admin, relaytest.Patience*10)
		for _, query := range []string{"participant=", "participant=a;b", "participant=100%", "subject=bob", "participant=a&participant=b"} {
			if code, body := w.request("east-1", http.MethodDelete, admin.Prefix+"/meetings/m/attendees/-?"+query, bearer); code != http.StatusBadRequest {
				t.Errorf("%s: %d %s", query, code, body)
			}
		}
	})
}

// A redirect to the cleaned path would be to another request: each of these would end a meeting.
func TestAPathWithADotOrAnEmptyNameIsRefused(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
		bearer := w.adminToken(token.Admin, relaytest.Patience*10)
		for _, path := range []string{"/meetings/m/attendees/..", "/meetings//pin", "/meetings/./pin"} {
			if code, body := w.request("east-1", http.MethodDelete, admin.Prefix+path, bearer); code != http.StatusBadRequest {
				t.Errorf("%s: %d %s", path, code, body)
			}
		}
	})
}

func TestAChangeWithANameTooManyOrTooFewIsRefused(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
		bearer := w.adminToken(token.Admin, relaytest.Patience*10)
		for _, path := range []string{
			admin.Prefix + "/meetings/-/attendees/-?meeting=k",
			admin.Prefix + "/meetings/-/attendees/-?participant=bob",
			admin.Prefix + "/meetings/-/attendees/-?meeting=R&D&participant=fay",
			admin.Prefix + "/meetings/k/attendees/-?meeting=j&participant=erin",
			admin.Prefix + "/meetings/k?participant=bob",
			"/" + admin.Prefix + "/meetings/k/attendees/..",
		} {
			if code, body := w.request("east-1", http.MethodDelete, path, bearer); code != http.StatusBadRequest {
				t.Errorf("%s: %d %s", path, code, body)
			}
		}
	})
}

// Go gives up the escapes of a path that is only partly encoded, so this would be an unmute of "é".
func TestAPartlyEncodedNameIsNotSplitAtItsSlashes(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
		request := must(http.NewRequestWithContext(t.Context(), http.MethodDelete, w.HTTP("east-1"), nil))
		request.URL.Opaque = admin.Prefix + "/meetings/m/attendees/é%2Fmuted%2Fcamera"
		request.Header.Set("Authorization", "Bearer "+w.adminToken(token.Admin, relaytest.Patience*10))
		if code, body, err := relaytest.Call(request); code != http.StatusBadRequest {
			t.Errorf("%d %s %v", code, body, err)
		}
	})
}
