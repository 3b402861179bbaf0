package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"trunkline/internal/admin"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// pinPaths are the pin's own path, and the one that pins the speaker.
func (w *world) pinPaths() (pin, speaker string) {
	return meetingPath + "/pin", fmt.Sprint(meetingPath, "/pin/", w.speaker.ID)
}

func TestADelayedPinThatNamesAVersionUndoesNoLaterChoice(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		pin, speaker := w.pinPaths()
		first := w.change(w.HTTP("hub-1"), "GET", pin, http.StatusOK)
		pinned := w.change(w.HTTP("hub-1"), "PUT", speaker, http.StatusNoContent, "If-Match", first, admin.SequenceHeader, "app:1")
		w.change(w.HTTP("west-1"), "DELETE", pin, http.StatusPreconditionFailed, "If-Match", first)
		freed := w.change(w.HTTP("west-1"), "DELETE", pin, http.StatusNoContent, "If-Match", pinned, admin.SequenceHeader, "app:2")
		w.change(w.HTTP("east-1"), "PUT", speaker, http.StatusPreconditionFailed, "If-Match", pinned)
		w.change(w.HTTP("east-1"), "PUT", speaker, http.StatusPreconditionFailed, admin.SequenceHeader, "app:1")
		if got := w.change(w.HTTP("west-2"), "GET", pin, http.StatusOK); got != freed || freed == pinned {
			t.Errorf("it was pinned at %s and freed at %s, and is at %s", pinned, freed, got)
		}
	})
}

func TestAPinsReplySaysWhoLacksItAndWhetherItIsSaved(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		pin, speaker := w.pinPaths()
		before := w.change(w.HTTP("east-1"), "GET", pin, http.StatusOK)
		w.Crash("hub-1")
		if body := w.call("east-1", "PUT", speaker, http.StatusServiceUnavailable); strings.Contains(body, `"applied"`) {
			t.Errorf("with no other relay in reach, the reply is %s", body)
		}
		w.Restart("hub-1")
		relaytest.Await(t, "the hub", w.Relays["hub-1"].Ready)
		w.viewer.Sees(t, w.speaker, protocol.High)
		w.change(w.HTTP("east-1"), "PUT", speaker, http.StatusNoContent, "If-Match", before) // so the refused one has had no effect
		w.Crash("west-1")
		if body := w.call("east-1", "DELETE", pin, http.StatusAccepted); !strings.Contains(body, `"unreached":["west-1"]`) {
			t.Errorf("with one relay down, the reply is %s", body)
		}
	})
}
