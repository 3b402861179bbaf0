//go:build !race

// These tests time a relay under load, and the race detector makes it many times slower.

package guard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

// sceneOfProcesses has each relay in a process of its own, so that a test's work takes none of its time.
func sceneOfProcesses(t *testing.T) *scene {
	t.Helper()
	c := relaytest.Describe(t, config.Limits{}, regions...)
	for name, p := range map[string]*relaytest.Process{east: c.Spawn(east), west: c.Spawn(west)} {
		relaytest.Await(t, name, func() bool { return p.Holdings().Ready })
	}
	return sceneOn(t, c)
}

// stopsNobodyElse gives an abuse a scene of processes. A stop of the whole machine would freeze its viewers too.
func stopsNobodyElse(t *testing.T, abuse func(*testing.T, *scene) error) {
	t.Helper()
	relaytest.Undisturbed(t, func(t *testing.T) error { return abuse(t, sceneOfProcesses(t)) })
}

// playsThrough sends so many times a second for five seconds, and returns an error if the viewer in the east notices.
func (s *scene) playsThrough(perSecond float64, send func()) error {
	var longest time.Duration
	viewer, began := s.viewers[0], time.Now()
	frames, frameAt := viewer.Frames.Load(), began
	for sent := 0; time.Since(began) < 5*time.Second; time.Sleep(time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*perSecond); sent++ {
			send()
		}
		if now := viewer.Frames.Load(); now != frames {
			frames, frameAt = now, time.Now()
		}
		longest = max(longest, time.Since(frameAt))
	}
	if longest > time.Second || viewer.Losses.Load() > 0 {
		return fmt.Errorf("another viewer's picture stood for %v, and it lost its relay %d times", longest.Round(time.Millisecond), viewer.Losses.Load())
	}
	return nil
}

// costlyPresenters is how many connections each test uses. One about fills a core, and more leave no doubt on a faster one.
const costlyPresenters = 3

// Each report could have the home sort all that it keeps of the screen, and a datagram holds 50.
func TestARestingScreensReportsStopNobodyElse(t *testing.T) {
	stopsNobodyElse(t, func(t *testing.T, s *scene) error {
		compounds := map[*peer][]byte{}
		for range costlyPresenters {
			a := apply(t, s.Token("presenter", token.Speaker), 1, media.VP8)
			a.join.Publish[0].Kind = protocol.Screen
			p := s.connect(east, a)
			header := rtp.Header{Marker: true}
			for i := range 5000 { // small frames, of which none is a keyframe
				header.SequenceNumber++
				header.Timestamp += 90
				if p.sendRTP(header, []byte{0x10, 1}); i%4 == 0 {
					time.Sleep(time.Millisecond)
				}
			}
			p.Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: 1, Stage: &protocol.Tile{Source: p.answer.Publish[0].Source}}})
			report := append(binary.BigEndian.AppendUint32([]byte{0x80, 200, 0, 6}, p.agreed.Uplinks[0].SSRC), make([]byte, 20)...)
			compounds[p] = bytes.Repeat(report, 50)
		}
		time.Sleep(time.Second)
		return s.playsThrough(900, func() {
			for p, compound := range compounds {
				p.sendRTCP(compound)
			}
		})
	})
}

// A packet of H.264 can hold 278 parameter sets, each of which is compared with all that are kept.
func TestManySmallParameterSetsStopNobodyElse(t *testing.T) {
	stopsNobodyElse(t, func(t *testing.T, s *scene) error {
		var presenters []*peer
		for range costlyPresenters {
			presenters = append(presenters, s.connect(east, apply(t, s.Token("presenter", token.Speaker), 0, media.H264)))
		}
		aggregate := []byte{24}
		for i := range uint16(278) {
			id := i%255 + 1 // one more than the PPS's, as its Golomb code has it
			aggregate = binary.BigEndian.AppendUint16(append(aggregate, 0, 3, 0x68), id<<(17-2*bits.Len16(id)))
		}
		var header rtp.Header
		return s.playsThrough(1700, func() {
			header.SequenceNumber++
			for _, p := range presenters {
				p.sendRTP(header, aggregate)
			}
		})
	})
}

// A datagram can hold dozens of transport-wide reports of 24 bytes, each of which names 8,191 packets.
func TestFeedbackWithinTheLimitStopsNobodyElse(t *testing.T) {
	stopsNobodyElse(t, func(t *testing.T, s *scene) error {
		p := s.connect(east, s.attendee())
		relaytest.Await(t, "media", func() bool { return p.received() > 0 })
		compound := bytes.Repeat([]byte{
			0x8f, 205, 0, 5, 0, 0, 0, 1, 0, 0, 0, 2, // transport-wide feedback
			0, 0, 0x1f, 0xff, 0, 0, 0, 0, // about 8,191 packets from number 0 on
			0x1f, 0xff, 0, 0, // of which none has arrived
		}, 80)
		return s.playsThrough(900, func() { p.sendRTCP(compound) })
	})
}
