package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
)

func (w *world) goLiveWithAnEvent() {
	w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
	w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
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
		w.Crash(ada.Relay().Name)
		time.Sleep(5 * time.Second)
		w.cut()
		for range 1000 {
			if time.Sleep(10 * time.Millisecond); !ada.Backstage() {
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
		if w.plays(gil); ada.Backstage() || !bo.Backstage() || cy.Backstage() {
			t.Errorf("backstage is %v after a resume, %v for a newcomer there, and %v for one in touch", ada.Backstage(), bo.Backstage(), cy.Backstage())
		}
		ada.Close()
		cy.Close()
		w.cut()
		relaytest.Await(t, "the newcomer to be live", func() bool { return !bo.Backstage() })
		time.Sleep(time.Second)
		w.ok(bo.TakeFloor(t.Context()))
		w.plays(gil)
		w.gotNoRehearsal(gil)
	})
}
