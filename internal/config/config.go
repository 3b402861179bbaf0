// Package config reads, checks and writes the cluster file, which every relay shares.
package config

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/units"
	"trunkline/protocol"
)

// File is the cluster file as it is written.
type File struct {
	// Exactly one of these three gives the cluster key.
	Key     string `yaml:"key,omitempty"`
	KeyFile string `yaml:"key_file,omitempty"`
	KeyEnv  string `yaml:"key_env,omitempty"`

	Epoch  uint32 `yaml:"epoch,omitempty"`
	Limits Limits `yaml:"limits,omitempty"`
	// Defaults holds what a relay's own entry leaves out.
	Defaults Settings `yaml:"defaults,omitempty"`
	Regions  []Region `yaml:"regions,required"`
	Trunks   []Trunk  `yaml:"trunks,omitempty"`
	Offices  []Office `yaml:"offices,omitempty"`

	ICEServers []ICEServer `yaml:"ice_servers,omitempty"`
	Issuers    []Issuer    `yaml:"token_issuers,omitempty"`
	Webhook    *Webhook    `yaml:"webhook,omitempty"`
	SignIn     *SignIn     `yaml:"sign_in,omitempty"`
	Recordings Recordings  `yaml:"recordings,omitempty"`
	// FrameAncestors are the origins whose pages may frame the meeting page.
	FrameAncestors []string `yaml:"frame_ancestors,omitempty,flow"`
}

// Region is a set of relays that reach each other cheaply.
type Region struct {
	Name   string  `yaml:"name,required"`
	Relays []Relay `yaml:"relays,required"`
	// Transit, if false, keeps it from carrying anything from one trunk to another.
	Transit *bool `yaml:"transit,omitempty"`
	// Tiebreaker makes it a third site for two regions' voters.
	Tiebreaker bool `yaml:"tiebreaker,omitempty"`
}

// Relay is one process.
type Relay struct {
	Name string `yaml:"name,required"`
	// Zone names the part of its region that may fail together, such as a rack or an availability zone.
	Zone string `yaml:"zone,omitempty"`
	// Host is the name or IP address at which others reach the sockets that listen on every address.
	Host    string `yaml:"host,omitempty"`
	DataDir string `yaml:"data_dir,omitempty"`
	Link    Link   `yaml:"link,omitempty"`
	Media   Media  `yaml:"media,omitempty"`
	HTTP    HTTP   `yaml:"http,omitempty"`
	Limits  Limits `yaml:"limits,omitempty"`

	// Unresolved says why one of its host names has no IP address. Only its name and URL are then of use.
	Unresolved error `yaml:"-"`

	otherLinks []Address // the rest of what Link.Advertise stood for
}

// Settings are the keys that relays can have in common.
type Settings struct {
	DataDir string `yaml:"data_dir,omitempty"`
	Link    Link   `yaml:"link,omitempty"`
	Media   Media  `yaml:"media,omitempty"`
	HTTP    HTTP   `yaml:"http,omitempty"`
}

// Link is the UDP socket for other relays. Advertise defaults to Listen.
type Link struct {
	Listen    Address `yaml:"listen,omitempty"`
	Advertise Address `yaml:"advertise,omitempty"`
}

// Media is the UDP socket for clients. Advertise defaults to Listen.
type Media struct {
	Listen    Address   `yaml:"listen,omitempty"`
	Advertise []Address `yaml:"advertise,omitempty,flow"`
	TCP       MediaTCP  `yaml:"tcp,omitempty"`
}

// HTTP is the TCP socket for signalling. URL is http or https, and defaults to Listen.
// In a Cluster it never ends with a slash.
type HTTP struct {
	Listen Address `yaml:"listen,omitempty"`
	URL    string  `yaml:"url,omitempty"`
	TLS    TLS     `yaml:"tls,omitempty"`
}

// Trunk joins two regions, by name.
type Trunk struct {
	Between [2]string      `yaml:"between,required,flow"`
	Delay   units.Duration `yaml:"delay,omitempty"`
	Cap     *units.Rate    `yaml:"cap,omitempty"`
	Cost    units.Duration `yaml:"cost,omitempty"`
	// DSCP lets a network give the trunk's packets priority; the gain was not measured. It is off because a mark means
	// only what that network says. Set it on a network of your own that honours one. See journal/switches.md.
	DSCP int `yaml:"dscp,omitempty"`
}

// Marshal returns f as YAML.
func (f *File) Marshal() ([]byte, error) {
	return yaml.MarshalWithOptions(f, yaml.IndentSequence(true))
}

// Write saves f for its owner alone to read, since it may hold the key.
func (f *File) Write(path string) error {
	data, err := f.Marshal()
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// Cluster is a cluster file that has been checked, with every default filled in. Each exported field is a Setting, unless its tag is "-".
type Cluster struct {
	// Key signs. OtherKeys are accepted too, during a rotation.
	Key       cluster.Key   `setting:"key"`
	OtherKeys []cluster.Key `setting:"key"`

	Layout *cluster.Layout `setting:"-"`
	Limits Limits          `setting:"limits,restart"` // of every relay that has none of its own; see For
	Relays []Relay         `setting:"-"`              // in the order of Layout.Relays

	Offices []cluster.Office `setting:"offices"`

	ICEServers ICEServers     `setting:"ice_servers"`
	Issuers    []Issuer       `setting:"token_issuers"`
	Webhook    *WebhookTarget `setting:"webhook,restart"` // nil unless the file names one

	SignIn         *SignIn  `setting:"sign_in"` // the same
	FrameAncestors []string `setting:"frame_ancestors"`

	KeepRecordings time.Duration `setting:"recordings.keep_days"`  // zero is for good
	Bucket         *BucketTarget `setting:"recordings.s3,restart"` // nil unless the file names one

	// Source is nil unless the cluster was loaded.
	Source *Source `setting:"-"`

	commonLimits Limits // what For has replaced
	unjoined     error
	declared     *cluster.Layout
	listed       *Cluster
	defaults     Settings
	dir          string
	spareDir     string
}

// Keys are all that are accepted, the one that signs first.
func (c *Cluster) Keys() []cluster.Key { return append([]cluster.Key{c.Key}, c.OtherKeys...) }

// Relay finds a relay by name.
func (c *Cluster) Relay(name string) (Relay, error) {
	names := make([]string, len(c.Relays))
	for i, relay := range c.Relays {
		names[i] = relay.Name
	}
	if i := slices.Index(names, name); i >= 0 {
		return c.Relays[i], nil
	}
	return Relay{}, fmt.Errorf("the cluster has no relay %q: its relays are %s", name, strings.Join(names, ", "))
}

// For returns the cluster with the limits of one of its relays.
func (c *Cluster) For(self Relay) *Cluster {
	own := *c
	own.Limits, own.commonLimits = self.Limits.over(c.Limits), cmp.Or(c.commonLimits, c.Limits)
	return &own
}

// Load reads and checks a cluster file. Relative paths in it start from its directory. A host name that
// cannot be looked up is no error, since other relays must run without that one: see Unresolved.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return (&Source{Text: text, Secrets: map[string]string{}}).load(path, nil)
}

// SpareDir is where a relay keeps what must outlast its data directory: beside the file, unless SetSpareDir has named another.
func (c *Cluster) SpareDir() string { return cmp.Or(c.spareDir, c.dir) }

// SetSpareDir must come before a relay is given the cluster.
func (c *Cluster) SetSpareDir(dir string) { c.spareDir = dir }

// SignalURL is the WebSocket of the relay with this http or https URL.
func SignalURL(relay string) string { return "ws" + strings.TrimPrefix(relay, "http") + protocol.Path }

// URLs are where the relays are reached, in the order of Relays.
func (c *Cluster) URLs() []string {
	urls := make([]string, len(c.Relays))
	for i, relay := range c.Relays {
		urls[i] = relay.HTTP.URL
	}
	return urls
}

// ClientURLs are the URLs of the relays that take clients.
func (c *Cluster) ClientURLs() (urls []string) {
	for _, relay := range c.Relays {
		if !c.Layout.BreaksTies(cluster.IDOf(relay.Name)) {
			urls = append(urls, relay.HTTP.URL)
		}
	}
	return urls
}
