package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/office"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/webrtc/rtc"
)

const feedTap, countTap = boardTap + 1, boardTap + 2

func (w *world) newChaCha() *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.random.Uint64())
	return rand.NewChaCha8(seed)
}

// startHub returns nil in a scenario with no office relay.
func (p *process) startHub() signalling.Offices {
	h := p.host
	if len(h.boxes) == 0 {
		return nil
	}
	tap := func(number cascade.Tap) func(feed.Request) {
		return func(r feed.Request) { p.requests = append(p.requests, request{tap: number, Request: r}) }
	}
	p.hub = office.NewHub(office.HubConfig{Random: h.newChaCha(), Feed: tap(feedTap), Count: tap(countTap), Lines: p.lines, Log: h.logger()})
	p.hub.Reload(p.now(), h.cluster.Keys(), h.cluster.Offices)
	return hub{p.hub, p}
}

// hub tells the boxes which connection each viewer is.
type hub struct {
	*office.Hub
	process *process
}

func (h hub) Near(client netip.Addr) signalling.Office {
	if found := h.Hub.Near(client); found != nil {
		return nearBox{found, h.process}
	}
	return nil
}

type nearBox struct {
	signalling.Office
	process *process
}

// Attach sends a session of the same size in place of the real one, whose passwords and SSRCs follow from no seed.
func (n nearBox) Attach(a shard.Attachment) signalling.Media {
	c, w := n.process.reading, n.process.host.world
	c.name, c.meeting, c.inOffice = a.Participant, a.Meeting, &boxClient{conn: c, agreed: a.Peer}
	word := func() string { return strconv.FormatUint(w.random.Uint64(), 36) }
	a.Peer = &rtc.Session{
		Local: rtc.Credentials{Ufrag: word(), Password: word() + word()}, Remote: rtc.Credentials{Ufrag: word(), Password: word() + word()},
		Fingerprint: fixedFingerprint(), Slots: slices.Clone(a.Peer.Slots),
	}
	for i, first := 0, w.random.Uint32(); i < len(a.Peer.Slots); i++ {
		a.Peer.Slots[i].SSRC, a.Peer.Slots[i].RTXSSRC = first+uint32(2*i), first+uint32(2*i+1)
	}
	w.attaching[a.Peer.Local.Ufrag] = c.inOffice
	return n.Office.Attach(a)
}

func fixedFingerprint() (f rtc.Fingerprint) {
	_ = f.UnmarshalText([]byte("sha-256 " + strings.Repeat("0123456789ABCDEF", 4))) // it is valid
	return f
}
