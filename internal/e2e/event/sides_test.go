package event

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestADelayedRequestWithOnlyASequenceUndoesNoStrangersRulingBeyondACut(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.cut(west...)
		w.api("east-1", "DELETE /attendees/bo", "", http.StatusAccepted)
		w.notDone("west-1", "POST /attendees/bo/readmit", "", "Trunkline-Sequence", "held-up:1")
		w.held("west-1", "DELETE /attendees/cy")
		w.heal()
		w.answers("/attendees/bo/removed", `"removed":true`)
		w.answers("/attendees/cy/removed", `"removed":true`)
	})
}

func TestOnlyOneSideOfACutConfirmsAVersion(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.cut(west...)
		w.held("west-1", "DELETE /attendees/bo", "If-Match", `"0"`)
		time.Sleep(3 * time.Second)
		w.api("east-1", "PUT /access", `{"hosts": ["id:ann"]}`, http.StatusAccepted, "If-Match", `"0"`)
		w.notDone("west-1", "PUT /access", `{"hosts": ["id:cy"]}`, "If-Match", `"0"`)
		w.heal()
		w.answers("/access", "id:ann")
		w.answers("/attendees/bo/removed", `"removed":true`)
	})
}

func TestARequestWhoseCallerIsForgottenIsGuardedLikeOneWithNoVersion(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		remove := func(sequence string) {
			w.api("east-1", "DELETE /attendees/bo", "", http.StatusNoContent, "Trunkline-Sequence", sequence)
		}
		remove("held-up:2")
		for i := range 17 {
			remove(fmt.Sprint("caller-", i, ":1"))
		}
		w.api("east-2", "POST /attendees/bo/readmit", "", http.StatusPreconditionRequired, "Trunkline-Sequence", "held-up:1", "Via", "1.1 proxy")
		w.api("east-2", "POST /attendees/bo/readmit", "", http.StatusNoContent, "Trunkline-Sequence", "caller-3:2", "Via", "1.1 proxy")
	})
}
