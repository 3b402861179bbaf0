package config

import (
	"cmp"
	"path/filepath"
	"regexp"
	"unicode/utf8"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/config/strictyaml"
)

// validName keeps names safe to put in logs, URLs and file names.
// Its length is checked apart: a counted repeat of these classes compiles to 1.5 MB.
var validName = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._-]*$`)

const longestName = 63

// checker builds a Cluster, and remembers what must be unique in it.
type checker struct {
	Cluster
	regions map[string]int
	names   map[cluster.RelayID]string
	claims  map[claim]string // who has each
}

func (f *File) check(root strictyaml.Place, dir string, source *Source, keys []cluster.Key) (*Cluster, error) {
	c := checker{
		Cluster: Cluster{Layout: &cluster.Layout{Epoch: max(f.Epoch, 1)}, Limits: f.Limits.WithDefaults(), Source: source, defaults: f.Defaults, dir: dir},
		regions: map[string]int{},
		names:   map[cluster.RelayID]string{},
		claims:  map[claim]string{},
	}
	if err := f.Limits.check(root.At("limits")); err != nil {
		return nil, err
	}
	if len(f.Regions) == 0 || len(f.Regions) > wire.MaxRegions {
		return nil, root.At("regions").Errorf("a cluster has 1 to %d regions, not %d", wire.MaxRegions, len(f.Regions))
	}
	if err := f.fillRelays(root); err != nil {
		return nil, err
	}
	for i, region := range f.Regions {
		if err := c.addRegion(root.At("regions", i), region); err != nil {
			return nil, err
		}
	}
	for i, trunk := range f.Trunks {
		if err := c.addTrunk(root.At("trunks", i), trunk); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(c.checkPaths(root.At("regions")), c.checkTiebreakers(root.At("regions"))); err != nil {
		return nil, err
	}
	c.noteUnjoined(root.At("regions"))
	for i, server := range f.ICEServers {
		if err := c.addICEServer(root.At("ice_servers", i), server); err != nil {
			return nil, err
		}
	}
	for i, issuer := range f.Issuers {
		if err := c.addIssuer(root.At("token_issuers", i), issuer); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(c.setWebhook(root.At("webhook"), f.Webhook), c.setSignIn(root, f), c.setRecordings(root.At("recordings"), f.Recordings), c.setOffices(root.At("offices"), f.Offices)); err != nil {
		return nil, err
	}
	if keys == nil {
		var err error
		keys, err = f.readKeys(root, dir)
		if err != nil {
			return nil, err
		}
	}
	c.declared, c.Layout = c.Layout, c.Layout.Only(func(cluster.Relay) bool { return true })
	c.Key, c.OtherKeys = keys[0], keys[1:]
	return &c.Cluster, nil
}

// fillRelays lays each relay's entry over the defaults, and looks its host names up.
func (f *File) fillRelays(root strictyaml.Place) error {
	var relays []*Relay
	var places []strictyaml.Place
	for i, region := range f.Regions {
		if count := len(region.Relays); count > wire.MaxRelaysPerRegion {
			return root.At("regions", i, "relays").Errorf("a region lists 1 to %d relays, or none, and not %d", wire.MaxRelaysPerRegion, count)
		}
		for j := range region.Relays {
			relay, at := &region.Relays[j], root.At("regions", i, "relays", j)
			*relay = Relay{DataDir: f.Defaults.DataDir, Link: f.Defaults.Link, Media: f.Defaults.Media, HTTP: f.Defaults.HTTP}
			if err := at.Decode(relay); err != nil {
				return err
			}
			if err := relay.fillAddresses(at); err != nil {
				return err
			}
			relays, places = append(relays, relay), append(places, at)
		}
	}
	lookUpHosts(relays, places)
	return nil
}

// CheckName says why a region or a relay cannot have this name, if it cannot.
func CheckName(at strictyaml.Place, name string) error {
	if !validName.MatchString(name) || utf8.RuneCountInString(name) > longestName {
		return at.Errorf("%q is not a name: use 1 to 63 letters, digits, dots, hyphens or underscores, starting with a letter or digit", name)
	}
	return nil
}

func (c *checker) addRegion(at strictyaml.Place, region Region) error {
	if err := CheckName(at.At("name"), region.Name); err != nil {
		return err
	}
	if _, ok := c.regions[region.Name]; ok {
		return at.At("name").Errorf("there is already a region %q", region.Name)
	}
	if region.Tiebreaker && region.Transit != nil {
		return at.At("transit").Errorf("leave it out: a tiebreaker carries transit only when there is no other way, and must then, or both sides would count its vote")
	}
	index := len(c.Layout.Regions)
	c.regions[region.Name] = index
	built := cluster.Region{Name: region.Name, Terminal: region.Transit != nil && !*region.Transit, Tiebreaker: region.Tiebreaker}
	for i, relay := range region.Relays {
		if err := c.addRelay(at.At("relays", i), relay); err != nil {
			return err
		}
		built.Relays = append(built.Relays, cluster.Relay{ID: cluster.IDOf(relay.Name), Name: relay.Name, Region: index, Zone: relay.Zone})
	}
	c.Layout.Regions = append(c.Layout.Regions, built)
	return nil
}

func (c *checker) addRelay(at strictyaml.Place, relay Relay) error {
	if err := CheckName(at.At("name"), relay.Name); err != nil {
		return err
	}
	if err := CheckName(at.At("zone"), relay.Zone); err != nil && at.At("zone").Present() {
		return err
	}
	id := cluster.IDOf(relay.Name)
	if other, ok := c.names[id]; other == relay.Name {
		return at.At("name").Errorf("there is already a relay %q", other)
	} else if ok {
		return at.At("name").Errorf("the names %q and %q have the same hash, which relays know each other by: change one", other, relay.Name)
	}
	c.names[id] = relay.Name
	if relay.DataDir == "" {
		return at.At("data_dir").Errorf("must name a directory, here or under defaults")
	}
	relay.DataDir = resolve(c.dir, relay.DataDir)
	err := cmp.Or(relay.Limits.check(at.At("limits")), relay.HTTP.checkTLS(at.At("http"), c.dir))
	if err == nil && relay.Unresolved == nil {
		err = cmp.Or(relay.checkAdvertised(at), relay.fillTCP(at.At("media", "tcp")))
		err = cmp.Or(err, c.claimAll(at, relay))
	}
	c.Relays = append(c.Relays, relay)
	return err
}

func resolve(dir, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(dir, path)
}
