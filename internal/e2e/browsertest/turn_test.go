package browsertest

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestAMeetingWorksWhereOnlyTLSPasses(t *testing.T) {
	for name, start := range map[string]func(*testing.T) rig.Opener{
		"Chromium": func(t *testing.T) rig.Opener { return rig.StartChromium(t, chromedp.IgnoreCertErrors) },
		"Firefox":  func(t *testing.T) rig.Opener { return rig.StartFirefox(t) },
	} {
		t.Run(name, func(t *testing.T) {
			hosts := map[string]string{"Chromium": "127.0.0.1", "Firefox": "localhost"} // Firefox needs a name for TURN over TLS
			open, relays := start(t), rig.OnlyTLS(t, hosts[name])
			w := rig.NewWorldOn(t, open, &rig.Cluster{Cluster: relays.Config, T: t})
			w.Speaker("red", "east-1")
			viewer, began := w.Person(), time.Now()
			viewer.Do("join({relays: [%s], token: %s})", w.URL("east-2"), w.Token("viewer", token.Audience))
			viewer.Watch("red", "camera", rig.Small)
			viewer.Plays("red", "red", rig.LowWidth)
			t.Logf("it played after %v", time.Since(began))

			home := viewer.Relay()
			began = time.Now()
			_ = relays.Relays[home].Close()
			viewer.Await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
			t.Logf("it was back %v after a crash", time.Since(began))
			viewer.Plays("red", "red", rig.LowWidth)
		})
	}
}
