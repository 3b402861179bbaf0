package event

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
)

func staff(count int) string {
	var list access.List
	for i := range count {
		list.Audience = append(list.Audience, fmt.Sprintf("person-%d@example.com", i))
	}
	return string(must(json.Marshal(list)))
}

func TestASetUpIsSavedWhole(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const event = `{"title":"Résultats","starts":"2027-02-01T16:00:00+01:00","logo":"https://example.com/logo.svg"}`
		w.api("east-1", "PUT /event", event, http.StatusNoContent, "If-Match", `"0"`, admin.SequenceHeader, "app:1")
		w.api("west-1", "PUT /event", event, http.StatusNoContent, "If-Match", `"0"`, admin.SequenceHeader, "app:1")
		w.api("west-1", "PUT /event", `{}`, http.StatusPreconditionFailed, "If-Match", `"0"`)
		w.api("west-1", "PUT /access", staff(3), http.StatusNoContent)
		w.api("east-2", "PUT /access", staff(600), http.StatusNoContent)
		for _, bad := range []string{"", `{"titel": "x"}`, `{"starts": "Monday"}`, `{"logo": "javascript:alert(1)"}`, `{"title": "` + strings.Repeat("x", 201) + `"}`} {
			w.api("east-1", "PUT /event", bad, http.StatusBadRequest)
		}
		for _, bad := range []string{`{"hosts": ["ada"]}`, `{"host": []}`, staff(900)} {
			w.api("east-1", "PUT /access", bad, http.StatusBadRequest)
		}
		w.cut("east-1")
		mayBeDone := w.unconfirmed("east-1", "PUT /access", staff(1))
		time.Sleep(3 * time.Second)
		w.notDone("east-1", "PUT /access", staff(2))
		w.cut()
		for name := range w.Relays {
			w.Crash(name)
		}
		time.Sleep(100 * 24 * time.Hour)
		w.StartAll()
		want := staff(600)
		if mayBeDone && w.api("west-1", "GET /access", "", http.StatusOK) == staff(1) {
			want = staff(1)
		}
		for name := range w.Relays {
			if got := w.api(name, "GET /event", "", http.StatusOK); got != event || w.api(name, "GET /access", "", http.StatusOK) != want {
				t.Fatalf("%s has another list, or the event %s", name, got)
			}
		}
		w.api("east-1", "DELETE /access", "", http.StatusNoContent)
		if got := w.api("west-1", "GET /access", "", http.StatusOK); got != "{}" {
			t.Errorf("a deleted list is %.80s", got)
		}
	})
}

func TestEachHoldingOfAnEventBeginsBackstage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		after := func(request, body string, backstage bool) {
			t.Helper()
			w.api("east-1", request, body, http.StatusNoContent)
			if got := w.api("west-1", "GET /backstage", "", http.StatusOK); got != fmt.Sprintf(`{"backstage":%v}`, backstage) {
				t.Fatalf("after %s %s it is %s", request, body, got)
			}
		}
		after("PUT /backstage", "", true)
		after("DELETE ", "", false)
		after("PUT /event", `{"open": true}`, false)
		after("PUT /event", `{}`, true)
		after("DELETE /backstage", "", false)
		after("PUT /event", `{"title": "Mended"}`, false)
		after("DELETE ", "", true)
		after("DELETE /backstage", "", false)
		for name := range w.Relays {
			w.Crash(name)
		}
		time.Sleep(30 * time.Hour)
		w.StartAll()
		after("PUT /event", `{"title": "Next day"}`, true)
		after("DELETE /event", "", false)
	})
}

func TestAHostFindsAnybodyAndLowersHands(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		hana := w.join("east-1", "hana", token.Host)
		zoe, bo := w.join("west-1", "Zoë Müller", token.Audience), w.join("west-2", "bo", token.Audience)
		people, full, err := hana.Find(t.Context(), " muller ZOE")
		if err != nil || !full || len(people) != 1 || people[0].Participant != "Zoë Müller" {
			t.Fatalf("found %v, %v: %v", people, full, err)
		}
		if _, _, err := bo.Find(t.Context(), "zoe"); err == nil || bo.LowerHand(t.Context(), "") == nil {
			t.Error("the audience may look for people, or lower hands")
		}
		hands := func(want int) {
			t.Helper()
			time.Sleep(10 * time.Second)
			if listed, count := hana.Hands(); count != want {
				t.Fatalf("the hands are %v, not %d", listed, want)
			}
		}
		w.ok(zoe.SetHand(t.Context(), true))
		w.ok(bo.SetHand(t.Context(), true))
		hands(2)
		w.Crash(zoe.Relay().Name)
		w.ok(hana.LowerHand(t.Context(), "Zoë Müller"))
		hands(1)
		w.ok(zoe.SetHand(t.Context(), true))
		hands(2)
		w.ok(hana.LowerHand(t.Context(), ""))
		hands(0)
		w.ok(bo.SetHand(t.Context(), true))
		hands(1)
	})
}
