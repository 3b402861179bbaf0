package edge

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/feed"
	"trunkline/protocol"
)

// hearsAllOf lets a second of talk settle, and wants the last person to hear all of the next from exactly these microphones.
func (p *party) hearsAllOf(talk func(), microphones ...protocol.SourceID) {
	p.Helper()
	listener := p.people[len(p.people)-1]
	talk()
	listener.voices()
	talk()
	got := listener.voices()
	for _, id := range microphones {
		if got[id] != 50 || len(got) != len(microphones) {
			p.Fatalf("it heard %v, not all of %v", got, microphones)
		}
	}
}

func (who *person) stages(id protocol.SourceID) {
	who.client.SetView(who.now, protocol.View{Stage: &protocol.Tile{Source: id, Layer: protocol.Low}})
}

// sendOpus sends a packet with no level.
func (who *person) sendOpus(opus []byte) {
	who.seq++
	header := rtp.Header{Version: 2, PayloadType: opusPayload, SequenceNumber: who.seq, SSRC: micSSRC, Timestamp: who.soundClock()}
	encoded, _ := (&rtp.Packet{Header: header, Payload: opus}).Marshal()
	who.client.ReceiveRTP(who.now, encoded)
}

func TestAVoiceOfUnknownLevelIsNotMasked(t *testing.T) {
	p := newParty(t, 3, 3)
	p.people[0].unrated = true
	p.hearsAllOf(func() { p.talk(time.Second, usual, 10) }, 101, 102)
}

func TestAVoiceThatStatesTheLevelOfAnUnknownOneIsMasked(t *testing.T) {
	p := newParty(t, 3, 3)
	p.hearsAllOf(func() { p.talk(time.Second, 40, 10) }, 102)
}

func TestAVoiceOfUnknownLevelGivesItsSlotToThatOfTheStage(t *testing.T) {
	for name, unrated := range map[string]bool{"another of unknown level": true, "a quiet one": false} {
		t.Run(name, func(t *testing.T) {
			p := newParty(t, 3, 1)
			p.people[0].unrated = true
			p.hearsAllOf(func() { p.talk(time.Second) }, 101)
			p.people[1].unrated = unrated
			p.people[2].stages(2)
			p.hearsAllOf(func() { p.talk(time.Second, usual, 38) }, 102)
			if !unrated { // through a pause between words
				p.talk(feed.Hangover-packetTime, usual)
				if got := p.people[2].voices(); got[101] > 0 {
					t.Errorf("it heard %v", got)
				}
			}
		})
	}
}

// These are libopus's packets for digital silence, at a variable and a constant rate.
func TestAnEncodersSilenceStaysHome(t *testing.T) {
	for _, silence := range [][]byte{{0xfc, 0xff, 0xfe}, {0xfc, 0xff, 0xfe, 0, 0, 0, 0, 0}} {
		p := newParty(t, 2, 1)
		for range 50 {
			p.people[0].sendOpus(silence)
			p.run(packetTime)
		}
		if len(p.passed) > 0 {
			t.Errorf("passed %v", p.passed)
		}
	}
}

// These are libopus's packets for noise. Repeated, they decode to -11 and -62 dB.
const (
	loudNoise  = "b832d3943a67cb246e913e51686352a33363ef8585fa8f0947c9bb8d72c8"
	faintNoise = "b85aa96d1d98dc30744960336e328ae262ee13f245fa8f0947c9bb8cda83"
)

// talkOverASpotlight has a person talk at -25 dB, while a pinned sender repeats a packet with no level. The listener has one slot.
func talkOverASpotlight(t *testing.T, packet string, want protocol.SourceID) {
	opus, err := hex.DecodeString(packet)
	if err != nil {
		t.Fatal(err)
	}
	p := newParty(t, 3, 1)
	p.shard.Handle(p.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1, Pinned: true})
	p.people[2].stages(1)
	p.people[1].level = 25
	p.hearsAllOf(func() {
		for range time.Second / packetTime {
			p.people[0].sendOpus(opus)
			p.people[1].speak()
			p.run(packetTime)
		}
	}, want)
}

func TestASpotlitEncoderKeepsALoneSlotFromAQuieterPerson(t *testing.T) {
	talkOverASpotlight(t, loudNoise, 101)
}

func TestASpotlitEncodersHissKeepsNoSlotFromAPerson(t *testing.T) {
	talkOverASpotlight(t, faintNoise, 102)
}

func TestALoudEncoderMasksNoPerson(t *testing.T) {
	opus, _ := hex.DecodeString(loudNoise)
	p := newParty(t, 3, 3)
	p.people[1].level = 38
	p.hearsAllOf(func() {
		for range time.Second / packetTime {
			p.people[0].sendOpus(opus)
			p.people[1].speak()
			p.run(packetTime)
		}
	}, 101, 102)
}

func TestAnEncodersQuietPassageIsHeard(t *testing.T) {
	opus, _ := hex.DecodeString(faintNoise)
	p := newParty(t, 2, 1)
	p.hearsAllOf(func() {
		for range time.Second / packetTime {
			p.people[0].sendOpus(opus)
			p.run(packetTime)
		}
	}, 101)
}
