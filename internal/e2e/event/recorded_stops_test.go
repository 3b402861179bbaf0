package event

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestARecordingEndsAtAStopThatOnlyACutOffRecorderHeard(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(9 * time.Second)
		w.locked(func() { w.counts = false })
		time.Sleep(time.Second)
		holders := w.onDisk()
		w.cut(holders[len(holders)-1])
		if reply := w.api(holders[len(holders)-1], "DELETE /recording", "", http.StatusServiceUnavailable); !strings.Contains(reply, `"applied":true`) {
			t.Fatalf("the stop gets %s", reply)
		}
		time.Sleep(6 * time.Second)
		w.stop()
		before := w.contents("east-1").Seconds
		w.cut()
		time.Sleep(40 * time.Second)
		if after := w.contents("east-1").Seconds; before < 16 || after < 10 || after > 12 {
			t.Errorf("it had %v s, and has %v s after the heal", before, after)
		}
		w.whole("west-1")
	})
}
