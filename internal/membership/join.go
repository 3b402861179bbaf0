package membership

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/consensus"
	"trunkline/internal/sys/mono"
)

// ErrUnfounded says that this relay knows of no log.
var ErrUnfounded = errors.New("the cluster takes new members only once all its first relays have run together, on a release that can")

// Founded reports whether this relay knows of a log.
func (n *Node) Founded() bool { return n.log.Snapshot().Generation != 0 }

// Admitted reports whether the roster has this relay at its present addresses.
func (n *Node) Admitted() bool { return n.IsMember() && !n.hasMoved() }

// Sponsor asks the leader to admit a relay that has shown the cluster key. Call it until the Snapshot has that relay.
// founded says whether the applicant knows of a log.
func (n *Node) Sponsor(now mono.Time, applicant Member, founded bool) error {
	applicant = Member{Name: applicant.Name, Region: applicant.Region, Zone: applicant.Zone, Link: applicant.Link, URL: applicant.URL, Stage: cluster.Joining}
	if err := n.refusal(applicant); err != nil {
		return err
	}
	if !n.Founded() {
		delete(n.applicants, applicant.Name)
		if !founded && slices.Contains(n.config.Founders, applicant.Name) {
			n.applicants[applicant.Name] = applicant
		}
		return ErrUnfounded
	}
	n.request(now, request{Member: applicant})
	return nil
}

// FoundWithFounders founds the log, if this relay is the first founder by name and all the others have applied to it.
// Call it after no address of the cluster has led to a member, and none has come forward.
func (n *Node) FoundWithFounders(now mono.Time) {
	founders, self := n.config.Founders, n.config.Self
	if n.Founded() || len(founders) == 0 || slices.Min(founders) != self.Name || len(n.config.File().Relays()) > 0 || len(n.AwaitedFounders()) > 0 {
		return
	}
	n.applicants[self.Name] = self
	first := &Roster{Index: FoundersNumber}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(founders))) {
		m := n.applicants[name]
		m.Number, m.Stage = FoundersNumber, cluster.Active
		first.Members = append(first.Members, m)
	}
	layout, _ := first.Over(n.config.File(), self)
	n.found(now, layout.Relays(), first)
}

// AwaitedFounders names those that have not applied to this relay, if it is one and knows of no log.
func (n *Node) AwaitedFounders() []string {
	self := n.config.Self.Name
	if n.Founded() || !slices.Contains(n.config.Founders, self) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.config.Founders), func(name string) bool { return name == self || n.applicants[name].Name == name })
}

// FoundFromSpare begins a log with the members of a spare list, unless this relay knows of one. The spare may be an earlier
// cluster's, or from after a backup, so the list on any relay's disk replaces it.
func (n *Node) FoundFromSpare(now mono.Time, spare consensus.Snapshot) {
	if !n.Founded() {
		roster := ParseRoster(spare.State)
		roster.Index = FoundersNumber + 1 // members have changed
		n.Adopt(now, spare.Successor(encode(roster)))
		n.config.Log.Warn("the data directory has no list of members, so this relay goes by its spare one")
	}
}

// FoundersNumber is the Number of the members with which a cluster began.
const FoundersNumber = 1

// foundsFromFile reports whether a log is wanted, and this relay has the file's lowest id.
func (n *Node) foundsFromFile() bool {
	return !n.Founded() && n.config.Self.Listed && !slices.ContainsFunc(n.config.File().Relays(), func(relay cluster.Relay) bool { return relay.ID < n.id })
}

func (n *Node) foundIfFirst(now mono.Time) {
	if !n.foundsFromFile() {
		return
	}
	relays := n.config.File().Relays()
	if !slices.ContainsFunc(relays, func(relay cluster.Relay) bool { return relay.ID != n.id && !n.log.Agrees(relay.ID) }) {
		n.found(now, relays, new(Roster))
	}
}

func (n *Node) found(now mono.Time, relays []cluster.Relay, first *Roster) {
	n.log.Found(now, FirstVoters(relays), encode(first))
	n.config.Log.Info("founded the log of members", "generation", n.log.Snapshot().Generation)
}

// Recover is the operator's word that the relays out of reach are gone for good. It founds the log anew among
// the rest, and returns the names of those that it has taken out. One that does come back joins again.
// A relay that is no member becomes one, together with those that wait like it, since each may have rulings that it lacks.
func (n *Node) Recover(now mono.Time, waiting []Member) (removed []string, err error) {
	n.look(now)
	if n.departure != nil || n.IsMember() && n.reachable == nil {
		return nil, fmt.Errorf("%s is starting or stopping: ask another relay", n.config.Self.Name)
	}
	index, state := n.log.Snapshot().Index+1, encode(n.Placed())
	admitted := map[cluster.RelayID]bool{}
	for _, m := range append(slices.Clip(waiting), n.config.Self) {
		if former, _ := n.roster.Find(m.Name); !n.IsMember() {
			m.Boot, admitted[m.ID()] = former.Boot, true
			state = apply(state, index, encode(command{Member: m}))
		}
	}
	_, linked := ParseRoster(state).Over(n.config.File(), n.config.Self)
	var running []cluster.Relay
	for _, relay := range linked.Relays() {
		switch m := n.memberFor(linked, relay); {
		case relay.Stage == cluster.Left:
		case n.reaches(relay.ID) || admitted[relay.ID]:
			running = append(running, relay)
		default:
			m.Stage, removed = cluster.Left, append(removed, m.Name)
			state = apply(state, index, encode(command{m, !m.Listed}))
		}
	}
	for _, m := range ParseRoster(state).Placeless(n.config.File()) {
		state, removed = apply(state, index, encode(command{m, true})), append(removed, m.Name)
	}
	if sound := n.saving(now, running); len(sound) > 0 {
		running = sound
	}
	n.found(now, running, ParseRoster(state))
	n.config.Log.Warn("an operator has taken out the relays that are out of reach", "relays", strings.Join(removed, ","))
	return removed, nil
}

// memberFor also describes one of the file's relays that the roster does not mention.
func (n *Node) memberFor(layout *cluster.Layout, relay cluster.Relay) Member {
	m, found := n.roster.Find(relay.Name)
	if !found {
		m = Member{Name: relay.Name, Region: layout.Regions[relay.Region].Name}
	}
	_, m.Listed = n.config.File().Find(relay.ID)
	return m
}
