package event

import (
	"encoding/json"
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

func (w *taping) ask(relay, bearer, path string) (int, string) {
	request := must(http.NewRequestWithContext(w.t.Context(), http.MethodGet, w.HTTP(relay)+replay.Path+path, nil))
	request.Header.Set("Authorization", "Bearer "+bearer)
	code, body, err := relaytest.Call(request)
	w.ok(err)
	return code, body
}

// record returns the path of a short recording's first segment.
func (w *taping) record() string {
	w.start()
	time.Sleep(5 * time.Second)
	w.stop()
	var contents struct{ Tags []uint32 }
	_, body := w.ask("west-1", w.Token("hana", token.Host), "/"+w.id)
	w.ok(json.Unmarshal([]byte(body), &contents))
	return fmt.Sprintf("/%s/0?tag=%d", w.id, contents.Tags[0])
}

func TestATokenOpensWhatWasRecordedBeforeItWasVoid(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		early, removed := w.Token("eve", token.Audience), w.Token("rex", token.Audience)
		first := w.record()
		w.api("east-1", "PUT /recordings/"+w.id+"/published", "", http.StatusNoContent)
		w.ok(w.host.Remove(t.Context(), "rex"))
		w.ok(w.host.EndMeeting(t.Context()))
		time.Sleep(10 * time.Second)
		w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
		second := w.record()
		w.api("east-1", "PUT /recordings/"+w.id+"/published", "", http.StatusNoContent)
		check := func(who, bearer, want string) {
			t.Helper()
			_, list := w.ask("west-2", bearer, "")
			var got []string
			for _, segment := range []string{first, second} {
				id := strings.Split(segment, "/")[1]
				contents, _ := w.ask("west-2", bearer, "/"+id)
				piece, _ := w.ask("west-2", bearer, segment)
				got = append(got, fmt.Sprint(strings.Contains(list, id), contents, piece))
			}
			if strings.Join(got, ", ") != want {
				t.Errorf("%s: listed, contents and piece are %q, want %q", who, got, want)
			}
		}
		const open, shut = "true 200 200", "false 410 410"
		check("removed from the first meeting", removed, shut+", "+shut)
		check("the same, and invited to the second", w.Token("rex", token.Audience), shut+", "+open)
		late := w.Token("lee", token.Audience)
		w.ok(w.host.EndMeeting(t.Context()))
		check("invited to the first", early, open+", "+shut)
		check("invited to the second", late, open+", "+open)
		check("of another meeting", w.TokenFor("other", "lee", token.Host), shut+", "+shut)
		check("forged", late+"A", "false 403 403, false 403 403")

		if file := w.api("west-3", "GET /recordings/"+w.id+"/export", "", http.StatusOK); !strings.Contains(file, "A_OPUS") {
			t.Errorf("the export is %.100q", file)
		}
		w.api("west-3", "GET /recordings/"+w.id+"/export?format=avi", "", http.StatusBadRequest)
		w.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusNoContent)
		check("after a deletion", late, open+", "+shut)
	})
}

func TestATokenFromAFastClockThatAnEndingVoidsOpensNoLaterRecording(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		claims := token.Claims{Meeting: relaytest.Meeting, Subject: "eve", Role: token.Audience, Issued: time.Now().Add(4500 * time.Millisecond), Expires: time.Now().Add(time.Hour)}
		fast := must(token.Issue(w.Config.Key, claims))
		w.Attend("east-1", protocol.Message{Type: protocol.Join, Token: fast})
		w.ok(w.host.EndMeeting(t.Context()))
		time.Sleep(10 * time.Second)
		w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
		if code, _ := w.ask("west-2", fast, w.record()); code != http.StatusGone {
			t.Errorf("it gets %d", code)
		}
	})
}
