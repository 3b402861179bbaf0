package event

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func (w *world) awaitRole(c *client.Client, role protocol.Role) {
	w.t.Helper()
	relaytest.Await(w.t, "the role "+string(role), func() bool { return c.Role() == role })
}

func TestAGuestReadsNothingOfTheCrews(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
		hana, gil := w.attend("east-1", w.Token("hana", token.Host)), w.attend("west-1", w.Token("gil", token.Audience))
		post := func(item protocol.Item) protocol.ItemID { return must(hana.Post(t.Context(), item)) }
		post(protocol.Item{Kind: protocol.Chat, Text: "rehearsed"})
		post(protocol.Item{Kind: protocol.Question, Text: "planted"})
		poll := post(protocol.Item{Kind: protocol.Poll, Text: "unopened", Options: []string{"a", "b"}})
		w.ok(hana.GoLive(t.Context()))
		relaytest.Await(t, "going live", func() bool { return !hana.Backstage() })
		post(protocol.Item{Kind: protocol.Chat, Text: "aside", Backstage: true})
		post(protocol.Item{Kind: protocol.Chat, Text: "public"})
		reads := func(when string, c *client.Client, want string) {
			t.Helper()
			time.Sleep(3 * time.Second)
			var got []string
			for _, item := range slices.Concat(c.Items(protocol.Chat), c.Items(protocol.Question), c.Items(protocol.Poll)) {
				got = append(got, item.Text)
			}
			if strings.Join(got, " ") != want {
				t.Errorf("%s, they read %q, and not %q", when, got, want)
			}
		}

		w.ok(hana.SetRole(t.Context(), "gil", protocol.Guest))
		w.awaitRole(gil, protocol.Guest)
		w.answers("/attendees/gil/role", `"role":"guest"`)
		post(protocol.Item{Kind: protocol.Chat, Text: "later", Backstage: true})
		reads("on stage", gil, "public")
		w.Crash(gil.Relay().Name)
		reads("after a failover", gil, "public")
		reads("in a second tab", w.attend("east-2", w.Token("gil", token.Audience)), "public")
		reads("with a guest's token", w.attend("east-2", w.Token("ivo", token.Guest)), "public")
		raw := w.Attend("east-3", protocol.Message{Type: protocol.Join, Token: w.Token("gil", token.Audience), Interaction: protocol.Interaction{Follows: true}})
		if history := raw.Must(protocol.Message{Type: protocol.GetHistory}); len(history.Activity.Items) != 1 {
			t.Errorf("the history is %+v", history.Activity.Items)
		}
		if _, err := gil.Post(t.Context(), protocol.Item{Kind: protocol.Chat, Text: "in", Backstage: true}); err == nil || gil.Vote(t.Context(), poll, 1) == nil {
			t.Error("a guest can post backstage, or vote in the rehearsal's poll")
		}

		w.ok(hana.SetRole(t.Context(), "gil", protocol.Speaker))
		reads("as a speaker", gil, "rehearsed aside public later planted unopened")
		w.ok(hana.SetRole(t.Context(), "gil", protocol.Guest))
		reads("as a guest again", gil, "public")
	})
}

func TestAGuestHasNoScreenAndNoBackstage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		hana, viewer := w.join("west-1", "hana", token.Host), w.join("west-2", "viewer", token.Audience)
		gil := must(relaytest.Join(relaytest.Context(t), client.Config{
			Relays: []string{w.URL("east-1")}, Token: w.Token("gil", token.Speaker), Tracks: []client.Track{{Layers: 1}, {Kind: protocol.Screen, Layers: 1}},
		}))
		t.Cleanup(gil.Close)
		go func() {
			for at := time.Duration(0); gil.Err() == nil; at += 100 * time.Millisecond {
				for _, kind := range []protocol.Kind{protocol.Camera, protocol.Screen} {
					_ = gil.WriteFrame(kind, protocol.Low, at, make([]byte, 40)) // fails between two relays
				}
				time.Sleep(100 * time.Millisecond)
			}
		}()
		sends := func(when string, want ...protocol.Kind) {
			t.Helper()
			time.Sleep(3 * time.Second)
			var got []protocol.Kind
			for _, source := range viewer.Sources() {
				if source.Participant == "gil" {
					got = append(got, source.Kind)
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("%s, they send %q, and not %q", when, got, want)
			}
		}
		sends("as a speaker", protocol.Camera, protocol.Screen)
		w.api("west-1", "PUT /attendees/gil/role/guest", "", http.StatusNoContent)
		w.ok(hana.Unmute(t.Context(), "gil", protocol.Screen))
		sends("as a guest", protocol.Camera)

		w.ok(hana.GoBackstage(t.Context()))
		ivo := w.join("east-2", "ivo", token.Guest)
		w.join("east-3", "ada", token.Speaker)
		w.plays(hana)
		w.awaitRole(gil, protocol.Audience)
		w.Crash(gil.Relay().Name)
		time.Sleep(5 * time.Second)
		w.gotNothing(ivo)
		if len(gil.Sources()) > 0 || gil.Err() != nil {
			t.Errorf("in the interval, the guest has %v and %v", gil.Sources(), gil.Err())
		}
		w.ok(hana.GoLive(t.Context()))
		w.plays(ivo)
		sends("after the interval", protocol.Camera)
		w.ok(hana.SetRole(t.Context(), "gil", protocol.Speaker))
		sends("as a speaker again", protocol.Camera, protocol.Screen)
	})
}
