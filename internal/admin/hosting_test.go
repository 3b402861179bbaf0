package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// The relay that is asked has nobody of the meeting.
func TestTheAPIDoesWhatAHostCan(t *testing.T) {
	w := newWorld(t)
	lists := func(want string) {
		t.Helper()
		relaytest.Await(t, want, func() bool {
			list, got := get[admin.People](w, "hub-1", meetingPath+"/people"), ""
			for _, p := range list.People {
				got += fmt.Sprintf("%s %s %v, ", p.Participant, p.Role, p.Muted)
			}
			return got+fmt.Sprint(list.Hands) == want
		})
	}
	sources := func() (text string) {
		for _, source := range get[admin.Trees](w, "hub-1", meetingPath).Sources {
			text += fmt.Sprint(source.Participant, " ", source.IsActiveSpeaker, " ")
		}
		return text
	}
	if err := w.viewer.SetHand(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	lists("bob audience [], ada speaker [], [{bob }]")
	w.call("hub-1", "PUT", meetingPath+"/attendees/bob/role/speaker", http.StatusNoContent)
	w.call("hub-1", "PUT", meetingPath+"/attendees/ada/muted/camera", http.StatusNoContent)
	lists("ada speaker [camera], bob speaker [], []")
	relaytest.Await(t, "the camera to end", func() bool { return sources() == "" })
	w.call("hub-1", "DELETE", meetingPath+"/attendees/ada/muted/camera", http.StatusNoContent)
	w.viewer.Sees(t, w.speaker, protocol.High)

	cy := must(relaytest.Speak(t.Context(), w.client("west-1", "cy", token.Speaker)))
	defer cy.Close()
	relaytest.Await(t, "the second camera", func() bool { return strings.Contains(sources(), "cy") })
	for _, pinned := range []struct {
		id   protocol.SourceID
		want string
	}{{cy.ID, "ada false cy true "}, {w.speaker.ID, "ada true cy false "}} {
		w.call("hub-1", "PUT", fmt.Sprint(meetingPath, "/pin/", pinned.id), http.StatusNoContent)
		relaytest.Await(t, pinned.want, func() bool { return sources() == pinned.want })
	}
	w.call("hub-1", "DELETE", meetingPath+"/pin", http.StatusNoContent)
	relaytest.Await(t, "a free floor", func() bool { return cy.TakeFloor(t.Context()) == nil && sources() == "ada false cy true " })

	for request, want := range map[string]string{
		"PUT /attendees/bob/role/host": "400 only a token makes a host", "PUT /attendees/bob/muted/nose": "400 microphone, camera or screen",
		"PUT /pin/0": "400 the id of a camera", "PUT /pin/ada": "400 the id of a camera", fmt.Sprint("PUT /pin/", cy.ID+1): "404 no camera or screen",
	} {
		method, path, _ := strings.Cut(request, " ")
		if code, body := w.request("hub-1", method, admin.Prefix+meetingPath+path, w.admin); fmt.Sprint(code) != want[:3] || !strings.Contains(body, want[4:]) {
			t.Errorf("%s: %d %s", request, code, body)
		}
	}
	w.call("hub-1", "DELETE", "/meetings/other/pin", http.StatusNotFound)
}
