package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

func TestAStartBeyondACutOutlivesAnEarlierDeletion(t *testing.T) {
	known.Bug(t, "bug-a-start-continues-a-deleted-recording", "nothing is being recorded", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			w := tape(t, config.Recordings{})
			w.start()
			w.cut(west...)
			w.api("west-1", "DELETE /recording", "", http.StatusAccepted)
			w.api("west-1", "DELETE /recordings/"+w.id, "", http.StatusAccepted)
			w.api("east-1", "PUT /recording", "", http.StatusAccepted)
			w.cut()
			time.Sleep(10 * time.Second)
			if told, _ := w.host.Recording(); told.ID == "" {
				t.Error("the start came last, and nothing is being recorded")
			}
		})
	})
}
