package config

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"trunkline/internal/config/strictyaml"
)

// lookupPatience is how long a name server has to answer.
const lookupPatience = 3 * time.Second

// validHost wants a letter in the last label, so that a mistyped IP address is not looked up.
var validHost = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// Address is an IP address or a host name, and a port. ":7000" is every address of the host, and reads as [::]:7000.
type Address struct {
	netip.AddrPort
	// Host is the name, if one was written. The IP address is then invalid until it has been looked up.
	Host string
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) error {
	full := string(text)
	if strings.HasPrefix(full, ":") {
		full = "[::]" + full
	}
	host, digits, _ := net.SplitHostPort(full) // or there is no port; any host may have brackets, for templates
	port, err := strconv.ParseUint(digits, 10, 16)
	if ip, notIP := netip.ParseAddr(host); err == nil && notIP == nil {
		*a = Address{AddrPort: netip.AddrPortFrom(ip.Unmap(), uint16(port))}
		return nil
	}
	if err != nil || !validHost.MatchString(host) {
		return fmt.Errorf("%q is not an address and a port: write it like relay.example.com:7000, 192.0.2.1:7000, \"[2001:db8::1]:7000\" or \":7000\"", text)
	}
	*a = Address{netip.AddrPortFrom(netip.Addr{}, uint16(port)), host}
	return nil
}

// MarshalText gives the address as it was written.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.written()), nil }

func (a Address) written() string {
	if a.Host == "" {
		return a.String()
	}
	return net.JoinHostPort(a.Host, strconv.Itoa(int(a.Port())))
}

// IsZero reports whether a was left out.
func (a Address) IsZero() bool { return a == Address{} }

// LookUp returns what the address stands for now: IPv4 first, and in the same order each time.
func (a Address) LookUp(ctx context.Context) ([]Address, error) {
	if a.Host == "" {
		return []Address{a}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	ips, err := LookupHost(ctx, "ip", a.Host)
	var found []Address
	for _, ip := range ips {
		found = append(found, Address{netip.AddrPortFrom(ip.Unmap(), a.Port()), a.Host})
	}
	slices.SortFunc(found, func(a, b Address) int { return a.Compare(b.AddrPort) })
	return slices.Compact(found), err
}

// LookupHost is the system's resolver. Tests put their own in its place.
var LookupHost = net.DefaultResolver.LookupNetIP

// lookUpHosts replaces the names in all relays' addresses, side by side.
func lookUpHosts(relays []*Relay, places []strictyaml.Place) {
	var looking sync.WaitGroup
	for i, relay := range relays {
		looking.Go(func() { relay.Unresolved = relay.lookUp(places[i]) })
	}
	looking.Wait()
	if slices.ContainsFunc(relays, (*Relay).isOnANetwork) {
		for i, relay := range relays {
			if err := relay.CheckNames(); err != nil {
				relay.Unresolved = places[i].Errorf("%v", err)
			}
		}
	}
}

func (r *Relay) isOnANetwork() bool {
	return r.Link.Advertise.IsValid() && !r.Link.Advertise.Addr().IsLoopback()
}

// IsOnANetwork reports whether any relay's link has an address other than loopback.
func (c *Cluster) IsOnANetwork() bool {
	return slices.ContainsFunc(c.Relays, func(r Relay) bool { return r.isOnANetwork() })
}

// CheckNames is for a relay of a cluster on a network. Many systems give their own name a loopback address,
// which would send clients and other relays to themselves.
func (r *Relay) CheckNames() error {
	for _, address := range append(slices.Clip(r.Media.Advertise), r.Link.Advertise) {
		if address.Host != "" && address.Addr().IsLoopback() {
			return fmt.Errorf("%s is %s on this machine, which others cannot reach: correct /etc/hosts, or advertise an IP address", address.Host, address.Addr())
		}
	}
	return nil
}

func (r *Relay) lookUp(at strictyaml.Place) (failed error) {
	all := func(at strictyaml.Place, addresses ...Address) (found []Address) {
		for _, address := range addresses {
			if failed != nil {
				return addresses
			}
			more, err := address.LookUp(context.Background())
			if err != nil {
				failed = at.Errorf("%v", err)
				return addresses
			}
			found = append(found, more...)
		}
		return found
	}
	links := all(at.At("link", "advertise"), r.Link.Advertise)
	r.Link.Advertise, r.otherLinks = links[0], append(r.otherLinks, links[1:]...)
	r.Link.Listen = all(at.At("link", "listen"), r.Link.Listen)[0]
	r.Media.Listen = all(at.At("media", "listen"), r.Media.Listen)[0]
	r.Media.Advertise = all(at.At("media", "advertise"), r.Media.Advertise...)
	r.Media.TCP.Listen = all(at.At("media", "tcp", "listen"), r.Media.TCP.Listen)[0]
	r.Media.TCP.Advertise = all(at.At("media", "tcp", "advertise"), r.Media.TCP.Advertise...)
	r.HTTP.Listen = all(at.At("http", "listen"), r.HTTP.Listen)[0]
	// A socket on one address is not reached at its name's others.
	if listen := r.Media.Listen; listen.Host != "" && failed == nil {
		r.Media.Advertise = slices.DeleteFunc(r.Media.Advertise, func(a Address) bool { return a.Host == listen.Host && a.Addr() != listen.Addr() })
	}
	return failed
}

// LinkChoices is all that a relay's advertised link address stood for when the file was read.
func (r *Relay) LinkChoices() []Address { return append([]Address{r.Link.Advertise}, r.otherLinks...) }

// Unresolved says which relays have a host name that could not be looked up, or is nil.
func (c *Cluster) Unresolved() (err error) {
	for _, relay := range c.Relays {
		err = errors.Join(err, relay.Unresolved)
	}
	return err
}

// SameEntry reports whether two entries differ at most in what their advertised names stood for, which a running relay follows.
func (r Relay) SameEntry(other Relay) bool {
	return reflect.DeepEqual(r.advertisingNames(), other.advertisingNames())
}

func (r Relay) advertisingNames() Relay {
	names := func(addresses ...Address) (written []Address) {
		for _, a := range addresses {
			if a.Host != "" {
				a.AddrPort = netip.AddrPortFrom(netip.Addr{}, a.Port())
			}
			written = append(written, a)
		}
		return slices.Compact(written)
	}
	r.Link.Advertise, r.otherLinks, r.Unresolved = names(r.Link.Advertise)[0], nil, nil
	r.Media.Advertise, r.Media.TCP.Advertise = names(r.Media.Advertise...), names(r.Media.TCP.Advertise...)
	return r
}
