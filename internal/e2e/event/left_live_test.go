package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
)

func TestAStoppedRehearsalThatIsLeftLiveClosesWithinAnHour(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		w.api("east-1", "PUT /event", `{"open": true}`, http.StatusNoContent)
		segment := w.record()
		w.opens("just after its stop", segment, true, w.Token("eve", token.Audience))
		for _, relay := range w.Config.Relays { // so that the hour costs nothing
			w.Crash(relay.Name)
		}
		w.ada.Close()
		w.host.Close()
		time.Sleep(time.Hour)
		w.StartAll()
		w.opens("later", segment, false, w.Token("eve", token.Audience))
		w.opens("later", segment, true, w.Token("hana", token.Host))
	})
}
