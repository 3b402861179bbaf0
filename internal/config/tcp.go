package config

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"

	"trunkline/internal/config/strictyaml"
)

// MediaTCP is ICE-TCP, for clients whose UDP is blocked. In a Cluster it is off if Advertise is empty.
type MediaTCP struct {
	// Off offers UDP alone, so that no client falls back to TCP; the gain was not measured. It is unset because a client
	// whose UDP is blocked would need TURN. Set it where media must not use TCP. See journal/tcp-and-plain-clients.md.
	Off bool `yaml:"off,omitempty"`
	// Listen defaults to the HTTP socket.
	// Behind an HTTP proxy ICE-TCP is off until Listen or Advertise is set, since the proxy would not pass it on. Set one
	// there to serve clients whose UDP is blocked; how many those are was not measured. See the same entry.
	Listen    Address   `yaml:"listen,omitempty"`
	Advertise []Address `yaml:"advertise,omitempty,flow"`
}

// TLS gives the certificate of the HTTP socket: two files, or else ACME.
type TLS struct {
	CertFile string `yaml:"cert_file,omitempty"`
	KeyFile  string `yaml:"key_file,omitempty"`
	ACME     ACME   `yaml:"acme,omitempty"`
}

// ACME has a certificate authority issue a certificate for the host of the relay's URL.
type ACME struct {
	Directory string `yaml:"directory,omitempty"` // the authority's URL
	// AcceptTerms lets the authority issue and renew certificates; the gain was not measured. It is off because only the
	// operator can agree to the terms. Turn it on with Directory. See journal/switches.md.
	AcceptTerms bool   `yaml:"accept_terms,omitempty"`
	Email       string `yaml:"email,omitempty"`
}

// On reports whether the socket speaks HTTPS.
func (t TLS) On() bool { return t != TLS{} }

// Host is that of the relay's URL, without a port.
func (h *HTTP) Host() string {
	parsed, _ := url.Parse(h.URL) // it has been checked
	return parsed.Hostname()
}

func (h *HTTP) checkTLS(at strictyaml.Place, dir string) error {
	t := &h.TLS
	files, acme := t.CertFile+t.KeyFile != "", t.ACME != ACME{}
	parsed, _ := url.Parse(h.URL)
	_, notIP := netip.ParseAddr(parsed.Hostname())
	switch {
	case !t.On():
	case files == acme || files && (t.CertFile == "" || t.KeyFile == ""):
		return at.At("tls").Errorf("give both cert_file and key_file, or else acme")
	case parsed.Scheme != "https":
		return at.At("url").Errorf("must start with https://, since the relay has tls")
	case files:
		t.CertFile, t.KeyFile = resolve(dir, t.CertFile), resolve(dir, t.KeyFile)
	case !validURL(t.ACME.Directory):
		return at.At("tls", "acme").Errorf("directory must be the authority's URL, like https://acme-v02.api.letsencrypt.org/directory")
	case !t.ACME.AcceptTerms:
		return at.At("tls", "acme").Errorf("read the authority's terms of service, and set accept_terms: true")
	case notIP == nil:
		return at.At("tls", "acme").Errorf("needs a url with a host name, for the certificate to name")
	}
	return nil
}

// fillTCP gives ICE-TCP its defaults. Behind an HTTP proxy, which would not pass it on, that is off.
func (r *Relay) fillTCP(at strictyaml.Place) error {
	tcp := &r.Media.TCP
	if tcp.Off {
		*tcp = MediaTCP{Off: true}
		return nil
	}
	if tcp.Listen.IsValid() && tcp.Listen.Port() == 0 {
		return at.At("listen").Errorf("the port must not be 0: others have to find it")
	}
	own := tcp.Listen.IsValid()
	tcp.Listen = cmp.Or(tcp.Listen, r.HTTP.Listen)
	if len(tcp.Advertise) == 0 && (own || r.HTTP.direct()) {
		tcp.Advertise = r.publicAddresses(tcp.Listen)
	}
	for i, address := range tcp.Advertise {
		if err := checkReachable(at.At("advertise", i), address); err != nil {
			return err
		}
	}
	return nil
}

// direct reports whether the URL has the socket's own scheme and port.
func (h *HTTP) direct() bool {
	parsed, _ := url.Parse(h.URL)
	port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	return (parsed.Scheme == "https") == h.TLS.On() && port == strconv.Itoa(int(h.Listen.Port()))
}

// publicAddresses takes a TCP socket to be reached at the IP addresses of the media socket, unless it
// listens on one that the media socket does not.
func (r *Relay) publicAddresses(listen Address) (public []Address) {
	ip, mediaIP := listen.Addr(), r.Media.Listen.Addr()
	if !ip.IsUnspecified() && !mediaIP.IsUnspecified() && ip != mediaIP {
		return []Address{listen}
	}
	for _, media := range r.Media.Advertise {
		address := Address{netip.AddrPortFrom(media.Addr(), listen.Port()), media.Host}
		if (ip == netip.IPv6Unspecified() || ip.Is4() == media.Addr().Is4()) && !slices.Contains(public, address) {
			public = append(public, address)
		}
	}
	return public
}

// TURN is the URL of the relay's own TURN server, or empty. It shares the HTTPS port.
func (r *Relay) TURN() string {
	if !r.HTTP.TLS.On() || r.Media.TCP.Off {
		return ""
	}
	parsed, _ := url.Parse(r.HTTP.URL)
	return "turns:" + net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443")) + "?transport=tcp"
}
