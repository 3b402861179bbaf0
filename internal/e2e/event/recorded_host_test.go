package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
)

func TestASpeakerWhoBecomesAHostIsRecordedThoughSentBack(t *testing.T) {
	t.Parallel()
	promote := func(w *taping) { w.ok(w.ada.Renew(w.t.Context(), w.Token("ada", token.Host))) }
	sendBack := func(w *taping) { w.api("east-1", "PUT /attendees/ada/role/audience", "", http.StatusNoContent) }
	for name, steps := range map[string][]func(*taping){"before": {sendBack, promote}, "afterwards": {promote, sendBack}} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(_ *testing.T, w *taping) {
				w.start()
				for _, step := range steps {
					time.Sleep(5 * time.Second)
					step(w)
				}
				time.Sleep(8 * time.Second)
				w.stop()
				w.whole("west-1")
			})
		})
	}
}
