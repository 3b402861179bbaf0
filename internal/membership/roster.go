package membership

import (
	"encoding/json"
	"fmt"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
)

// Member is a relay that has joined by itself, or one of the file's that is leaving or has left.
type Member struct {
	// Number is the log's index at its admission. A relay that comes back gets a new one.
	Number uint64        `json:"number,omitempty"`
	Name   string        `json:"name"`
	Region string        `json:"region"`
	Zone   string        `json:"zone,omitempty"`
	Link   string        `json:"link,omitempty"`
	URL    string        `json:"url,omitempty"`
	Listed bool          `json:"listed,omitempty"`
	Stage  cluster.Stage `json:"stage"`
	// ExpectedBack marks one of the file's that has left without being told to.
	ExpectedBack bool `json:"expected_back,omitempty"`
	// Boot is that of its session store, once it has handed that on. It outlasts a return.
	Boot uint32 `json:"boot,omitempty"`
}

// ID is what other relays know it by.
func (m Member) ID() cluster.RelayID { return cluster.IDOf(m.Name) }

func (m Member) samePlace(other Member) bool {
	return m.Region == other.Region && m.Zone == other.Zone && m.Link == other.Link && m.URL == other.URL
}

// Roster is the log's state, which is saved as JSON. It is not changed once made.
type Roster struct {
	// Index is that of the last change.
	Index   uint64   `json:"index"`
	Members []Member `json:"members"` // in order of admission
}

// command replaces or drops the member of a name.
type command struct {
	Member
	Drop bool `json:"drop,omitempty"`
}

func encode(value any) []byte {
	text, _ := json.Marshal(value) // it is plain data
	return text
}

// ParseRoster reads a snapshot's State.
func ParseRoster(state []byte) *Roster {
	r := new(Roster)
	_ = json.Unmarshal(state, r) // there is none before the founding
	return r
}

func apply(state []byte, index uint64, text []byte) []byte {
	var c command
	if json.Unmarshal(text, &c) != nil {
		return state
	}
	r := ParseRoster(state)
	r.Index = index
	place := slices.IndexFunc(r.Members, func(m Member) bool { return m.Name == c.Name })
	if place >= 0 && c.Number != 0 && !c.Drop {
		r.Members[place] = c.Member
		return encode(r)
	}
	if place >= 0 {
		r.Members = slices.Delete(r.Members, place, place+1)
	}
	c.Number = index
	if !c.Drop {
		r.Members = append(r.Members, c.Member)
	}
	return encode(r)
}

// Find returns the member of a name.
func (r *Roster) Find(name string) (Member, bool) {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return r.Members[i], true
	}
	return Member{}, false
}

// stageOf is Active for one of the file's that the roster does not mention, and Removed for any other.
func (r *Roster) stageOf(relay Member) cluster.Stage {
	if m, found := r.Find(relay.Name); found {
		return m.Stage
	}
	if relay.Listed {
		return cluster.Active
	}
	return cluster.Removed
}

// Over lays the roster over a file's layout, for one relay. That is always in it, and acts as if it were active until it leaves.
// Those that have left are only in linked. The file's stay there, so that they are found when they come back.
func (r *Roster) Over(file *cluster.Layout, self Member) (serving, linked *cluster.Layout) {
	all := *file
	all.Regions = slices.Clone(file.Regions)
	members := slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Name == self.Name && m.Stage > cluster.Leaving })
	if i := slices.IndexFunc(members, func(m Member) bool { return m.Name == self.Name }); i < 0 {
		members = append(members, Member{Name: self.Name, Region: self.Region, Zone: self.Zone})
	} else if members[i].Stage == cluster.Joining {
		members[i].Stage = cluster.Active
	}
	for i := range all.Regions {
		all.Regions[i].Relays = relaysOf(file, i, members)
	}
	if len(r.Members) > 0 {
		own, _ := r.Find(self.Name)
		all.Unadmitted = own.Boot != 0 && own.Stage >= cluster.Left
		all.Roster, all.Departed = r.Index, map[cluster.RelayID]uint32{}
	}
	for _, m := range r.Members {
		if m.Boot != 0 {
			all.Departed[m.ID()] = m.Boot
		}
	}
	return all.Only(func(relay cluster.Relay) bool { return relay.Stage < cluster.Left }), all.Only(func(cluster.Relay) bool { return true })
}

// Placeless lists the relays that have joined a region which a file lacks, and have not left. Over leaves them out, though they may run.
func (r *Roster) Placeless(file *cluster.Layout) []Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool {
		if m.Listed || m.Stage >= cluster.Left || hasRegion(file, m.Region) {
			return true
		}
		_, elsewhere := file.Find(m.ID())
		return elsewhere
	})
}

func hasRegion(file *cluster.Layout, name string) bool {
	return slices.ContainsFunc(file.Regions, func(region cluster.Region) bool { return region.Name == name })
}

func relaysOf(file *cluster.Layout, region int, members []Member) []cluster.Relay {
	relays := slices.Clone(file.Regions[region].Relays)
	for _, m := range members {
		if i := slices.IndexFunc(relays, func(relay cluster.Relay) bool { return relay.Name == m.Name }); i >= 0 {
			relays[i].Stage = min(m.Stage, cluster.Left)
			continue
		}
		if m.Region != file.Regions[region].Name || m.Listed || m.Stage == cluster.Removed || len(relays) == wire.MaxRelaysPerRegion {
			continue
		}
		if _, elsewhere := file.Find(m.ID()); !elsewhere {
			relays = append(relays, cluster.Relay{ID: m.ID(), Name: m.Name, Region: region, Zone: m.Zone, Stage: m.Stage})
		}
	}
	return relays
}

// CheckApplicant says why a cluster file has no place for a relay that would join, if it has none.
func CheckApplicant(file *cluster.Layout, applicant Member) error {
	if !hasRegion(file, applicant.Region) {
		return fmt.Errorf("the cluster has no region %q: add it to the cluster file, with `relays: []` and its trunks", applicant.Region)
	}
	if listed, found := file.Find(applicant.ID()); found {
		return fmt.Errorf("the cluster file lists %s: start that from the file, or take another name", listed.Name)
	}
	if len(encode(applicant)) > maxMember {
		return fmt.Errorf("its names and addresses take over %d bytes", maxMember)
	}
	return nil
}

// refusal says why a relay cannot join now, if it cannot.
func (n *Node) refusal(applicant Member) error {
	if err := CheckApplicant(n.config.File(), applicant); err != nil {
		return err
	}
	const taken = "%s is running at %s: each relay needs its own name and address"
	if listed := (Member{Name: n.config.ListedAt(applicant.Link)}); listed.Name != "" && n.reaches(listed.ID()) {
		return fmt.Errorf(taken, listed.Name, applicant.Link)
	}
	for _, m := range n.Placed().Members {
		switch same := m.Name == applicant.Name; {
		case m.Stage >= cluster.Left:
		case same && m.Region != applicant.Region:
			return fmt.Errorf("%s is a member in %s: have it leave first, or take another name", m.Name, m.Region)
		case !same && m.ID() == applicant.ID():
			return fmt.Errorf("the names %q and %q have the same hash, which relays know each other by: change one", m.Name, applicant.Name)
		case same != (m.Link == applicant.Link) && n.reaches(m.ID()):
			return fmt.Errorf(taken, m.Name, m.Link)
		}
	}
	for _, region := range n.layout.Regions {
		if _, has := n.layout.Find(applicant.ID()); !has && region.Name == applicant.Region && len(region.Relays) == wire.MaxRelaysPerRegion {
			return fmt.Errorf("the region %s has %d relays, which is the most", region.Name, wire.MaxRelaysPerRegion)
		}
	}
	return nil
}
