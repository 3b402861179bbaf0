package signalling

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/protocol"
)

func TestFailoverListIsOwnRegionThenTheNearest(t *testing.T) {
	c := &config.Cluster{Layout: &cluster.Layout{Trunks: []cluster.Trunk{{Between: [2]int{0, 2}}, {Between: [2]int{2, 1}}}}}
	for index, name := range []string{"home", "far", "near"} {
		region := cluster.Region{Name: name}
		for n := range 3 {
			relay := fmt.Sprint(name, n)
			region.Relays = append(region.Relays, cluster.Relay{Name: relay, Region: index})
			c.Relays = append(c.Relays, config.Relay{Name: relay, HTTP: config.HTTP{URL: "https://" + relay + ".example"}})
		}
		c.Layout.Regions = append(c.Layout.Regions, region)
	}
	hello := greeting(c, "home1")
	var names []string
	for _, relay := range hello.Relays {
		names = append(names, relay.Name)
	}
	if !slices.Equal(names, []string{"home2", "home0", "near2", "near0", "far2", "far0"}) || hello.Relay.URL != "wss://home1.example/v1/signal" {
		t.Errorf("%+v lists %v", hello.Relay, names)
	}
}

// chain returns a cluster whose regions have so many relays.
func chain(regions, size int) *config.Cluster {
	c := &config.Cluster{Layout: &cluster.Layout{}}
	for index := range regions {
		region := cluster.Region{Name: fmt.Sprint("r", index)}
		for n := range size {
			name := fmt.Sprintf("%s-%d", region.Name, n+1)
			region.Relays = append(region.Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: index})
			c.Relays = append(c.Relays, config.Relay{Name: name, HTTP: config.HTTP{URL: "http://" + name}})
		}
		c.Layout.Regions = append(c.Layout.Regions, region)
		if index > 0 {
			c.Layout.Trunks = append(c.Layout.Trunks, cluster.Trunk{Between: [2]int{index - 1, index}})
		}
	}
	return c
}

func TestAFailoverListLeavesItsRack(t *testing.T) {
	c := chain(1, 32)
	for _, self := range c.Relays[:16] {
		outside := func(listed protocol.Relay) bool {
			return slices.ContainsFunc(c.Relays[16:], func(r config.Relay) bool { return r.Name == listed.Name })
		}
		if list := greeting(c, self.Name).Relays; !slices.ContainsFunc(list, outside) {
			t.Errorf("%s lists only its own half: %v", self.Name, list)
		}
	}
}

func TestAHelloNamesEveryRelayOfASmallClusterAndEveryRegionOfALargeOne(t *testing.T) {
	urls := func(c *config.Cluster) []string {
		hello := greeting(c, "r0-1")
		all := append(slices.Clone(hello.More), hello.Relay.URL)
		for _, relay := range hello.Relays {
			all = append(all, relay.URL)
		}
		slices.Sort(all)
		return all
	}
	if all := urls(chain(2, 20)); len(all) != 40 || len(slices.Compact(all)) != 40 {
		t.Errorf("of 40 relays it names %v", all)
	}
	all := urls(chain(24, 64))
	for region := range 24 {
		if !slices.ContainsFunc(all, func(url string) bool { return strings.Contains(url, fmt.Sprint("/r", region, "-")) }) || len(all) > 64 {
			t.Errorf("region %d is missing, or these are too many: %v", region, all)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"type":"view","id":1,"view":{"version":2,"stage":{"layer":"high"},"tiles":[{"source":3,"layer":"low"}]}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		in := Decode(text)
		message, why := in.Message, in.flaw
		if why != nil && (why.detail == "" || len(why.detail) > maxDetail) {
			t.Errorf("detail: %q", why.detail)
		}
		if why == nil && len(Encode(message)) == 0 {
			t.Errorf("cannot encode %+v", message)
		}
	})
}

func TestRelaysAreListedWithTheirSubPaths(t *testing.T) {
	c := &config.Cluster{Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{Name: "a"}, {Name: "b"}}}}}}
	for _, name := range []string{"a", "b"} {
		c.Relays = append(c.Relays, config.Relay{Name: name, HTTP: config.HTTP{URL: "https://example.com/video/" + name}})
	}
	hello := greeting(c, "a")
	if own, other := hello.Relay.URL, hello.Relays[0].URL; own != "wss://example.com/video/a/v1/signal" || other != "wss://example.com/video/b/v1/signal" {
		t.Errorf("%s lists %s", own, other)
	}
}
