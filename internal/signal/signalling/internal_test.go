package signalling

import (
	"fmt"
	"slices"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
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
