package event

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

var west = []string{"west-1", "west-2", "west-3"}

func TestTheAudienceGetsNothingUntilOnePressStartsAll(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /event", `{"title": "Results"}`, http.StatusNoContent)
		hana, ada := w.join("west-1", "hana", token.Host), w.join("east-1", "ada", token.Speaker)
		var audience []*person
		for i, relay := range w.Config.Relays {
			audience = append(audience, w.join(relay.Name, fmt.Sprint("viewer-", i), token.Audience))
		}
		guesser := w.join("east-1", "guesser", token.Audience)
		w.ok(guesser.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Source: ada.Source(protocol.Camera)}}))
		audience = append(audience, guesser)
		player, hostsPlayer := w.play("east-1", token.Audience), w.play("west-1", token.Host)
		seated := w.Attend("east-1", protocol.Message{Type: protocol.Join, Token: w.Token("bo", token.Speaker), Seated: true})
		seated.Next("a seat", func(m protocol.Message) bool { return len(m.Seats) > 0 })
		listed := w.Attend("east-1", protocol.Message{Type: protocol.Join, Token: w.Token("cy", token.Audience), Seated: true})
		w.plays(hana)
		time.Sleep(25 * time.Second)
		w.gotNothing(audience...)
		if event, _ := guesser.Event(); !guesser.Backstage() || event.Title != "Results" || player.Load()+hostsPlayer.Load() > 0 {
			t.Fatalf("the audience is told %v and %+v, and the players got %d and %d packets", guesser.Backstage(), event, player.Load(), hostsPlayer.Load())
		}
		if reply := w.api("west-2", "GET ", "", http.StatusOK); !strings.Contains(reply, `"clients":13`) || strings.Count(reply, `"backstage":true`) != 2 {
			t.Errorf("the API has %s", reply)
		}

		pressed := time.Now()
		w.ok(hana.GoLive(t.Context()))
		w.plays(append(audience, hana)...)
		w.gotNoRehearsal(audience...)
		for _, p := range audience {
			p.mu.Lock()
			if took := p.firstAt.Sub(pressed); took > 200*time.Millisecond {
				t.Errorf("the first picture on %s took %v", p.Relay().Name, took)
			}
			p.mu.Unlock()
		}
		relaytest.Await(t, "the players", func() bool { return player.Load() > 0 && hostsPlayer.Load() > 0 })
		first := listed.Next("news", func(m protocol.Message) bool {
			return len(m.Seats)+len(m.Sources) > 0 || m.Type == protocol.Standing && m.Backstage == 0
		})
		if first.Type != protocol.Standing {
			t.Errorf("while it was held, a client was told %+v", first)
		}
		listed.Next("a seat", func(m protocol.Message) bool { return len(m.Seats) > 0 })

		t.Log("an interval")
		for range 2 {
			w.ok(hana.GoBackstage(t.Context()))
			w.plays(hana)
			before := guesser.all()
			time.Sleep(3 * time.Second)
			if guesser.all() != before {
				t.Fatal("the audience still gets the stage")
			}
			w.ok(hana.GoLive(t.Context()))
			w.plays(audience...)
		}
		w.gotNoRehearsal(audience...)
	})
}

func TestRolesDecideWhoIsBackstage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /backstage", "", http.StatusNoContent)
		hana, gil, ivo := w.join("west-1", "hana", token.Host), w.join("east-1", "gil", token.Audience), w.join("east-1", "ivo", token.Audience)
		ada := w.join("east-1", "ada", token.Speaker)
		w.ok(hana.SetRole(t.Context(), "gil", protocol.Speaker))
		w.plays(gil)
		w.ok(hana.PinFloor(t.Context(), ada.Source(protocol.Camera)))
		w.ok(hana.SetRole(t.Context(), "gil", protocol.Audience))
		time.Sleep(time.Second)
		before := gil.all()
		w.ok(hana.SetRole(t.Context(), "ada", protocol.Audience))
		w.ok(hana.SetRole(t.Context(), "ada", protocol.Speaker))
		w.plays(hana)
		w.gotNothing(ivo)
		if gil.all() != before || gil.GoLive(t.Context()) == nil || ada.GoLive(t.Context()) == nil {
			t.Fatal("somebody who was sent back is still backstage, or one who is no host has gone live")
		}
		w.join("west-2", "bo", token.Speaker)
		w.ok(hana.GoLive(t.Context()))
		w.plays(ivo)
		time.Sleep(3 * time.Second)
		if ivo.Floor() != ada.Source(protocol.Camera) {
			t.Error("a pin that was set backstage does not hold")
		}
	})
}

func TestARegionThatHasNotHeardOfARehearsalGetsNoneOfIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		hana, gil := w.join("east-2", "hana", token.Host), w.join("west-1", "gil", token.Audience)
		w.join("east-1", "ada", token.Speaker)
		w.plays(gil)
		w.cut(west...)
		w.ok(hana.GoBackstage(t.Context()))
		time.Sleep(70 * time.Second) // by when the ruling is seldom repeated
		if gil.Backstage() {
			t.Fatal("the viewer is not beyond the cut")
		}
		before := gil.frames.Load() + gil.sounds.Load()
		w.cut()
		relaytest.Await(t, "the ruling", gil.Backstage)
		w.plays(hana)
		if gil.frames.Load()+gil.sounds.Load() != before {
			t.Error("media came as the cut healed")
		}
		w.ok(hana.GoLive(t.Context()))
		w.plays(gil)
		w.gotNoRehearsal(gil)
	})
}

func TestASpeakerWhoFailsOverBeyondACutStaysBackstage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		gil := w.join("west-1", "gil", token.Audience)
		w.cut(west...)
		w.api("east-1", "PUT /backstage", "", http.StatusAccepted)
		ada := w.join("east-1", "ada", token.Speaker)
		east := []string{"east-1", "east-2", "east-3"}
		for _, relay := range east {
			w.Crash(relay)
		}
		relaytest.Await(t, "a failover", func() bool { return ada.Relay().Region == "west" })
		time.Sleep(10 * time.Second)
		w.gotNothing(gil)
		if gil.Backstage() || !ada.Backstage() {
			t.Fatalf("backstage is %v for the viewer, and %v for the speaker", gil.Backstage(), ada.Backstage())
		}
		w.api("west-2", "DELETE /backstage", "", http.StatusServiceUnavailable)
		for _, relay := range east {
			w.Restart(relay)
		}
		w.heal()
		w.gotNothing(gil)
		w.api("west-2", "DELETE /backstage", "", http.StatusNoContent)
		w.plays(gil)
		w.gotNoRehearsal(gil)
	})
}

func TestAHeldAudienceGetsNoSpeakerWhoseRelayHasNotHeard(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ada := w.join("west-1", "ada", token.Speaker)
		w.cut(west...)
		w.api("east-1", "PUT /backstage", "", http.StatusAccepted)
		gil := w.join("east-1", "gil", token.Audience)
		time.Sleep(70 * time.Second)
		if ada.Backstage() {
			t.Fatal("the speaker is not beyond the cut")
		}
		w.cut()
		relaytest.Await(t, "the ruling", ada.Backstage)
		time.Sleep(3 * time.Second)
		w.gotNothing(gil)
	})
}

func TestARehearsalOutlastsCrashesAndBadDisks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		dir := func(relay string) string { return must(w.Config.Relay(relay)).DataDir }
		old := t.TempDir()
		w.ok(os.CopyFS(old, os.DirFS(dir("west-1"))))
		w.api("east-1", "PUT /event", `{"title": "Results"}`, http.StatusNoContent)
		hana, audience := w.join("west-1", "hana", token.Host), []*person{w.join("east-1", "gil", token.Audience)}
		w.join("east-1", "ada", token.Speaker)
		for _, relay := range []string{"east-1", "west-1"} {
			w.Crash(relay)
			w.ok(os.RemoveAll(dir(relay)))
			if relay == "west-1" {
				w.ok(os.CopyFS(dir(relay), os.DirFS(old)))
			}
			w.plays(hana)
			w.Restart(relay)
			relaytest.Await(t, relay, w.Relays[relay].Ready)
			audience = append(audience, w.join(relay, "after-"+relay, token.Audience))
			w.plays(hana)
		}
		w.gotNothing(audience...)
		w.Crash(hana.Relay().Name)
		w.ok(hana.GoLive(t.Context()))
		w.plays(append(audience, hana)...)
		w.gotNoRehearsal(audience...)
	})
}

func TestAHostWhoHasFailedOverBackstagePlaysWhenLive(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /backstage", "", http.StatusNoContent)
		hana := w.join("west-1", "hana", token.Host)
		w.join("east-1", "ada", token.Speaker)
		w.Crash("west-1")
		w.plays(hana)
		w.ok(hana.GoLive(t.Context()))
		w.join("east-2", "bo", token.Speaker)
		time.Sleep(3 * time.Second)
		w.plays(hana)
	})
}
