package event

import (
	"net/http"
	"testing"
	"time"
)

const withoutAda = `{"layout": "speaker", "people": ["bo"]}`

// offAirBeyondACut returns the sounds that the east has heard before and well after a scene that it knows nothing of.
func (w *taping) offAirBeyondACut(relay string) (onAir, offAir []uint32) {
	onAir = w.listen(3 * time.Second)
	time.Sleep(2 * time.Second)
	w.api(relay, "PUT /scene", withoutAda, http.StatusAccepted)
	time.Sleep(4 * time.Second)
	return onAir, w.listen(12 * time.Second)
}

func TestWhatWasOffAirIsNotPlayedThoughTheFirstPieceIsLost(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		w.start()
		w.cut(west...)
		time.Sleep(5 * time.Second)
		_, offAir := w.offAirBeyondACut("west-1")
		w.healAndLose(0)
		if played := len(offAir) - w.notPlayed("east-1", offAir); played > 0 {
			t.Errorf("%d sounds from off air are played", played)
		}
	})
}
