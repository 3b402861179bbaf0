package rig

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// OnlyTLS starts relays with HTTPS, whose advertised media ports take everything and answer nothing.
func OnlyTLS(t *testing.T, host string) *relaytest.Cluster {
	c, dir := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}), t.TempDir()
	files := config.TLS{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	c.WriteCertificate(files)
	c.Amend(func(file *config.File) {
		for i := range file.Regions[0].Relays {
			udp, tcp := Must(net.ListenPacket("udp", "127.0.0.1:0"))(t), Must(net.Listen("tcp", "127.0.0.1:0"))(t)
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
