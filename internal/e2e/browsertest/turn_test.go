package browsertest

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
)

// onlyTLS starts relays with HTTPS, whose advertised media ports take everything and answer nothing.
func onlyTLS(t *testing.T, host string) *relaytest.Cluster {
	c, dir := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}), t.TempDir()
	files := config.TLS{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	c.WriteCertificate(files)
	c.Amend(func(file *config.File) {
		for i := range file.Regions[0].Relays {
			udp, tcp := rig.Must(net.ListenPacket("udp", "127.0.0.1:0"))(t), rig.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
			t.Cleanup(func() { _, _ = udp.Close(), tcp.Close() })
			relay := &file.Regions[0].Relays[i]
			relay.HTTP.TLS = files
			relay.HTTP.URL = fmt.Sprint("https://", host, ":", relay.HTTP.Listen.Port())
			relay.Media.Advertise = []config.Address{{AddrPort: udp.LocalAddr().(*net.UDPAddr).AddrPort()}}
			relay.Media.TCP.Advertise = []config.Address{{AddrPort: tcp.Addr().(*net.TCPAddr).AddrPort()}}
		}
	})
	c.StartAll()
	return c
}

func TestAMeetingWorksWhereOnlyTLSPasses(t *testing.T) {
	for name, start := range map[string]func(*testing.T) rig.Opener{
		"Chromium": func(t *testing.T) rig.Opener { return rig.StartChromium(t, chromedp.IgnoreCertErrors) },
		"Firefox":  func(t *testing.T) rig.Opener { return rig.StartFirefox(t) },
	} {
		t.Run(name, func(t *testing.T) {
			hosts := map[string]string{"Chromium": "127.0.0.1", "Firefox": "localhost"} // Firefox needs a name for TURN over TLS
			open, relays := start(t), onlyTLS(t, hosts[name])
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
