package event

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/office/driver"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// listener counts the packets of each participant's voice.
type listener struct {
	*client.Client
	mu    sync.Mutex
	heard map[protocol.SourceID]int
}

func (w *world) listenAs(described client.Config, language string) *listener {
	l := &listener{heard: map[protocol.SourceID]int{}}
	described.Language = language
	described.OnSound = func(s client.Sound) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.heard[s.Source]++
	}
	l.Client = must(relaytest.Join(relaytest.Context(w.t), described))
	w.t.Cleanup(l.Close)
	return l
}

func (w *world) listen(relay, name, language string) *listener {
	return w.listenAs(client.Config{Relays: []string{w.URL(relay)}, Token: w.Token(name, token.Audience)}, language)
}

// interpret speaks far louder than any person, so it would mask the floor and take it, if it could.
func (w *world) interpret(relay, name, language string) *listener {
	l := w.listenAs(client.Config{Relays: []string{w.URL(relay)}, Token: w.InterpretersToken(name, language), Tracks: []client.Track{{Kind: protocol.Microphone}}}, "")
	go func() {
		const interval = 40 * time.Millisecond
		for at := interval; l.Err() == nil; at += interval {
			_ = l.WriteSound(at, 1, make([]byte, 40)) // fails between two relays
			time.Sleep(interval)
		}
	}()
	return l
}

// hears lets things settle, and checks that a listener then gets nearly every packet of some people, and none of anybody else.
func (w *world) hears(want map[*listener]string) {
	w.t.Helper()
	time.Sleep(3 * time.Second)
	for l := range want {
		l.mu.Lock()
		clear(l.heard)
		l.mu.Unlock()
	}
	time.Sleep(2 * time.Second)
	for l, people := range want {
		l.mu.Lock()
		heard := maps.Clone(l.heard)
		l.mu.Unlock()
		var got []string
		for id, packets := range heard {
			name := fmt.Sprint(id)
			for _, source := range l.Sources() {
				if source.ID == id {
					name = source.Participant
				}
			}
			if packets < 45 {
				name += fmt.Sprintf("(%d of 50)", packets)
			}
			got = append(got, name)
		}
		if slices.Sort(got); strings.Join(got, " ") != people {
			w.t.Errorf("a listener on %s hears %v, and not %s", l.Relay().Name, got, people)
		}
	}
}

// crossing names those whose microphones cross the trunk.
func (w *world) crossing() string {
	var meeting admin.Trees
	w.ok(json.Unmarshal([]byte(w.api("east-1", "GET ", "", http.StatusOK)), &meeting))
	var names []string
	for _, source := range meeting.Sources {
		if source.Kind == protocol.Microphone && slices.ContainsFunc(meeting.Hops, func(hop inspect.Hop) bool { return hop.Trunk && hop.Source == source.ID }) {
			names = append(names, source.Participant)
		}
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func TestAnInterpreterIsHeardByThoseAloneWhoChooseTheLanguage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ada := w.join("east-1", "ada", token.Speaker)
		kenji, bia := w.interpret("east-2", "kenji", "ja"), w.interpret("east-2", "bia", "pt-br")
		plain, tokyo := w.listen("west-1", "plain", ""), w.listen("west-1", "tokyo", "")
		recife := w.listenAs(client.Config{Relays: []string{w.URL("east-3")}, Token: w.Token("recife", token.Audience), HTTPS: true}, "PT-BR")
		crosses := func(want string) {
			t.Helper()
			if got := w.crossing(); got != want {
				t.Errorf("the trunk carries %q, and not %q", got, want)
			}
		}
		w.hears(map[*listener]string{plain: "ada", tokyo: "ada", recife: "ada bia", kenji: "ada", bia: "ada"})
		crosses("ada")
		w.ok(tokyo.SetLanguage("ja"))
		w.hears(map[*listener]string{plain: "ada", tokyo: "ada kenji"})
		crosses("ada kenji")

		t.Log("through the crash of either end's relay")
		for _, l := range []*listener{tokyo, kenji} {
			crashed := l.Relay().Name
			w.Crash(crashed)
			w.hears(map[*listener]string{plain: "ada", tokyo: "ada kenji", recife: "ada bia"})
			w.Restart(crashed)
			time.Sleep(10 * time.Second)
		}

		t.Log("a second takes over")
		w.interpret("west-2", "yuki", "ja")
		w.hears(map[*listener]string{plain: "ada", tokyo: "ada kenji yuki"})
		w.api("east-1", "PUT /attendees/kenji/muted/microphone", "", http.StatusNoContent)
		w.hears(map[*listener]string{tokyo: "ada yuki"})
		w.ok(tokyo.SetLanguage("pt-BR"))
		w.hears(map[*listener]string{tokyo: "ada bia"})
		w.ok(tokyo.SetLanguage(""))
		w.hears(map[*listener]string{tokyo: "ada"})
		crosses("ada")
		if plain.Floor() != ada.Source(protocol.Camera) {
			t.Error("the floor has gone to", plain.Floor())
		}
	})
}

func TestAnInterpreterHasASlotHoweverManyTalk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.join("east-1", "ada", token.Speaker)
		narrow := w.listenAs(client.Config{Relays: []string{w.URL("west-1")}, Token: w.Token("narrow", token.Audience), Voices: 1}, "ja")
		w.hears(map[*listener]string{narrow: "ada"})
		kenji := w.interpret("east-2", "kenji", "ja")
		w.hears(map[*listener]string{narrow: "kenji"})
		w.ok(kenji.Leave(t.Context()))
		w.hears(map[*listener]string{narrow: "ada"})
	})
}

// The host beside the listener keeps the voices coming that the listener is no longer to hear.
func TestAVoiceThatIsOffAirOrOfAnotherLanguageKeepsNoSlot(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.api("east-1", "PUT /scene", `{"layout": "speaker", "people": ["ada"]}`, http.StatusNoContent)
		w.join("east-1", "ada", token.Speaker)
		w.join("east-1", "bo", token.Speaker)
		w.interpret("east-2", "kenji", "ja")
		w.listenAs(client.Config{Relays: []string{w.URL("west-1")}, Token: w.Token("host", token.Host)}, "ja")
		narrow := w.listenAs(client.Config{Relays: []string{w.URL("west-1")}, Token: w.Token("narrow", token.Audience), Voices: 1}, "")
		w.hears(map[*listener]string{narrow: "ada"})
		w.api("east-1", "PUT /scene", `{"layout": "speaker", "people": ["bo"]}`, http.StatusNoContent)
		w.hears(map[*listener]string{narrow: "bo"})
		w.ok(narrow.SetLanguage("ja"))
		w.hears(map[*listener]string{narrow: "kenji"})
		w.ok(narrow.SetLanguage(""))
		w.hears(map[*listener]string{narrow: "bo"})
	})
}

func TestAnInterpreterRehearsesAndIsOnAirInEveryScene(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.api("east-1", "PUT /event", "{}", http.StatusNoContent)
		w.api("east-1", "PUT /scene", `{"layout": "speaker", "people": ["ada"]}`, http.StatusNoContent)
		box := w.StartOfficeRelay(driver.RelayConfig{Credential: w.AddOffice("tokyo", "west")})
		time.Sleep(5 * time.Second)
		w.join("east-1", "ada", token.Speaker)
		w.join("east-1", "crew", token.Speaker)
		kenji, tokyo := w.interpret("east-2", "kenji", "ja"), w.listen("west-1", "tokyo", "ja")
		host := w.listenAs(client.Config{Relays: []string{w.URL("west-2")}, Token: w.Token("host", token.Host)}, "ja")
		box.Serves(1)
		w.hears(map[*listener]string{tokyo: "", kenji: "ada crew", host: "ada crew kenji"})
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		w.hears(map[*listener]string{tokyo: "ada kenji", kenji: "ada", host: "ada crew kenji"})
		w.ok(tokyo.SetLanguage(""))
		w.hears(map[*listener]string{tokyo: "ada"})
		w.ok(tokyo.SetLanguage("ja"))
		box.Serves(1)
		w.api("east-1", "PUT /backstage", "", http.StatusNoContent)
		w.hears(map[*listener]string{tokyo: "", kenji: "ada crew"})
	})
}

func TestAWHEPPlayerChoosesALanguageInItsAddress(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.interpret("east-2", "kenji", "ja")
		shape := rtc.Shape{VideoSlots: 1, AudioSlots: 1}
		plain, tokyo := w.playWith("west-1", token.Audience, shape, ""), w.playWith("west-1", token.Audience, shape, "?language=ja")
		time.Sleep(5 * time.Second)
		if plain.Load() > 0 || tokyo.Load() < 100 {
			t.Errorf("the floor has %d packets, and the language %d", plain.Load(), tokyo.Load())
		}
	})
}

func TestWhatIsNoLanguageIsRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		_, err := relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("east-1")}, Token: w.InterpretersToken("kenji", "ja"), Tracks: []client.Track{{}}})
		if !strings.Contains(fmt.Sprint(err), "only a microphone") {
			t.Error("an interpreter's camera gets", err)
		}
		if reply := w.api("east-1", "PUT /event", `{"language": "Japanese"}`, http.StatusBadRequest); !strings.Contains(reply, "such as ja") {
			t.Error("an event gets", reply)
		}
		s := w.Attend("east-1", protocol.Message{Type: protocol.Join, Token: w.Token("bo", token.Audience)})
		for _, tag := range []string{"Japanese", "jp", "und", "x-ours", "ja-u-ca-japanese", "ja ", strings.Repeat("ja-", 500)} {
			if reply := s.Ask(protocol.Message{Type: protocol.Listen, Language: tag}); reply.Reason != protocol.BadRequest || !strings.Contains(reply.Detail, "such as ja") {
				t.Errorf("%.20q gets %q: %s", tag, reply.Reason, reply.Detail)
			}
		}
		if reply := s.Ask(protocol.Message{Type: protocol.Renew, Token: w.InterpretersToken("bo", "ja")}); reply.Reason != protocol.BadToken {
			t.Errorf("a renewal into a language gets %q", reply.Reason)
		}
	})
}
