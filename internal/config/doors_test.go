package config

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const (
	proxied    = `listen: "127.0.0.1:8080"`
	westMedia  = `listen: ":7001"`
	beforeKeys = "epoch: 2"
)

func TestWhereICETCPIsOffered(t *testing.T) {
	for _, test := range []struct {
		want  string
		edits []string
	}{
		{"[]", nil},
		{"[198.51.100.2:443 [2001:db8::2]:443]", []string{proxied, `listen: ":443", tls: {cert_file: c, key_file: k}`}},
		{"[198.51.100.2:443]", []string{proxied, `listen: "0.0.0.0:443", tls: {cert_file: c, key_file: k}`}},
		{"[]", []string{proxied, `listen: ":443", tls: {cert_file: c, key_file: k}`, westMedia, westMedia + ", tcp: {off: true}"}},
		{"[198.51.100.2:7443 [2001:db8::2]:7443]", []string{westMedia, westMedia + `, tcp: {listen: ":7443"}`}},
		{"[203.0.113.9:443]", []string{westMedia, westMedia + `, tcp: {advertise: ["203.0.113.9:443"]}`}},
	} {
		c, err := loadEdited(t, NewKey(), test.edits...)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(c.Relays[1].Media.TCP.Advertise); got != test.want {
			t.Errorf("%q: got %s, want %s", test.edits, got, test.want)
		}
	}
}

func TestMistakesAtTheDoors(t *testing.T) {
	server := func(fields string) []string { return []string{beforeKeys, "ice_servers: [{" + fields + "}]"} }
	tls := func(fields string) []string { return []string{proxied, proxied + ", tls: {" + fields + "}"} }
	for want, edits := range map[string][]string{
		"give both cert_file and key_file":                 tls("cert_file: c"),
		"directory must be the authority's URL":            tls("acme: {accept_terms: true}"),
		"set accept_terms: true":                           tls(`acme: {directory: "https://ca.example"}`),
		"must start with https://":                         append(tls("cert_file: c, key_file: k"), "https://", "http://"),
		"needs a url with a host name":                     append(tls(`acme: {directory: "https://ca.example", accept_terms: true}`), "west-1.example.com", "192.0.2.2"),
		"urls[0]: must be like turn:":                      server(`urls: ["https://turn.example"]`),
		"a TURN server needs username":                     server(`urls: ["turn:turn.example"]`),
		"secret_env: this environment variable is not set": server(`urls: ["turn:turn.example"], secret_env: NO_SUCH_SECRET`),
	} {
		if _, err := loadEdited(t, NewKey(), edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestICEServersAreOnlyTheOperators(t *testing.T) {
	if c, err := loadEdited(t, NewKey()); err != nil || c.ICEServers.For("ada", time.Now()) != nil {
		t.Errorf("there is a default server, or %v", err)
	}
	c, err := loadEdited(t, NewKey(), beforeKeys,
		`ice_servers: [{urls: ["stun:[2001:db8::1]:3478"]}, {urls: ["turns:t.example:443?transport=tcp"], username: u, credential: p}]`)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(c.ICEServers.For("ada", time.Now())); got != "[{[stun:[2001:db8::1]:3478]  } {[turns:t.example:443?transport=tcp] u p}]" {
		t.Error(got)
	}
}
