package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/ports"
	"trunkline/internal/office"
	"trunkline/internal/office/driver"
)

// offices is what the fleet has for its boxes. They fetch their rosters through a proxy, which gives each relay the address of the NAT.
// A box runs on the host of its office, and is told only of that host's relays.
type offices struct {
	// Boxes and BoxPorts are in the order of Scenario.Boxes. Those of other hosts stay down here, and have no ports.
	Boxes    []*Relay
	BoxPorts []ports.Box
	proxy    http.Server
}

func (f *Fleet) prepareBoxes() error {
	s := f.scenario
	if len(s.Boxes) == 0 {
		return nil
	}
	if len(f.options.Outside) > 0 {
		return fmt.Errorf("office relays, such as %s, cannot reach a relay outside the lab", s.Boxes[0].Name)
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(ports.Loopback, 0)))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	f.proxy.Handler = mux
	go f.proxy.Serve(listener) //nolint:errcheck // it ends at Close
	var credential driver.Credential
	for number, stated := range s.Boxes {
		if !f.options.Placement.Here(s.RelayNear(stated.Office)) {
			f.BoxPorts, f.Boxes = append(f.BoxPorts, ports.Box{}), append(f.Boxes, &Relay{Name: stated.Name, fleet: f})
			continue
		}
		if site := &s.Offices[stated.Office]; number == 0 || stated.Office != s.Boxes[number-1].Office {
			credential = driver.NewCredential(nil)
			f.Roster.Offices = append(f.Roster.Offices, config.Office{Name: site.Name, Region: s.Regions[site.Region].Name, SHA256: fmt.Sprintf("%x", credential.Digest())})
		}
		reserved, err := ports.Reserve(ports.Loopback)
		if err != nil {
			return err
		}
		path, addresses := filepath.Join(f.dir, stated.Name+".credential"), ports.Box{Media: reserved.Clients, NAT: reserved.Link.Port()}
		f.BoxPorts, f.Boxes = append(f.BoxPorts, addresses), append(f.Boxes, &Relay{
			Name: stated.Name, fleet: f, ports: reserved, moreThreads: s.Staff(stated.Office) / driver.ShardViewers,
			arguments: []string{"office", "run", "--credential", path, "--name", stated.Name, "--listen", addresses.Media.String()},
		})
		credential.URLs = []string{fmt.Sprintf("http://%s/%s", listener.Addr(), stated.Name)}
		mux.HandleFunc("/"+stated.Name+office.RosterPath, func(w http.ResponseWriter, r *http.Request) { f.proxyRoster(w, r, addresses) })
		if err := os.WriteFile(path, []byte(credential.Encode()), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// proxyRoster leaves the relays' URLs out, since a WebSocket would pass the line by.
func (f *Fleet) proxyRoster(w http.ResponseWriter, r *http.Request, box ports.Box) {
	for number, relay := range f.Relays {
		if relay.State() != Running {
			continue
		}
		if roster, err := fetchRoster(r, f.Roster.Clients[number]); err == nil {
			all := roster.Relays
			roster.Relays = nil
			for _, listed := range all {
				if index := slices.IndexFunc(f.Relays, func(r *Relay) bool { return r.Name == listed.Name }); f.options.Placement.Here(index) {
					listed.URL, listed.Media = "", []netip.AddrPort{box.Towards(index)}
					roster.Relays = append(roster.Relays, listed)
				}
			}
			_ = json.NewEncoder(w).Encode(roster) // the box asks again
			return
		}
	}
	w.WriteHeader(http.StatusBadGateway)
}

func fetchRoster(asked *http.Request, from netip.AddrPort) (roster office.Roster, err error) {
	request, err := http.NewRequestWithContext(asked.Context(), http.MethodGet, "http://"+from.String()+office.RosterPath, nil)
	if err != nil {
		return roster, err
	}
	request.Header.Set("Authorization", asked.Header.Get("Authorization"))
	response, err := direct.Do(request)
	if err != nil {
		return roster, err
	}
	defer response.Body.Close()
	return roster, json.NewDecoder(response.Body).Decode(&roster)
}

// StartBoxes starts the office relays, and waits until each has a parent. Their NATs must be open.
func (f *Fleet) StartBoxes(ctx context.Context) error {
	own := slices.DeleteFunc(slices.Clone(f.Boxes), func(box *Relay) bool { return box.ports == nil })
	for _, box := range own {
		if err := box.Start(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, box := range own {
		for log := []byte(nil); !bytes.Contains(log, []byte(office.FedMessage)); log, _ = os.ReadFile(box.logPath()) {
			if ctx.Err() != nil || box.State() == Down {
				return fmt.Errorf("office relay %s has found no parent: %s", box.Name, box.lastWords())
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}
