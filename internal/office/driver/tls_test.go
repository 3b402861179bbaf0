package driver_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/office/driver"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// Nothing answers at the relay's advertised media address, so the viewer can play only through the office relay's WebSocket.
func TestABoxDialsOutWhereOnlyTLSPasses(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c, dir := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1}), t.TempDir()
		files := config.TLS{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
		secure := c.WriteCertificate(files)
		transport := secure.Transport.(*http.Transport)
		transport.DialContext, transport.TLSClientConfig.ServerName, transport.ForceAttemptHTTP2 = relaytest.Dial, "127.0.0.1", true
		c.Amend(func(file *config.File) {
			east := &file.Regions[0].Relays[0]
			east.HTTP.TLS, east.Media.Advertise = files, []config.Address{{AddrPort: relaytest.Network(t).FreePort()}}
		})
		credential := c.AddOffice("branch", "east")
		c.StartAll()
		box := c.StartOfficeRelay(driver.RelayConfig{Credential: credential, Client: secure})
		speaker, err := relaytest.Speak(relaytest.Context(t), client.Config{Relays: []string{c.URL("west-1")}, Token: c.Token("ada", token.Speaker)})
		ok(t, err)
		defer speaker.Close()
		time.Sleep(3 * time.Second)
		viewer, err := relaytest.Watch(relaytest.Context(t), client.Config{
			Relays: []string{c.URL("east-1")}, Token: c.Token("bob", token.Audience), HTTPClient: secure,
			View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID, Layer: protocol.High}},
		})
		ok(t, err)
		defer viewer.Close()
		viewer.Sees(t, speaker, protocol.High)
		box.Serves(1)
		if relay := viewer.Relay().Name; relay != "east-1" {
			t.Errorf("the viewer has gone to %s", relay)
		}
	})
}
