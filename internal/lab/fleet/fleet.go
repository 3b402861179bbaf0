// Package fleet runs a scenario's relays as real processes, stops and restarts them,
// and measures them through the operating system. None of them outlives the process that runs it.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/config"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/ports"
	"trunkline/internal/lab/scenario"
)

const (
	// readyTimeout is generous: hundreds of relays may start at once on a few cores.
	readyTimeout = time.Minute
	readyPoll    = 25 * time.Millisecond
	// Each core starts one of those every startPace. All at once, they would starve each other of their links.
	startPace = time.Second
	// attendeesPerThread is well within what one core serves.
	attendeesPerThread = 600
	// The system shares busy cores by thread. contendedThreads gives each shard of the fullest relays one of
	// its own, beside those for links and signalling. With half as many they starve.
	contendedThreads = 8
)

// Options say how to run the relays.
type Options struct {
	Binary  string // takes `relay --config FILE --name NAME`; the default is this program
	Keep    string // a directory for logs and data, left in place; the default is a temporary one
	Threads int    // each relay's GOMAXPROCS; the default follows from its share of the crowd
	// OnKilled, if set, is told of a relay that a signal from outside has ended, which is then no failure. It must not block.
	OnKilled func(name string)

	Placement hosts.Placement
	Address   netip.Addr // at which clients reach this host's relays; the default is loopback
	// Outside has the link addresses of the relays that the operator runs, by name. Their clients use the next port.
	Outside map[string]netip.AddrPort
}

// Roster is what the hosts of a run must agree on before their relays start.
type Roster struct {
	Key     string
	Clients map[int]netip.AddrPort // by relay
	Offices []config.Office        // that have boxes
}

// Fleet is the relays of one run, in the order of Scenario.Relays. Those of other hosts stay down here.
type Fleet struct {
	offices
	Relays []*Relay
	Roster Roster // has this host's relays and offices; add the others' before Start

	scenario *scenario.Scenario
	options  Options
	dir      string
	guard    *guard
	cores    Cores
	closing  context.CancelFunc // ends trackNeeds
}

// New reserves ports and a directory. Close releases them.
func New(s *scenario.Scenario, options Options) (*Fleet, error) {
	f := &Fleet{scenario: s, options: options, Roster: Roster{Key: config.NewKey(), Clients: map[int]netip.AddrPort{}}}
	var open context.Context
	open, f.closing = context.WithCancel(context.Background())
	err := f.prepare()
	if err == nil {
		err = f.prepareBoxes()
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Kind == scenario.Throttle }) {
		go f.trackNeeds(open)
	}
	return f, nil
}

func (f *Fleet) prepare() (err error) {
	relays := f.scenario.Relays()
	f.cores = relayCores(f.scenario, f.options.Placement)
	if f.options.Binary == "" {
		f.options.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	if f.options.Threads == 0 && f.options.Placement.Packed(f.scenario) {
		f.options.Threads = 1 // a second would only add to their wakes
	} else if f.options.Threads == 0 {
		attendees, _ := f.scenario.Headcount()
		f.options.Threads = max(2, min(runtime.NumCPU(), 2+(attendees/len(relays)+attendeesPerThread-1)/attendeesPerThread))
		if f.cores != (Cores{}) {
			f.options.Threads = max(f.options.Threads, contendedThreads)
		}
	}
	var temporary string
	if f.options.Keep == "" {
		temporary, err = os.MkdirTemp("", "trunkline-lab-")
		f.dir = temporary
	} else {
		f.dir, err = emptyDirectory(f.options.Keep)
	}
	if err != nil {
		return err
	}
	f.guard, err = startGuard(temporary)
	if err != nil {
		return err
	}
	for index, named := range relays {
		relay := &Relay{Name: named.Name, fleet: f}
		f.Relays = append(f.Relays, relay)
		if link, outside := f.options.Outside[named.Name]; outside {
			relay.outside = link
			f.Roster.Clients[index] = netip.AddrPortFrom(link.Addr(), link.Port()+1)
		} else if f.options.Placement.Here(index) {
			relay.ports, err = ports.Reserve(cmp.Or(f.options.Address, ports.Loopback))
			if err != nil {
				return err
			}
			f.Roster.Clients[index] = relay.ports.Clients
		}
	}
	return nil
}

// emptyDirectory refuses one that holds anything: relays would start from an earlier run's disks.
func emptyDirectory(path string) (string, error) {
	if err := os.MkdirAll(path, 0o750); err != nil {
		return "", err
	}
	if entries, err := os.ReadDir(path); err != nil {
		return "", err
	} else if len(entries) > 0 {
		return "", fmt.Errorf("the directory %s is not empty", path)
	}
	return filepath.Abs(path)
}

// LinkAddresses are where this host's relays listen for each other.
func (f *Fleet) LinkAddresses() []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(f.Relays))
	for i, relay := range f.Relays {
		if relay.ports != nil {
			addresses[i] = relay.ports.Link
		} else if f.options.Placement.Here(i) {
			addresses[i] = relay.outside
		}
	}
	return addresses
}

// ClusterFile is the path of the file that the relays share.
func (f *Fleet) ClusterFile() string { return filepath.Join(f.dir, "cluster.yaml") }

// Start writes the cluster file, starts this host's relays, and waits until all are ready.
// The Relays of the result are the scenario's, with those that events add.
func (f *Fleet) Start(ctx context.Context, advertised func(relay int) netip.AddrPort) (*config.Cluster, error) {
	if err := f.describe(advertised).Write(f.ClusterFile()); err != nil {
		return nil, err
	}
	cluster, err := config.Load(f.ClusterFile())
	if err != nil {
		return nil, err
	}
	for i, relay := range f.Relays {
		if clients := (config.Address{AddrPort: f.Roster.Clients[i]}); relay.joinAs != nil {
			entry := config.Relay{Name: relay.Name, Media: config.Media{Listen: clients}, HTTP: config.HTTP{URL: "http://" + clients.String()}}
			cluster.Relays = slices.Insert(cluster.Relays, i, entry)
		}
	}
	packed := f.options.Placement.Packed(f.scenario)
	for _, relay := range f.Relays {
		if relay.ports == nil || relay.joinAs != nil {
			continue
		}
		if err := relay.Start(); err != nil {
			return nil, err
		}
		if packed && ctx.Err() == nil {
			time.Sleep(startPace / time.Duration(runtime.NumCPU()))
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("waited %v", readyTimeout))
	defer cancel()
	for i, relay := range f.Relays {
		for f.options.Placement.Here(i) && relay.joinAs == nil && !ready(ctx, cluster.Relays[i].HTTP.URL) {
			if failures := f.Failures(); len(failures) > 0 {
				return nil, errors.New(failures[0])
			}
			select {
			case <-ctx.Done():
				return nil, fmt.Errorf("relay %s is not ready: %w", relay.Name, context.Cause(ctx))
			case <-time.After(readyPoll):
			}
		}
	}
	return cluster, nil
}

func (f *Fleet) describe(advertised func(relay int) netip.AddrPort) *config.File {
	s, links := f.scenario, f.LinkAddresses()
	file := &config.File{Key: f.Roster.Key, Offices: f.Roster.Offices, Limits: config.Limits{MaxAttendees: s.MaxAttendees}}
	for _, region := range s.Regions {
		file.Regions = append(file.Regions, config.Region{Name: region.Name})
	}
	for i, relay := range s.Relays() {
		clients := config.Address{AddrPort: f.Roster.Clients[i]}
		region := &file.Regions[relay.Region]
		if relay.Added {
			f.Relays[i].joinAs = []string{
				"--region", region.Name, "--zone=" + relay.Zone, "--data-dir", f.Relays[i].dataDir(), "--link-listen", links[i].String(),
				"--link-advertise", advertised(i).String(), "--media-listen", clients.String(), "--http-listen", clients.String(),
			}
			continue
		}
		region.Relays = append(region.Relays, config.Relay{
			Name: relay.Name, Zone: relay.Zone, DataDir: f.Relays[i].dataDir(),
			Link:  config.Link{Listen: config.Address{AddrPort: cmp.Or(links[i], advertised(i))}, Advertise: config.Address{AddrPort: advertised(i)}},
			Media: config.Media{Listen: clients}, HTTP: config.HTTP{Listen: clients},
		})
	}
	for _, trunk := range s.Trunks {
		between := [2]string{s.Regions[trunk.Between[0]].Name, s.Regions[trunk.Between[1]].Name}
		file.Trunks = append(file.Trunks, config.Trunk{Between: between, Delay: units.Duration(trunk.Shape.Delay)})
	}
	return file
}

// direct goes through no proxy, and leaves no connection open.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}

func ready(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := direct.Do(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Failures describes each relay process that ended without being told to, and each relay that has outlived a panic.
func (f *Fleet) Failures() []string {
	var failures []string
	for _, relay := range slices.Concat(f.Relays, f.Boxes) {
		relay.mutex.Lock()
		failures = append(failures, relay.failures...)
		relay.mutex.Unlock()
		if report := relay.outlivedPanic(); report != "" {
			failures = append(failures, fmt.Sprintf("relay %s failed: %s", relay.Name, report))
		}
	}
	return failures
}

// Freeze stops every relay for good. Each keeps its state and its sockets until Close.
func (f *Fleet) Freeze() {
	for _, relay := range slices.Concat(f.Relays, f.Boxes) {
		relay.hold(0)
	}
}

// Close kills every relay, and removes the directory unless it is to be kept.
func (f *Fleet) Close() error {
	f.closing()
	var killing sync.WaitGroup
	for _, relay := range slices.Concat(f.Relays, f.Boxes) {
		killing.Go(relay.Kill)
	}
	killing.Wait()
	errs := []error{f.proxy.Close()}
	for _, relay := range slices.Concat(f.Relays, f.Boxes) {
		if relay.ports != nil {
			errs = append(errs, relay.ports.Release())
		}
	}
	if f.options.Keep == "" {
		errs = append(errs, os.RemoveAll(f.dir))
	}
	if f.guard != nil {
		f.guard.stop()
	}
	return errors.Join(errs...)
}
