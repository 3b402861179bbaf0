package config

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"trunkline/internal/config/strictyaml"
)

// fillAddresses checks a relay's addresses, and gives the advertised ones their defaults.
func (r *Relay) fillAddresses(at strictyaml.Place) error {
	var host Address
	if r.Host != "" && host.UnmarshalText([]byte(net.JoinHostPort(r.Host, "0"))) != nil {
		return at.At("host").Errorf("%q is not a host: write it like east-1.example.com or 192.0.2.1, with no port", r.Host)
	}
	public := func(listen Address) Address {
		if listen.Addr().IsUnspecified() {
			return Address{netip.AddrPortFrom(host.Addr(), listen.Port()), host.Host}
		}
		return listen
	}
	for _, socket := range []struct {
		key, public string
		listen      Address
		advertised  bool
	}{
		{"link", "advertise", r.Link.Listen, !r.Link.Advertise.IsZero()},
		{"media", "advertise", r.Media.Listen, len(r.Media.Advertise) > 0},
		{"http", "url", r.HTTP.Listen, r.HTTP.URL != ""},
	} {
		switch {
		case socket.listen.IsZero():
			return at.At(socket.key).Errorf("the key \"listen\" is missing, here and under defaults")
		case socket.listen.Port() == 0:
			return at.At(socket.key, "listen").Errorf("the port must not be 0: others have to find it")
		case !socket.advertised && socket.listen.Addr().IsUnspecified() && r.Host == "":
			return at.At(socket.key).Errorf("it listens on every address, so %q or the relay's \"host\" must say which one others use", socket.public)
		}
	}
	r.Link.Advertise = cmp.Or(r.Link.Advertise, public(r.Link.Listen))
	if len(r.Media.Advertise) == 0 {
		r.Media.Advertise = []Address{public(r.Media.Listen)}
	}
	if r.HTTP.URL == "" {
		scheme, usualPort := "http", ":80"
		if r.HTTP.TLS.On() {
			scheme, usualPort = "https", ":443"
		}
		r.HTTP.URL = (&url.URL{Scheme: scheme, Host: strings.TrimSuffix(public(r.HTTP.Listen).written(), usualPort)}).String()
	}
	r.HTTP.URL = strings.TrimRight(r.HTTP.URL, "/")
	if !validURL(r.HTTP.URL) {
		return at.At("http", "url").Errorf("must be like https://relay.example.com, with no user, query or fragment")
	}
	return nil
}

func (r *Relay) checkAdvertised(at strictyaml.Place) error {
	if err := checkReachable(at.At("link", "advertise"), r.Link.Advertise); err != nil {
		return err
	}
	for i, address := range r.Media.Advertise {
		if err := checkReachable(at.At("media", "advertise", i), address); err != nil {
			return err
		}
	}
	return nil
}

func validURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") &&
		parsed.Hostname() != "" && parsed.User == nil && !strings.ContainsAny(text, "?#")
}

func checkReachable(at strictyaml.Place, address Address) error {
	if address.Port() == 0 || address.Addr().IsUnspecified() || address.Addr().IsMulticast() {
		return at.Errorf("%s is not an address that others can send to", address)
	}
	return nil
}

// claim is something that only one part of one relay can have.
type claim struct {
	host netip.Addr // zero when it is unique in the whole cluster
	what string
}

// claimAll refuses what a relay shares with an earlier one, or with itself. Relays with the same
// advertised link IP are taken to be on one host when they listen on every address or on loopback.
func (c *checker) claimAll(at strictyaml.Place, relay Relay) error {
	host := relay.Link.Advertise.Addr()
	var err error
	take := func(at strictyaml.Place, use string, wanted claim) {
		owner := relay.Name + "'s " + use
		if other, ok := c.claims[wanted]; ok && other != owner && err == nil {
			err = at.Errorf("%s is already used for %s", wanted.what, other)
		}
		c.claims[wanted] = owner
	}
	listen := func(use, network string, address Address) {
		what := network + " address " + address.String()
		if address.Addr().IsUnspecified() {
			what = network + " port " + strconv.Itoa(int(address.Port()))
		}
		take(at.At(use, "listen"), use, claim{host, what})
	}
	listen("link", "UDP", relay.Link.Listen)
	listen("media", "UDP", relay.Media.Listen)
	listen("http", "TCP", relay.HTTP.Listen)
	if tcp := relay.Media.TCP; !tcp.Off && tcp.Listen != relay.HTTP.Listen {
		listen("media", "TCP", tcp.Listen)
	}
	take(at.At("data_dir"), "data", claim{host, "the directory " + relay.DataDir})
	take(at.At("link", "advertise"), "link", claim{what: "UDP address " + relay.Link.Advertise.String()})
	for i, address := range relay.Media.Advertise {
		take(at.At("media", "advertise", i), "media", claim{what: "UDP address " + address.String()})
	}
	take(at.At("http", "url"), "http", claim{what: "the URL " + relay.HTTP.URL})
	return err
}
