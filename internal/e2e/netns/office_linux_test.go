package netns

import (
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/needs"
	"trunkline/internal/office/driver"
	"trunkline/internal/relay/relaytest"
)

// behindANAT makes a private network an office, and returns a host beyond its router. That draws a random port for each flow.
func (n *network) behindANAT() host {
	_, err := exec.LookPath("nft")
	needs.Program(n.t, err)
	office, router, outside := n.hosts[0], n.addHost(), n.addHost()
	n.ip(outside, "link delete eth0")
	n.ip(router, "link add wan up type veth peer name wan netns "+outside.pid)
	n.ip(router, "address add 192.0.2.2/24 dev wan")
	n.ip(outside, "address add 192.0.2.1/24 dev wan")
	n.ip(outside, "link set wan up")
	n.ip(office, "route add default via "+router.addr.String())
	const rules = `echo 1 >/proc/sys/net/ipv4/ip_forward && nft 'add table nat; add chain nat out {type nat hook postrouting priority 100;}; add rule nat out oif wan masquerade fully-random'`
	line := slices.Concat(router.enter(), []string{"sh", "-c", rules})
	if output, err := exec.Command(line[0], line[1:]...).CombinedOutput(); err != nil {
		n.t.Skipf("needs a kernel that can masquerade: %v: %s", err, output)
	}
	return host{netip.MustParseAddr("192.0.2.1"), outside.pid}
}

// In Chromium the viewer's page counts as public, and has no permission. Firefox hides its addresses as it does without one.
func TestABrowserPlaysThroughAnOfficeRelayBehindANAT(t *testing.T) {
	reachesRelay := chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 192.0.2.1")
	for name, start := range map[string]func(*testing.T) rig.Opener{
		"Chromium": func(t *testing.T) rig.Opener {
			return rig.StartChromium(t, reachesRelay, chromedp.Flag("ip-address-space-overrides", "127.0.0.1:0=public"), chromedp.Flag("disable-features", "MediaRouter"),
				chromedp.Flag("use-fake-ui-for-media-stream", false), chromedp.Flag("deny-permission-prompts", true))
		},
		"Firefox": func(t *testing.T) rig.Opener {
			return rig.StartFirefox(t, "media.peerconnection.ice.obfuscate_host_addresses", "media.peerconnection.ice.default_address_only")
		},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(insideVariable) == "" {
				t.Log(runInside(t))
				return
			}
			// IPv6 addresses would come seconds late, and Chromium drops its connections at such a change. A kernel may have none.
			_ = os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0)
			n := newNetwork(t, netip.MustParsePrefix("10.0.0.0/24"))
			outside, inside := n.behindANAT(), n.hosts[0].addr
			relays := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			relays.Amend(func(file *config.File) {
				relay, public := &file.Regions[0].Relays[0], config.Address{AddrPort: netip.AddrPortFrom(outside.addr, 7000)}
				relay.Media, relay.HTTP = config.Media{Listen: public}, config.HTTP{Listen: public}
			})
			credential := relays.AddOffice("branch", "east")
			relays.Spawn("east-1", outside.enter()...)
			relaytest.Await(t, "the relay", func() bool {
				response, err := http.Get(relays.HTTP("east-1") + "/readyz")
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
			box := relays.StartOfficeRelay(driver.RelayConfig{Credential: credential, Listen: netip.MustParseAddrPort("0.0.0.0:7020")})

			w := rig.NewWorldOn(t, start(t), &rig.Cluster{Cluster: relays.Config, T: t})
			studio := *w
			if name == "Chromium" {
				studio.Open = rig.StartChromium(t, reachesRelay)
			}
			studio.Speaker("red", "east-1")
			viewer := w.Join("viewer", token.Audience, "east-1")
			viewer.Watch("red", "camera", rig.Small)
			box.Serves(1)
			viewer.Plays("red", "red", rig.LowWidth)
			box.Serves(1) // still, so it has not gone back to the region

			began := time.Now()
			box.Close()
			viewer.Plays("red", "red", rig.LowWidth)
			t.Log("it played from the region after", time.Since(began))

			walledOff := relays.StartOfficeRelay(driver.RelayConfig{Credential: credential, Listen: netip.AddrPortFrom(inside, 7021), Advertise: []netip.AddrPort{netip.MustParseAddrPort("10.0.0.99:7021")}})
			walledOff.Serves(1)
			walledOff.Serves(0)
			viewer.Plays("red", "red", rig.LowWidth)
			late := w.Join("late", token.Audience, "east-1")
			late.Watch("red", "camera", rig.Small)
			late.Plays("red", "red", rig.LowWidth)
		})
	}
}
