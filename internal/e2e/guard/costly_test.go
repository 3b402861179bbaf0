//go:build !race

// These tests count a relay's CPU time, and the race detector multiplies it.

package guard

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/schedule"
	"trunkline/protocol"
)

// A relay whose turn takes 400 ms loses its links and clients, and one that needs a whole core falls behind.
// The limits are half of each. They count the CPU of both relays and all clients.
const (
	mostPerStep  = 200 * time.Millisecond
	mostSteadily = 500 * time.Millisecond // in each second
	step         = 100 * time.Millisecond
)

// stopsNobodyElse gives an abuse a scene. The test must not be parallel, since its whole process's CPU time counts.
func stopsNobodyElse(t *testing.T, abuse func(*testing.T, *scene)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // or threads that look for work would count
	relaytest.Virtual(t, func(t *testing.T) { abuse(t, newScene(t, config.Limits{})) })
}

// playsThrough calls send every millisecond for five seconds. That must cost little CPU, and the viewer in the east must not notice.
func (s *scene) playsThrough(send func(elapsed time.Duration)) {
	const seconds = 5
	var longest, total, costliest time.Duration
	viewer, began, usedBefore := s.viewers[0], time.Now(), schedule.ProcessTime()
	frames, frameAt := viewer.Frames.Load(), began
	for time.Since(began) < seconds*time.Second && costliest <= mostPerStep {
		for stepBegan := time.Now(); time.Since(stepBegan) < step; time.Sleep(time.Millisecond) {
			send(time.Since(began))
			if now := viewer.Frames.Load(); now != frames {
				frames, frameAt = now, time.Now()
			}
			longest = max(longest, time.Since(frameAt))
		}
		used := schedule.ProcessTime() - usedBefore
		total, costliest = used, max(costliest, used-total)
	}
	s.t.Logf("%v took %v of CPU, and the costliest %v of it took %v", time.Since(began), total, step, costliest)
	if total > seconds*mostSteadily || costliest > mostPerStep {
		s.t.Error("that is too much")
	}
	if longest > time.Second || viewer.Losses.Load() > 0 {
		s.t.Errorf("another viewer's picture stood for %v, and it lost its relay %d times", longest, viewer.Losses.Load())
	}
}

// steadily is for playsThrough.
func steadily(perSecond float64, send func()) func(time.Duration) {
	sent := 0
	return func(elapsed time.Duration) {
		for ; sent < int(elapsed.Seconds()*perSecond); sent++ {
			send()
		}
	}
}

// costlyPresenters is how many connections each test uses. One about fills a core, and more leave no doubt on a faster one.
const costlyPresenters = 3

// Each report could have the home sort all that it keeps of the screen, and a datagram holds 50.
func TestARestingScreensReportsStopNobodyElse(t *testing.T) {
	stopsNobodyElse(t, func(t *testing.T, s *scene) {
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
		s.playsThrough(steadily(900, func() {
			for p, compound := range compounds {
				p.sendRTCP(compound)
			}
		}))
	})
}

// A packet of H.264 can hold 278 parameter sets, each of which is compared with all that are kept.
func TestManySmallParameterSetsStopNobodyElse(t *testing.T) {
	stopsNobodyElse(t, func(t *testing.T, s *scene) {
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
		s.playsThrough(steadily(1700, func() {
			header.SequenceNumber++
			for _, p := range presenters {
				p.sendRTP(header, aggregate)
			}
		}))
	})
}

// A datagram can hold dozens of transport-wide reports of 24 bytes, each of which names 8,191 packets.
func TestFeedbackWithinTheLimitStopsNobodyElse(t *testing.T) {
	stopsNobodyElse(t, func(t *testing.T, s *scene) {
		p := s.connect(east, s.attendee())
		relaytest.Await(t, "media", func() bool { return p.received() > 0 })
		compound := bytes.Repeat([]byte{
			0x8f, 205, 0, 5, 0, 0, 0, 1, 0, 0, 0, 2, // transport-wide feedback
			0, 0, 0x1f, 0xff, 0, 0, 0, 0, // about 8,191 packets from number 0 on
			0x1f, 0xff, 0, 0, // of which none has arrived
		}, 80)
		s.playsThrough(steadily(900, func() { p.sendRTCP(compound) }))
	})
}
