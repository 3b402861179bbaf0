package config

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config/strictyaml"
)

// The ports of a relay that joins, unless the file's defaults or its own options give others.
const usualLinkPort, usualMediaPort, usualHTTPPort = 7000, 7001, 7002

// Source is a cluster file with the secrets that it names, for a relay that has no file. The cluster key is not among them.
type Source struct {
	Text    []byte            `json:"text"`
	Secrets map[string]string `json:"secrets"`
	// KeepRecordings replaces a keep_days that may be cut.
	KeepRecordings *time.Duration `json:"keep_recordings,omitempty"`
}

// Digest differs between sources whose text or secrets differ.
func (s *Source) Digest() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "{%q %q}", s.Text, s.Secrets)))
}

// Load checks a source as a file is checked, but with these keys.
func (s *Source) Load(keys []cluster.Key) (*Cluster, error) {
	c, err := s.load("the cluster's file", keys)
	if err == nil && s.KeepRecordings != nil {
		c.KeepRecordings = *s.KeepRecordings
	}
	return c, err
}

// load reads the secrets that the source lacks, and the keys if it is given none.
func (s *Source) load(path string, keys []cluster.Key) (*Cluster, error) {
	var file File
	root, err := strictyaml.Decode(path, s.Text, &file)
	if err != nil {
		return nil, err
	}
	return file.check(root, filepath.Dir(path), s, keys)
}

// Listed is the cluster as its file has it, without the relays that have joined or left by themselves.
func (c *Cluster) Listed() *Cluster { return cmp.Or(c.listed, c) }

// Declared is the file's layout, with the regions that list no relay.
func (c *Cluster) Declared() *cluster.Layout { return cmp.Or(c.declared, c.Listed().Layout) }

// With returns the cluster with another layout. joined has the entries that the file lacks.
func (c *Cluster) With(layout *cluster.Layout, joined []Relay) *Cluster {
	entries := map[string]Relay{}
	for _, relay := range slices.Concat(joined, c.Listed().Relays) {
		entries[relay.Name] = relay
	}
	with := *c
	with.listed, with.Layout, with.Relays = c.Listed(), layout, nil
	for _, relay := range layout.Relays() {
		with.Relays = append(with.Relays, entries[relay.Name])
	}
	return &with
}

// Unlisted checks the entry of a relay that the file lacks, and fills it in from the file's defaults.
func (c *Cluster) Unlisted(own Relay) (Relay, error) {
	everywhere := func(port uint16) Address { return Address{AddrPort: netip.AddrPortFrom(netip.IPv6Unspecified(), port)} }
	d := c.defaults
	r := Relay{Name: own.Name, Zone: own.Zone, Host: own.Host, DataDir: d.DataDir, Media: d.Media, HTTP: d.HTTP}
	r.Link = Link{cmp.Or(own.Link.Listen, d.Link.Listen, everywhere(usualLinkPort)), cmp.Or(own.Link.Advertise, d.Link.Advertise)}
	r.Media.Listen = cmp.Or(own.Media.Listen, d.Media.Listen, everywhere(usualMediaPort))
	r.HTTP.Listen, r.HTTP.URL = cmp.Or(own.HTTP.Listen, d.HTTP.Listen, everywhere(usualHTTPPort)), cmp.Or(own.HTTP.URL, d.HTTP.URL)
	if len(own.Media.Advertise) > 0 {
		r.Media.Advertise = own.Media.Advertise
	}
	var err error
	if own.DataDir != "" {
		r.DataDir, err = filepath.Abs(own.DataDir)
	}
	var at strictyaml.Place
	if own.Zone != "" {
		err = cmp.Or(err, CheckName(at.At("zone"), own.Zone))
	}
	err = cmp.Or(err, r.fillAddresses(at))
	alone := checker{Cluster: Cluster{dir: c.dir}, names: map[cluster.RelayID]string{}, claims: map[claim]string{}}
	if err == nil {
		r.Unresolved = r.lookUp(at)
		err = cmp.Or(r.Unresolved, alone.addRelay(at, r))
	}
	if mistake, is := errors.AsType[*strictyaml.Error](err); is {
		return Relay{}, fmt.Errorf("this relay's %s: %s", mistake.Path, mistake.Cause)
	} else if err != nil {
		return Relay{}, err
	}
	return alone.Relays[0], nil
}
