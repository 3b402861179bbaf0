package event

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func (w *world) goLiveWithAnEvent() {
	w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
	w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
}

func (p *person) waitsToSend() bool {
	return p.Muted(protocol.Microphone) && p.Muted(protocol.Camera) && p.Muted(protocol.Screen)
}

func TestASpeakerWhoJoinsAnEventBeyondAPartitionIsNeverOnAirInARehearsal(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.goLiveWithAnEvent()
		gil := w.join("west-1", "gil", token.Audience)
		w.cut(west...)
		w.api("east-1", "PUT /backstage", "", http.StatusAccepted)
		time.Sleep(2 * time.Second)
		ada := w.join("west-2", "ada", token.Speaker)
		time.Sleep(70 * time.Second) // until the ruling is no longer pushed
		w.gotNothing(gil)
		w.Crash(ada.Relay().Name)
		time.Sleep(5 * time.Second)
		w.cut()
		for range 1000 {
			if time.Sleep(10 * time.Millisecond); !ada.Backstage() && !ada.waitsToSend() {
				t.Fatal("she is told that she is on air")
			}
		}
		w.gotNothing(gil)
		w.api("east-1", "DELETE /backstage", "", http.StatusAccepted)
		w.plays(gil)
	})
}

func TestOnlyNewSpeakersOfALiveEventWaitForTheHeal(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.goLiveWithAnEvent()
		ada := w.join("west-2", "ada", token.Speaker)
		w.cut(west...)
		time.Sleep(3 * time.Second)
		w.Crash(ada.Relay().Name)
		time.Sleep(10 * time.Second)
		gil, bo, cy := w.join("west-1", "gil", token.Audience), w.join("west-3", "bo", token.Speaker), w.join("east-2", "cy", token.Speaker)
		if w.plays(gil); ada.waitsToSend() || !bo.waitsToSend() || cy.waitsToSend() {
			t.Errorf("waiting is %v after a resume, %v for a newcomer there, and %v for one in touch", ada.waitsToSend(), bo.waitsToSend(), cy.waitsToSend())
		}
		ada.Close()
		cy.Close()
		w.cut()
		relaytest.Await(t, "the newcomer to be live", func() bool { return !bo.waitsToSend() })
		time.Sleep(time.Second)
		w.ok(bo.TakeFloor(t.Context()))
		w.plays(gil)
		w.gotNoRehearsal(gil)
	})
}

func TestThoseWhoWaitToGoOnAirWatchAndCaptionTheLiveEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.goLiveWithAnEvent()
		w.join("west-2", "ada", token.Speaker)
		reader := w.attend("west-2", w.Token("gil", token.Audience))
		w.partition(west...)
		w.plays(w.join("west-1", "hana", token.Host), w.join("west-3", "bo", token.Speaker), w.join("west-3", "cy", token.Guest))
		host := w.attend("west-1", w.Token("hugo", token.Host))
		must(host.Post(w.within(time.Second), protocol.Item{Kind: protocol.Caption, Language: "en", Text: "Hello"}))
		outcome := w.askLater(host, "why")
		if got := listed(reader.Items(protocol.Caption)); got != "Hello[]" {
			t.Errorf("the audience has the captions %q", got)
		}
		for _, source := range reader.Sources() {
			if source.Participant != "ada" {
				t.Errorf("%s is on air", source.Participant)
			}
		}
		w.heal()
		if w.ok(outcome()); listed(reader.Items(protocol.Question)) != "why[0]" {
			t.Errorf("the audience has the questions %q", listed(reader.Items(protocol.Question)))
		}
	})
}

func TestASpeakerWhoJoinsBeyondAPartitionWaitsInAMeetingThatHasRehearsed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /backstage", "", http.StatusNoContent)
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		gil := w.join("west-1", "gil", token.Audience)
		w.cut(west...)
		w.api("east-1", "PUT /backstage", "", http.StatusAccepted)
		ada := w.join("west-2", "ada", token.Speaker)
		time.Sleep(3 * time.Second)
		w.gotNothing(gil)
		w.cut()
		relaytest.Await(t, "the ruling", ada.Backstage)
		w.gotNothing(gil)
	})
}

// The west has the same inputs whether or not a host in the east goes backstage.
func TestAMeetingThatHasNeverRehearsedTakesSpeakersBeyondAPartition(t *testing.T) {
	for _, rehearses := range []bool{false, true} {
		t.Run(fmt.Sprint(rehearses), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				gil := w.join("west-1", "gil", token.Audience)
				w.cut(west...)
				if rehearses {
					if reply := w.api("east-1", "PUT /backstage", "", http.StatusAccepted); !strings.Contains(reply, "west-2") {
						t.Errorf("the host is told %s", reply)
					}
				}
				time.Sleep(2 * time.Second)
				ada := w.join("west-2", "ada", token.Speaker)
				if w.plays(gil); ada.Backstage() || ada.waitsToSend() {
					t.Error("she is on air, and is not told so")
				}
				w.cut()
				if time.Sleep(5 * time.Second); ada.Backstage() != rehearses {
					t.Errorf("after the heal, backstage is %v", ada.Backstage())
				}
				w.gotNoRehearsal(gil)
			})
		})
	}
}
