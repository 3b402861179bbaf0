package event

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording/replay"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// opens checks the list, the contents and a segment for each token.
func (w *taping) opens(when, segment string, want bool, tokens ...string) {
	w.t.Helper()
	id := strings.Split(segment, "/")[1]
	for i, bearer := range tokens {
		_, list := w.ask("west-2", bearer, "")
		contents, _ := w.ask("west-2", bearer, "/"+id)
		piece, _ := w.ask("west-2", bearer, segment)
		if got := fmt.Sprint(strings.Contains(list, id), contents, piece); got != map[bool]string{true: "true 200 200", false: "false 410 410"}[want] {
			w.t.Errorf("%s, token %d has it listed, its contents and a piece: %s", when, i, got)
		}
	}
}

func (w *taping) publishAs(bearer, method string, want int) {
	w.t.Helper()
	request := must(http.NewRequestWithContext(w.t.Context(), method, w.HTTP("west-3")+replay.Path+"/"+w.id+"/published", nil))
	request.Header.Set("Authorization", "Bearer "+bearer)
	if code, body, err := relaytest.Call(request); err != nil || code != want {
		w.t.Errorf("%s gets %d, and not %d: %s %v", method, code, want, body, err)
	}
}

func TestAnEndedMeetingsRecordingIsForHostsUntilOnePublishesIt(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		host, speaker, viewer := w.Token("hana", token.Host), w.Token("ada", token.Speaker), w.Token("eve", token.Audience)
		segment := w.record()
		w.opens("during the meeting", segment, true, host, speaker, viewer)
		w.answers("/recordings", `"audience":"attendees"`)
		w.ok(w.host.EndMeeting(t.Context()))
		time.Sleep(10 * time.Second)
		later, laterHost := w.Token("lee", token.Audience), w.Token("hugo", token.Host)
		w.opens("after it", segment, false, speaker, viewer, later)
		w.opens("after it", segment, true, host, laterHost)
		w.answers("/recordings/"+w.id, `"audience":"hosts"`)

		w.publishAs(speaker, http.MethodPut, http.StatusForbidden)
		w.publishAs(w.TokenFor("other", "hana", token.Host), http.MethodPut, http.StatusGone)
		w.api("east-1", "PUT /event", `{"publish": true}`, http.StatusNoContent)
		w.opens("after refusals, and a new set-up", segment, false, viewer, later)
		w.publishAs(host, http.MethodPut, http.StatusOK)
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		w.opens("once it is published", segment, true, speaker, viewer, later)
		w.publishAs(laterHost, http.MethodDelete, http.StatusOK)
		w.opens("once it is hidden", segment, false, speaker, viewer, later)
		w.api("east-1", "PUT /recordings/"+w.id+"/published", "", http.StatusNoContent)
		w.opens("once the API has published it", segment, true, viewer)
		w.api("east-1", "PUT /recordings/20270201-160000-1a2b3c4d/published", "", http.StatusNotFound)
	})
}

func TestADressRehearsalThatNobodyEndedIsNotOfferedAtTheEvent(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		viewer := w.Token("eve", token.Audience)
		w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
		w.ok(w.host.GoLive(t.Context()))
		rehearsal := w.record()
		w.ok(w.host.GoBackstage(t.Context()))
		w.opens("backstage", rehearsal, false, viewer)
		time.Sleep(10 * time.Second)
		w.ok(w.host.GoLive(t.Context()))
		event := w.record()
		w.opens("at the event", rehearsal, false, viewer)
		w.opens("at the event", event, true, viewer)
		w.api("east-1", "DELETE /recordings/"+w.id+"/published", "", http.StatusNoContent)
		w.opens("hidden at the event", event, false, viewer)
	})
}

func TestAnEventThatPublishesOpensItsRecordingToInvitationsFromBeforeTheRehearsal(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		invited, removed := w.Token("eve", token.Audience), w.Token("rex", token.Audience)
		w.ok(w.host.SetEvent(t.Context(), &protocol.Event{Publish: true}))
		w.ok(w.host.Remove(t.Context(), "rex"))
		w.ok(w.host.EndMeeting(t.Context()))
		time.Sleep(10 * time.Second)
		w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
		w.ok(w.host.GoLive(t.Context()))
		segment := w.record()
		w.ok(w.host.EndMeeting(t.Context()))
		w.api("east-1", "DELETE /event", "", http.StatusNoContent)
		w.opens("afterwards", segment, true, invited)
		w.opens("afterwards", segment, false, removed)
	})
}
