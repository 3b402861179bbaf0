// Package office is the logic of office relays, at both ends. A [Box] runs inside an office and serves its viewers'
// media. A [Hub] runs on each relay of the cluster. Both are state machines: packages box and parent drive them, and so
// does the simulator.
//
// An office relay dials a link to each near relay. A viewer's WebSocket, token and session stay on whichever relay it has joined,
// which attaches it to the office relay over that link. Only one of the links carries media: that of the office relay's parent.
//
//   - An office relay is in no layout, and its links carry no datagrams. So it never votes, keeps a session or carries transit.
//   - Its link keys follow from the cluster's and from its credential, and open nothing else.
//   - No media goes up. Senders, hosts and those who rehearse are served by the region, so no box sees a backstage.
//   - A parent sends a meeting only against a fresh pass, from a relay that has a viewer of it in that office. See pass.go.
//   - Of what an office relay says, only lists of sources, floors, counts and statuses reach a client, and only one of its own.
//   - An office relay has one parent at a time, and tells the next how far it has each stream. Of an office's boxes that
//     reach each other, one has a relay as its parent, and is the parent of the rest. So a packet crosses the line once.
package office

import (
	"crypto/hmac"
	"crypto/sha256"
	"net/netip"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

// tick paces the periodic work.
const tick = 100 * time.Millisecond

// Where a relay serves its offices. Both take the credential's secret as a bearer token.
const (
	RosterPath = "/v1/office"
	LinkPath   = "/v1/office/link"
)

// Route is a way to the other end of a link: a UDP path or a WebSocket.
type Route interface {
	// Send must not block, nor keep the packet.
	Send(packet []byte)
	Remote() netip.Addr
	// Stream reports whether a loss holds later packets up, as on TCP.
	Stream() bool
}

// Roster is what a credential is exchanged for.
type Roster struct {
	Office string `json:"office"`
	// Keys are all accepted. The first opens links.
	Keys   []cluster.Key `json:"keys"`
	Relays []Endpoint    `json:"relays"`
}

// Endpoint is a relay that an office relay is to dial.
type Endpoint struct {
	Name string `json:"name"`
	// Distance is the rank of its region. The office's own is zero.
	Distance int              `json:"distance"`
	URL      string           `json:"url"`
	Media    []netip.AddrPort `json:"media"`
}

// mostRelays bounds a roster, and so the heartbeats on an office's line. It holds the largest region.
const mostRelays = 64

// RosterOf lists the relays nearest to an office. The caller fills in their addresses.
func RosterOf(layout *cluster.Layout, keys []cluster.Key, office cluster.Office) Roster {
	roster := Roster{Office: office.Name, Keys: linkKeys(keys, office)}
	for own, region := range layout.Regions {
		if region.Name != office.Region {
			continue
		}
		for distance, near := range layout.Nearest(own) {
			for _, relay := range layout.Regions[near].Relays {
				roster.Relays = append(roster.Relays, Endpoint{Name: relay.Name, Distance: distance})
			}
		}
	}
	roster.Relays = roster.Relays[:min(len(roster.Relays), mostRelays)]
	return roster
}

func linkKeys(keys []cluster.Key, office cluster.Office) (derived []cluster.Key) {
	for _, key := range keys {
		derived = append(derived, cluster.Key(sign(key, "link", office, nil)))
	}
	return derived
}

func sign(key cluster.Key, purpose string, office cluster.Office, data []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(pack.Writer("trunkline office v1").Text(purpose).Text(office.Name).Fixed(office.Digest[:]))
	mac.Write(data)
	return mac.Sum(nil)
}
