package edge

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// paddingScreen pads on its own stream, and answers no request.
type paddingScreen struct {
	*loneSender
	countsPadding bool // in its octets, against RFC 3550
	count, octets uint32
}

func (s *paddingScreen) next(lost bool, packet rtp.Packet) {
	s.count, s.octets = s.count+1, s.octets+uint32(len(packet.Payload))
	if s.countsPadding {
		s.octets += uint32(packet.Header.PaddingSize)
	}
	packet.Version, packet.PayloadType, packet.SSRC, packet.SequenceNumber = 2, testPayload, loneSSRC, uint16(s.count)
	packet.Timestamp = 3000 * s.count
	encoded, err := packet.Marshal()
	if err != nil {
		s.t.Fatal(err)
	}
	if !lost {
		s.client.ReceiveRTP(s.now, encoded)
		s.settle()
	}
}

// play follows a script: K is a keyframe, S another slide, P padding, a small letter the same but lost, and "." two reports at rest.
func (s *paddingScreen) play(script string) {
	for _, step := range script {
		switch lost := step >= 'a'; step {
		case 'K', 'k':
			s.next(lost, rtp.Packet{Header: rtp.Header{Marker: true}, Payload: append([]byte{0x10, 0}, make([]byte, 900)...)})
		case 'S', 's':
			s.next(lost, rtp.Packet{Header: rtp.Header{Marker: true}, Payload: append([]byte{0x10, 1}, make([]byte, 900)...)})
		case 'P', 'p':
			s.next(lost, rtp.Packet{Header: rtp.Header{Padding: true, PaddingSize: transport.MaxPadding}})
		default:
			for range 2 {
				s.run(time.Second)
				s.client.ReceiveRTCP(s.now, transport.AppendSenderReport(nil, loneSSRC, 1<<62, 0, s.count, s.octets))
				s.settle()
			}
		}
	}
}

func TestTheOctetCountShowsALostSlideOfASenderThatOnlyPads(t *testing.T) {
	for script, stale := range map[string]bool{
		"KP.":                    false,
		"KP.pppppppp...":         false,
		"KP.ppPppP.p.":           false,
		"KP.s.K.":                false,
		"KP.sKp.":                false,
		"kPKp.":                  false,
		"KP.s.":                  true,
		"KP.Ss.":                 true,
		"KP.sP.......":           true,
		"KP.psp.":                true,
		"KP.k.":                  true,
		"KP.s.K.s.":              true,
		"KPPPPPPPP.PPPPPPPP.sP.": true,
	} {
		for _, countsPadding := range []bool{false, true} {
			s := &paddingScreen{loneSender: newLoneSender(t, protocol.Screen, false), countsPadding: countsPadding}
			s.client.publisher.Formats.Codecs[0].RTX = 0
			s.play(script)
			if got := s.client.meeting.directory.Listed[0].Stale != 0; got != stale {
				t.Errorf("%s, padding counted %v: stale is %v", script, countsPadding, got)
			}
		}
	}
}

// probedOrLost gives a home what it gets in two cases, and reports whether the screen is called stale. The line of a sender
// with RTX loses one packet as large as its picture: either that picture again as a probe, or a new slide.
func probedOrLost(t *testing.T) bool {
	s := &paddingScreen{loneSender: newLoneSender(t, protocol.Screen, false)}
	s.play("KP.s....")
	return s.client.meeting.directory.Listed[0].Stale != 0
}

func TestALostProbeOfASenderWithRTXMakesNoScreenStale(t *testing.T) {
	if probedOrLost(t) {
		t.Error("a screen that has its last slide is called stale")
	}
}

func TestAScreenThatMayHaveLostASlideIsUnconfirmed(t *testing.T) {
	for script, want := range map[string]bool{"KP....": false, "KP.pp....": false, "KP.s.": false, "KP.s....": true, "KP.s....K..": false} {
		s := &paddingScreen{loneSender: newLoneSender(t, protocol.Screen, false)}
		s.play(script)
		if got := s.client.meeting.directory.Listed[0].Unconfirmed != 0; got != want {
			t.Errorf("%s: unconfirmed is %v", script, got)
		}
	}
}

func TestViewersAreToldThatAScreenIsUnconfirmed(t *testing.T) {
	s := newSlides(t, viewerSession(1))
	s.toldAfter(5)
	s.change(2, func(e *feed.SourceChanged) { e.Unconfirmed = media.AllLayers })
	if told := s.toldAfter(2); told != protocol.SourceUnconfirmed {
		t.Errorf("they were told %s", told)
	}
}

// Its reports then count more than it has numbered, and it answers neither NACK nor PLI.
func TestAWhollyLostSlideOfASenderThatRepeatsPacketsPassesForARest(t *testing.T) {
	s := &paddingScreen{loneSender: newLoneSender(t, protocol.Screen, false)}
	s.play("K")
	s.count, s.octets = 0, 0 // so that one comes again
	s.play("KP.s....")
	if e := s.client.meeting.directory.Listed[0]; e.Stale|e.Unconfirmed != 0 {
		t.Error("a screen that may only rest is called stale or unconfirmed")
	}
}
