package admin_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
)

func TestAnErasureOfAReportThatIsNotSavedSaysThatItWasMade(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := newTalkingWorld(t)
		w.talk("west-3", "ada", token.Audience).Close()
		time.Sleep(time.Minute)
		w.call("west-3", "GET", meetingPath+"/report", http.StatusOK)
		for _, relay := range w.Config.Relays[:5] {
			w.Crash(relay.Name)
		}
		time.Sleep(5 * time.Second)
		if reply := w.call("west-3", "DELETE", meetingPath+"/report", http.StatusServiceUnavailable); !strings.Contains(reply, `"applied":true`) {
			t.Errorf("the reply is %s", reply)
		}
	})
}
