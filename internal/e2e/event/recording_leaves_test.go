package event

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func (w *taping) handOn(leaving ...string) {
	w.t.Helper()
	relaytest.Await(w.t, "all to hand on at once", func() bool {
		return len(slices.DeleteFunc(slices.Clone(leaving), func(name string) bool { return w.Relays[name].Recordings().HandOn() })) == 0
	})
}

func (w *taping) awaitReady() {
	w.t.Helper()
	relaytest.Await(w.t, "the webhook", func() (has bool) {
		w.locked(func() { has = len(w.ready) > 0 && w.ready[len(w.ready)-1].Recording.ID == w.id })
		return has
	})
}

func TestALiveRecordingIsHandedToTheOnlyRelayThatStays(t *testing.T) {
	inPair(t, func(t *testing.T, w *taping) {
		w.handOn("east-2")
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		w.Crash("east-2")
		time.Sleep(5 * time.Second)
		if list := w.list("east-1").Recordings; list[0].State != "ready" {
			t.Errorf("it lists %+v", list)
		}
	})
}

func owesAnEvent(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(3 * time.Second)
	w.refuses.Store(true)
	w.ok(w.host.StopRecording(t.Context()))
	time.Sleep(12 * time.Second)
	leaving := w.onDisk()
	w.handOn(leaving...)
	w.wipe(leaving...)
	w.refuses.Store(false)
	w.awaitReady()
}

func TestARecordingIsAnnouncedThoughItsHoldersGetTheWebhookLast(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		var holders []string
		var hook *config.Webhook
		restart := func(change func(*config.File)) {
			w.Amend(change)
			for _, holder := range holders {
				w.Crash(holder)
			}
			for _, holder := range holders {
				w.Restart(holder)
			}
		}
		time.Sleep(3 * time.Second)
		w.refuses.Store(true)
		w.ok(w.host.StopRecording(t.Context()))
		time.Sleep(5 * time.Second)
		holders = w.onDisk()
		restart(func(f *config.File) { hook, f.Webhook = f.Webhook, nil })
		w.refuses.Store(false)
		time.Sleep(10 * time.Second)
		restart(func(f *config.File) { f.Webhook = hook })
		w.awaitReady()
	})
}
