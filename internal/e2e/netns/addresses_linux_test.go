package netns

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// assign adds an address to the test's host, or deletes one.
func (n *network) assign(verb string, addr netip.Addr) {
	n.ip(n.hosts[0], fmt.Sprintf("address %s %s/%d dev bridge0%s", verb, addr, addr.BitLen(), map[bool]string{true: " nodad"}[addr.Is6()]))
}

func (n *network) spare(number byte) netip.Addr {
	bytes := n.prefix.Addr().AsSlice()
	bytes[len(bytes)-1] = 100 + number
	addr, _ := netip.AddrFromSlice(bytes)
	return addr
}

// resolveTo has every name stand for what it returns a pointer to. The process is this test's own.
func resolveTo(addrs ...netip.Addr) *atomic.Pointer[[]netip.Addr] {
	var found atomic.Pointer[[]netip.Addr]
	found.Store(&addrs)
	config.LookupHost = func(context.Context, string, string) ([]netip.Addr, error) { return *found.Load(), nil }
	return &found
}

func listenOn(relay *config.Relay, addr netip.Addr, host string) {
	relay.Host = host
	for _, listen := range []*config.Address{&relay.Link.Listen, &relay.Media.Listen, &relay.HTTP.Listen} {
		listen.AddrPort = netip.AddrPortFrom(addr, listen.Port())
	}
}

func TestARelayFollowsItsNameAndIsUnreadyWithoutItsAddress(t *testing.T) {
	onNarrowNetworks(t, 0, func(t *testing.T, n *network) {
		first, next := n.spare(1), n.spare(2)
		n.assign("add", first)
		name := resolveTo(first)
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		c.Amend(func(f *config.File) {
			relay := &f.Regions[0].Relays[0]
			listenOn(relay, netip.IPv6Unspecified(), "east.test")
			relay.HTTP.URL = fmt.Sprint("http://127.0.0.1:", relay.HTTP.Listen.Port())
		})
		c.StartAll()
		offers := func(want netip.Addr) {
			t.Helper()
			identity, _ := rtc.NewIdentity()
			offer, _ := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
			line := c.Dial("east-1")
			line.Must(protocol.Message{Type: protocol.Join, Token: c.Token(want.String(), token.Audience), Offer: offer.SDP})
			var got []string
			for _, candidate := range strings.Split(line.Expect(protocol.Answer).SDP, "a=candidate:")[1:] {
				got = append(got, strings.Fields(candidate)[2]+" "+strings.Fields(candidate)[4])
			}
			wanted := []string{"udp " + want.String(), "udp east.test", "tcp " + want.String(), "tcp east.test"} // the name is for NAT64
			if want.Is6() {
				wanted = []string{wanted[0], wanted[2]}
			}
			if !slices.Equal(got, wanted) {
				t.Errorf("it offers %q, want %q", got, wanted)
			}
		}
		offers(first)

		n.assign("delete", first)
		n.assign("add", next)
		relaytest.Await(t, "it to be unready", func() bool { return !c.Relays["east-1"].Ready() })
		name.Store(&[]netip.Addr{next})
		relaytest.Await(t, "it to be ready", c.Relays["east-1"].Ready)
		offers(next)
	})
}

func TestARelayThatListensOnALostAddressIsUnready(t *testing.T) {
	onNarrowNetworks(t, 0, func(t *testing.T, n *network) {
		n.assign("add", n.spare(1))
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		c.Amend(func(f *config.File) {
			media := &f.Regions[0].Relays[0].Media
			media.Listen.AddrPort = netip.AddrPortFrom(n.spare(1), media.Listen.Port())
			media.Advertise = []config.Address{{AddrPort: netip.AddrPortFrom(n.spare(2), 7000)}} // as a NAT's, which it never had
		})
		c.StartAll()
		says := func(status int) func() bool {
			return func() bool {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodOptions, c.HTTP("east-1")+"/readyz", nil) // as HAProxy asks
				response, err := http.DefaultClient.Do(request)
				return err == nil && response.Body.Close() == nil && response.StatusCode == status
			}
		}
		n.assign("delete", n.spare(1))
		relaytest.Await(t, "503", says(http.StatusServiceUnavailable))
		n.assign("add", n.spare(1))
		relaytest.Await(t, "200", says(http.StatusOK))
	})
}

// Each relay's name also has an address of the other family, which no host has. A firewall admits links only from the advertised addresses.
func TestLinksTakeTheFamilyAndTheAddressThatPeersKnow(t *testing.T) {
	onNarrowNetworks(t, 0, func(t *testing.T, n *network) {
		east, west, family, other := n.spare(1), n.spare(2), "ip", netip.MustParseAddr("2001:db8:1::")
		if east.Is6() {
			family, other = "ip6", netip.MustParseAddr("198.51.100.0")
		}
		n.assign("add", east)
		n.assign("add", west)
		config.LookupHost = func(_ context.Context, _, name string) ([]netip.Addr, error) {
			return map[string][]netip.Addr{"east.test": {east, other.Next()}, "west.test": {west, other.Next().Next()}}[name], nil
		}
		// On one host, a packet with no source of its own has its destination as that.
		rules := fmt.Sprintf("add table inet f; add chain inet f in { type filter hook input priority 0; }; "+
			"add rule inet f in meta l4proto udp %[1]s saddr . %[1]s daddr { %[2]s . %[2]s, %[3]s . %[3]s } drop", family, east, west)
		if output, err := exec.Command("nft", rules).CombinedOutput(); err != nil {
			t.Fatalf("needs nftables: %v: %s", err, output)
		}
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2})
		c.Amend(func(f *config.File) {
			listenOn(&f.Regions[0].Relays[0], netip.IPv6Unspecified(), "east.test")
			listenOn(&f.Regions[0].Relays[1], netip.IPv6Unspecified(), "west.test")
		})
		c.StartAll() // neither is ready until it has heard the other
	})
}
