package config

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func loadWithHosts(t *testing.T, relays string) (*Cluster, error) {
	t.Helper()
	known := map[string]string{"a.example": "2001:db8::1 192.0.2.1", "b.example": "192.0.2.2", "localhost": "::1 127.0.0.1", "own.example": "127.0.1.1"}
	usual := LookupHost
	defer func() { LookupHost = usual }()
	LookupHost = func(_ context.Context, _, host string) (ips []netip.Addr, err error) {
		for ip := range strings.FieldsSeq(known[host]) {
			ips = append(ips, netip.MustParseAddr(ip))
		}
		if ips == nil {
			err = &net.DNSError{Err: "no such host", Name: host}
		}
		return ips, err
	}
	path := filepath.Join(t.TempDir(), "c.yaml")
	text := "key: " + NewKey() + `
limits: {max_attendees: 2000, max_slots: 9}
defaults: {data_dir: /d, link: {listen: ":7000"}, media: {listen: ":7001"}, http: {listen: ":443", tls: {cert_file: /c, key_file: /k}}}
regions:
  - name: east
    relays:
      - {name: a, host: a.example, limits: {max_attendees: 50}}
      - ` + relays
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestARelayTakesOneLine(t *testing.T) {
	c, err := loadWithHosts(t, `{name: b, host: 192.0.2.2, link: {listen: "b.example:7100"}, http: {listen: "localhost:8443", url: "https://b.example"}}`)
	if err != nil || c.Unresolved() != nil {
		t.Fatal(err)
	}
	for i, want := range []string{
		"{[::]:7000 192.0.2.1:7000} [192.0.2.1:7001 [2001:db8::1]:7001] [192.0.2.1:443 [2001:db8::1]:443] [::]:443 https://a.example /c 50 9",
		"{192.0.2.2:7100 192.0.2.2:7100} [192.0.2.2:7001] [] 127.0.0.1:8443 https://b.example /c 2000 9",
	} {
		r := c.Relays[i]
		limits := c.For(r).Limits
		got := fmt.Sprintln(r.Link, r.Media.Advertise, r.Media.TCP.Advertise, r.HTTP.Listen, r.HTTP.URL, r.HTTP.TLS.CertFile, limits.MaxAttendees, limits.MaxSlots)
		if got != want+"\n" {
			t.Errorf("got  %swant %s", got, want)
		}
	}
}

func TestMistakesInHostsAndDefaults(t *testing.T) {
	for relay, want := range map[string]string{
		`{name: b}`:                                           `the relay's "host" must say`,
		`{name: b, host: "b.example:7000"}`:                   "is not a host",
		`{name: b, host: a.example}`:                          "is already used for a's link",
		`{name: b, host: b.example, limits: {max_slots: -1}}`: "8: regions[0].relays[1].limits.max_slots: must not be negative",
	} {
		if _, err := loadWithHosts(t, relay); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", relay, err, want)
		}
	}
	for host, want := range map[string]string{"gone.example": "8: regions[0].relays[1].link.advertise: lookup gone.example: no such host", "own.example": "/etc/hosts"} {
		c, err := loadWithHosts(t, "{name: b, host: "+host+"}")
		if err != nil || c.Relays[0].Unresolved != nil || !strings.Contains(fmt.Sprint(c.Unresolved()), want) {
			t.Errorf("%s must stop only its own relay: %v", host, err)
		}
	}
}
