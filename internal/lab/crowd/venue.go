package crowd

import (
	"net/netip"
	"slices"
	"strconv"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/cast"
	"trunkline/protocol"
)

// tokenMargin is how long beyond the scenario's duration a token lasts.
const tokenMargin = 24 * time.Hour

// venue is what all the clients of a worker know. It never changes.
type venue struct {
	Config
	cast    *cast.Cast
	relays  map[string]int // by URL
	senders map[string]int // by name
	queues  map[*cast.Office]*queue
}

func newVenue(config Config, c *cast.Cast) *venue {
	v := &venue{Config: config, cast: c, relays: map[string]int{}, senders: map[string]int{}, queues: map[*cast.Office]*queue{}}
	if v.Date.IsZero() {
		v.Date = time.Now()
	}
	for relay, url := range config.URLs {
		v.relays[url] = relay
	}
	for _, sender := range c.Senders {
		name := sender.Name
		if v.Issued != nil {
			name = v.Issued.SenderPrefix + strconv.Itoa(sender.Number)
		}
		v.senders[name] = sender.Number
	}
	return v
}

// keepOnHost returns a Hello as the client is to see it. One that names relays of its own region on other hosts
// gets those of this host in their place, and they become the nearest other region. A displaced client so stays on its
// host if it can: the network between hosts need not carry a crowd's media.
func (v *venue) keepOnHost(hello *protocol.Message) *protocol.Message {
	if hello.Type != protocol.Hello || hello.Relay == nil {
		return hello
	}
	region, hello := -1, new(*hello)
	hello.Relays = slices.Clone(hello.Relays)
	for i, relay := range hello.Relays {
		if number, known := v.relays[relay.URL]; known && !v.Placement.Here(number) && relay.Region == hello.Relay.Region {
			region = v.cast.Relays[number].Region
			hello.Relays[i].Region += " elsewhere"
		}
	}
	for number, relay := range v.cast.Relays {
		if relay.Region != region || !v.Placement.Here(number) {
			continue
		}
		if near := (protocol.Relay{Name: relay.Name, Region: hello.Relay.Region, URL: v.URLs[number]}); !slices.Contains(hello.Relays, near) {
			hello.Relays = append(hello.Relays, near)
		}
	}
	return hello
}

// proxyFor is not valid for a relay on this host, or outside the lab.
func (v *venue) proxyFor(relay int, media netip.AddrPort) netip.AddrPort {
	if host := v.Placement.Of(relay); host != v.Placement.Self && v.Hosts[host].Addr() == media.Addr() && media.Port() == v.MediaPorts[relay] {
		return v.Hosts[host]
	}
	return netip.AddrPort{}
}

// isOutside reports whether a relay of a lab on several hosts is on none of them.
func (v *venue) isOutside(media netip.AddrPort) bool {
	at := media.Addr()
	return len(v.Hosts) > 0 && !at.IsLoopback() && !slices.ContainsFunc(v.Hosts, func(host netip.AddrPort) bool { return host.Addr() == at })
}

func (v *venue) token(person *cast.Person, role token.Role) (string, error) {
	if v.Issued != nil && role == token.Audience {
		return v.Issued.Attendees[person.Number], nil
	} else if v.Issued != nil {
		return v.Issued.Senders[person.Number], nil
	}
	return token.Issue(v.Key, token.Claims{
		Meeting: v.cast.Meetings[person.Meeting].Name, Subject: person.Name, Name: person.Name, Role: role,
		Issued: v.Date, Expires: v.Date.Add(v.Scenario.Duration + tokenMargin),
	})
}

// foreign reports whether a datagram is from none of the relays, such as one of another lab whose client last had the port.
func (v *venue) foreign(c *call, from netip.AddrPort) bool {
	if c.flow != nil && from.Port() == v.Hosts[v.Placement.Self].Port() {
		return false
	}
	return from.Port() != c.path.Remote.Port() && len(v.MediaPorts) > 0 && !slices.Contains(v.MediaPorts, from.Port())
}
