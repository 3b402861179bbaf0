package guard

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// meddler sits in front of a relay's port and passes every packet on. Once it is armed, a changed
// copy goes ahead of each, and a true copy and an old packet follow, also from other addresses.
type meddler struct {
	armed     atomic.Bool
	strangers []relaytest.PacketConn
	passed    atomic.Int64 // bytes
	oversize  atomic.Int64 // packets
	leaked    atomic.Int64 // packets that a relay has sent to them
}

func newMeddler(t *testing.T) *meddler {
	const moreThanAClientsPaths = 12
	m := new(meddler)
	for range moreThanAClientsPaths {
		stranger := relaytest.ListenUDP(t)
		m.strangers = append(m.strangers, stranger)
		go eachPacket(stranger, func([]byte, netip.AddrPort) { m.leaked.Add(1) })
	}
	return m
}

// before returns the address to advertise for a port.
func (m *meddler) before(t *testing.T, port config.Address) config.Address {
	front, ways := relaytest.ListenUDP(t), map[netip.AddrPort]func([]byte){}
	go eachPacket(front, func(packet []byte, from netip.AddrPort) {
		if ways[from] == nil {
			back := relaytest.ListenUDP(t)
			reply := m.way(front, from)
			go eachPacket(back, func(packet []byte, _ netip.AddrPort) { reply(packet) })
			ways[from] = m.way(back, port.AddrPort)
		}
		ways[from](packet)
	})
	return config.Address{AddrPort: front.LocalAddr().(*net.UDPAddr).AddrPort()}
}

func (m *meddler) way(socket relaytest.PacketConn, to netip.AddrPort) func([]byte) {
	const opening = 12 // packets, among which are all of a handshake's
	var old [][]byte
	random := rand.New(rand.NewPCG(1, 1))
	send := func(from relaytest.PacketConn, packet []byte) { _, _ = from.WriteToUDPAddrPort(packet, to) }
	return func(packet []byte) {
		if m.passed.Add(int64(len(packet))); len(packet) > wire.MaxDatagram {
			m.oversize.Add(1)
		}
		if old = append(old, slices.Clone(packet)); !m.armed.Load() {
			send(socket, packet)
			return
		}
		earlier := old[random.IntN(len(old))]
		if random.IntN(2) == 0 {
			earlier = old[random.IntN(min(len(old), opening))]
		}
		change := func(packet []byte) []byte {
			changed := slices.Clone(packet)
			changed[random.IntN(len(changed))] ^= 1 << random.IntN(8)
			return changed
		}
		for _, each := range [][]byte{change(packet), packet[:random.IntN(len(packet))], packet, packet, earlier, change(earlier)} {
			send(socket, each)
		}
		send(m.strangers[random.IntN(len(m.strangers))], earlier)
		send(m.strangers[random.IntN(len(m.strangers))], packet)
	}
}

// meddledScene has a meddler in front of every UDP port.
func meddledScene(t *testing.T) (*scene, *meddler) {
	t.Helper()
	c, m := relaytest.Describe(t, config.Limits{}, regions...), newMeddler(t)
	for i := range c.Config.Relays {
		relay := &c.Config.Relays[i]
		relay.Link.Advertise = m.before(t, relay.Link.Listen)
		relay.Media.Advertise = []config.Address{m.before(t, relay.Media.Listen)}
	}
	c.StartAll()
	return sceneOn(t, c), m
}

func TestChangedAndReplayedPacketsChangeNothing(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s, m := meddledScene(t)
		asked := s.speaker.Keyframes.Load()
		m.armed.Store(true)
		s.playsDuring(90, func() { time.Sleep(time.Millisecond) })
		if m.leaked.Load() > 0 {
			t.Errorf("strangers got %d packets", m.leaked.Load())
		}
		if asked = s.speaker.Keyframes.Load() - asked; asked > 0 {
			t.Errorf("%d keyframes were asked for", asked)
		}
	})
}

func TestAnotherClustersRelayAndTokensGetNowhere(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		other := relaytest.Describe(t, config.Limits{}, regions...)
		other.Config.Relays[1].Link.Advertise = s.Config.Relays[1].Link.Listen
		other.Restart(east) // which now claims to be the scene's east-1
		s.playsDuring(60, func() { time.Sleep(time.Millisecond) })
		if theirs, ours := other.Relays[east].Census(), s.Relays[west].Census(); theirs.Neighbours != 0 || theirs.Sources != 0 || ours.Neighbours != 1 {
			t.Errorf("the stranger holds %+v, and its target %+v", theirs, ours)
		}
		wantReason(t, s.Dial(east).Ask(apply(t, other.Token("speaker", token.Host), 1).join), protocol.BadToken)

		foreign := (&scene{Cluster: relaytest.Start(t, config.Limits{}, regions[0]), t: t, speaker: s.speaker})
		join := s.attendee().join
		join.Resume = foreign.connect(east, foreign.attendee()).answer.Resume
		wantReason(t, s.Dial(east).Ask(join), protocol.BadToken)
	})
}

// twin is another meeting whose sources have the same keys on the links as those of the scene's.
func twin() string {
	for n := 0; ; n++ {
		if name := fmt.Sprint("twin-", n); media.KeyOf(name, 1) == media.KeyOf(relaytest.Meeting, 1) {
			return name
		}
	}
}

func TestATokenOpensOnlyItsOwnMeeting(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		for _, meeting := range []string{"another", twin()} {
			signed := s.TokenFor(meeting, "speaker", token.Host)
			for _, relay := range []string{east, west} {
				a := apply(t, signed, 1, media.VP8)
				a.join.View = s.view()
				outsider := s.connect(relay, a)
				outsider.status(s.speaker.ID, protocol.SourceUnknown)
				if directory := outsider.Expect(protocol.Sources); len(directory.Sources) > 0 || outsider.received() > 0 {
					t.Errorf("an outsider got %+v and %d bytes", directory, outsider.received())
				}
				wantReason(t, outsider.Ask(protocol.Message{Type: protocol.TakeFloor, Source: s.speaker.ID}), protocol.BadRequest)
				outsider.Must(protocol.Message{Type: protocol.Leave})

				a.join.Resume = s.speaker.ResumeToken()
				wantReason(t, s.Dial(relay).Ask(a.join), protocol.BadToken)
				s.playsDuring(5, func() { time.Sleep(time.Millisecond) })
			}
		}
	})
}

func TestATokenOpensOnlyItsOwnRole(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		audience := s.Token("attendee", token.Audience)
		if _, err := s.join(east, audience, client.Config{Tracks: []client.Track{{}}}); !refusedFor(err, protocol.Forbidden) {
			t.Errorf("an attendee's camera: %v", err)
		}

		// A speaker cannot name its source's id, and an attendee cannot send on a speaker's session.
		a := apply(t, s.Token("rival", token.Speaker), 0, media.VP8)
		a.join.Publish[0].Source, a.join.Publish[0].Incarnation = s.speaker.ID, 9
		rival := s.connect(west, a)
		if rival.answer.Publish[0].Source == s.speaker.ID {
			t.Fatal("a sender took another's id")
		}
		a = apply(t, s.Token("rival", token.Audience), 0, media.VP8)
		publish := a.join.Publish
		a.join.Publish, a.join.Resume = nil, rival.answer.Resume
		demoted := s.connect(east, a)
		wantReason(t, demoted.Ask(protocol.Message{Type: protocol.Publish, Publish: publish}), protocol.Forbidden)
		wantReason(t, demoted.Ask(protocol.Message{Type: protocol.TakeFloor}), protocol.Forbidden)
		s.playsDuring(15, demoted.keyframes())
		if sources := s.viewers[0].Sources(); len(sources) != 1 {
			t.Errorf("the meeting lists %+v", sources)
		}
	})
}
