package edge

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// twoAndAListener are two senders that state no level, and somebody with so many audio slots.
func twoAndAListener(t *testing.T, voices int, encoders bool, participants ...string) *party {
	p := newParty(t, 0, 0)
	for _, participant := range participants {
		p.add(0, func(s *Session) { s.Participant, s.Encoder = participant, encoders }).unrated = true
	}
	p.add(voices)
	p.talk(time.Second)
	return p
}

func TestAProgrammeWithABackupIsHeardOnce(t *testing.T) {
	for _, voices := range []int{1, 3} {
		t.Run(fmt.Sprint(voices, " slots"), func(t *testing.T) {
			p := twoAndAListener(t, voices, true, "studio", "studio")
			first, backup, listener := p.people[0], p.people[1], p.people[2]
			both := func() { p.talk(time.Second) }
			p.hearsAllOf(both, 101)

			backup.client.TakeFloor(backup.id, 0)
			p.hearsAllOf(both, 102)

			listener.client.TakeFloor(listener.id, 0)
			p.hearsAllOf(both, 101)

			first.client.TakeFloor(first.id, 0)
			p.hearsAllOf(func() {
				for range time.Second / packetTime {
					backup.speak()
					p.run(packetTime)
				}
			}, 102)
			p.hearsAllOf(both, 101)
		})
	}
}

func TestOnlyAnEncoderOfTheSameParticipantIsABackupToTheEar(t *testing.T) {
	for _, p := range []*party{twoAndAListener(t, 3, true, "studio", "hall"), twoAndAListener(t, 3, false, "ada", "ada")} {
		p.hearsAllOf(func() { p.talk(time.Second) }, 101, 102)
	}
}

func TestABackupIsHeardWhileTheFirstEncoderRepeatsItself(t *testing.T) {
	silence := func(variant int) []byte { return []byte{0x7c, 0x07, 0xfd, 0x32, byte(variant)} } // how libopus's silence for speech begins
	for name, packet := range map[string]func(i int) []byte{
		"one packet": func(int) []byte { return silence(0) },
		"a cycle":    func(i int) []byte { return silence(i % 18) },
		"DTX": func(i int) []byte {
			if i%20 == 0 {
				return silence(0)
			}
			return []byte{0x7c}
		},
	} {
		for _, voices := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", ", voices, " slots"), func(t *testing.T) {
				p := twoAndAListener(t, voices, true, "studio", "studio")
				first, backup := p.people[0], p.people[1]
				talk := func() {
					for i := range int(time.Second / packetTime) {
						first.sendOpus(packet(i))
						backup.speak()
						p.run(packetTime)
					}
				}
				talk()
				p.hearsAllOf(talk, 102)
			})
		}
	}
}

func TestAProgrammeIsHeardOnceWhileItsCameraIsMuted(t *testing.T) {
	p := twoAndAListener(t, 3, true, "studio", "studio")
	for _, encoder := range p.people[:2] {
		encoder.client.Publish([]protocol.Publication{{MID: "1", Kind: protocol.Microphone, Source: 100 + encoder.id, Incarnation: 1}})
	}
	p.hearsAllOf(func() { p.talk(time.Second) }, 101)
}

// libopus makes a short cycle of a steady tone too.
func TestATestToneOnTheBackupIsHeardBesideADeadInput(t *testing.T) {
	p := twoAndAListener(t, 1, true, "studio", "studio")
	talk := func() {
		for i := range int(time.Second / packetTime) {
			if i%20 == 0 {
				p.people[0].sendOpus([]byte{0x7c, 0x07, 0xfd})
			} else {
				p.people[0].sendOpus([]byte{0x7c})
			}
			p.people[1].sendOpus([]byte{0x7c, 0x55, byte(i % 5)})
			p.run(packetTime)
		}
	}
	talk()
	p.hearsAllOf(talk, 102)
}

// studiosAndAListener are senders of a programme that state their levels, and somebody with so many audio slots.
func studiosAndAListener(t *testing.T, voices int, participants ...string) *party {
	p := newParty(t, 0, 0)
	for _, participant := range participants {
		p.add(0, func(s *Session) { s.Participant, s.Studio = participant, true })
	}
	p.add(voices)
	p.talk(time.Second)
	return p
}

func TestAStudiosQuietPassageIsHeard(t *testing.T) {
	p := studiosAndAListener(t, 3, "studio")
	p.hearsAllOf(func() { p.talk(time.Second, 65) }, 101)
}

func TestAStudioIsHeardThoughItsBackupHasALoudTone(t *testing.T) {
	for tone := range 2 { // whichever began first
		p := newParty(t, 0, 0)
		for i := range 2 {
			p.add(0, func(s *Session) { s.Participant, s.Studio, s.Backup = "studio", true, i == tone })
			p.talk(3*time.Second, 20, 20)
		}
		p.add(3)
		levels := []media.Level{20, 20}
		for _, levels[1-tone] = range []media.Level{22, 65, media.Silence, 22} {
			if p.talk(2*time.Second, levels...); levels[1-tone] != media.Silence {
				p.hearsAllOf(func() { p.talk(time.Second, levels...) }, protocol.SourceID(102-tone))
			}
		}
	}
}

func TestAStudiosRoomNoiseOnTheStageGivesItsSlotToAnotherThatSpeaks(t *testing.T) {
	p := studiosAndAListener(t, 1, "studio", "hall")
	p.people[2].stages(1)
	p.hearsAllOf(func() { p.talk(time.Second, 60, usual) }, 102)
}
