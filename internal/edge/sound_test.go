package edge

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	opusPayload   = 111
	levelID       = 6
	micSSRC       = 300
	firstVoiceSRC = 3000
	packetTime    = 20 * time.Millisecond

	quietRoom, faint, usual, loud media.Level = 75, 50, 30, 18
)

var soundFormats = Formats{Codecs: []Format{{Codec: media.Opus, PayloadType: opusPayload}}, Extensions: Extensions{AudioLevel: levelID, Origin: 5, CaptureTime: 9}}

// person has a camera with source id n, a microphone with 100+n, one video slot and some audio slots.
type person struct {
	*camera
	level   media.Level
	unrated bool // it states no level
	seq     uint16
	began   mono.Time

	heard   []rtp.Packet
	seen    []rtp.Packet
	reports map[uint32]*rtcp.SenderReport
}

type party struct {
	*world
	people []*person
	passed map[protocol.SourceID]int // packets of sound that reached the cascade
	floors []protocol.SourceID
}

func newParty(t *testing.T, people, voices int) *party {
	p := &party{world: newWorld(t), passed: map[protocol.SourceID]int{}}
	p.onSound = func(packet *media.Packet) { p.passed[packet.Source.ID]++ }
	for range people {
		p.add(voices)
	}
	p.talk(time.Second)
	return p
}

func (p *party) add(voices int, changes ...func(*Session)) *person {
	id := protocol.SourceID(len(p.people) + 1)
	who := &person{camera: p.addCamera(id, 1), level: quietRoom, seq: 65000, began: p.now, reports: map[uint32]*rtcp.SenderReport{}}
	who.client.Detach(false)
	session := viewerSession(1)
	session.Participant, session.Sound = string('a'+rune(id)), soundFormats
	session.Up = Formats{Codecs: slices.Concat(testFormats.Codecs, soundFormats.Codecs), Extensions: testFormats.Extensions}
	session.Up.AudioLevel = levelID
	session.Tracks = []SendTrack{{MID: "0", Layers: []SendLayer{{RID: "0"}, {RID: "1"}, {RID: "2"}}}, {MID: "1", Layers: []SendLayer{{SSRC: micSSRC}}}}
	for i := range uint32(voices) {
		session.Voices = append(session.Voices, firstVoiceSRC+i)
	}
	session.Notify = func(n *Notice) {
		if n.Type == protocol.Floor && id == 1 {
			p.floors = append(p.floors, n.Source)
		}
	}
	for _, change := range changes {
		change(&session)
	}
	who.client = p.shard.Attach(p.now, session)
	who.client.Connect(p.now, &clearLink{rtp: who.sentRTP, rtcp: who.sentRTCP})
	who.publish(true)
	p.people = append(p.people, who)
	return who
}

func (who *person) publish(microphone bool) {
	all := []protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: who.id, Incarnation: 1}}
	if microphone {
		all = append(all, protocol.Publication{MID: "1", Kind: protocol.Microphone, Source: 100 + who.id, Incarnation: 1})
	}
	who.client.Publish(all)
}

func (who *person) sentRTP(encoded []byte) {
	var packet rtp.Packet
	if err := packet.Unmarshal(slices.Clone(encoded)); err != nil {
		who.Fatal(err)
	}
	if packet.PayloadType == opusPayload {
		who.heard = append(who.heard, packet)
	} else if len(packet.Payload) > capturedAt+8 && packet.SSRC == firstSlotSSRC {
		who.seen = append(who.seen, packet)
	}
}

func (who *person) sentRTCP(compound []byte) {
	who.receive(compound)
	packets, _ := rtcp.Unmarshal(slices.Clone(compound))
	for _, packet := range packets {
		if report, ok := packet.(*rtcp.SenderReport); ok {
			who.reports[report.SSRC] = report
		}
	}
}

func (who *person) soundClock() uint32 {
	return uint32(who.now.Sub(who.began).Milliseconds()*48) - 7777
}

// speak sends a packet that holds its capture time and its level.
func (who *person) speak() {
	who.seq++
	packet := rtp.Packet{
		Header:  rtp.Header{Version: 2, PayloadType: opusPayload, SequenceNumber: who.seq, SSRC: micSSRC, Timestamp: who.soundClock()},
		Payload: append(binary.BigEndian.AppendUint64(nil, uint64(who.now)), byte(who.level)),
	}
	if !who.unrated {
		_ = packet.SetExtension(levelID, []byte{0x80 | byte(who.level)})
	}
	encoded, _ := packet.Marshal()
	who.client.ReceiveRTP(who.now, encoded)
}

// talk runs with the first people at these levels, and the others in a quiet room.
func (p *party) talk(d time.Duration, levels ...media.Level) {
	for range d / packetTime {
		for i, who := range p.people {
			if who.level = quietRoom; i < len(levels) {
				who.level = levels[i]
			}
			who.speak()
		}
		p.run(packetTime)
	}
}

// voices returns how many packets of each microphone have come since it was last called.
func (who *person) voices() map[protocol.SourceID]int {
	counts := map[protocol.SourceID]int{}
	for _, packet := range who.heard {
		counts[protocol.SourceID(packet.CSRC[0])]++
	}
	who.heard = nil
	return counts
}

func TestSilenceStaysHomeAndTheFirstSyllableDoesNot(t *testing.T) {
	p := newParty(t, 2, 3)
	p.talk(2 * time.Second)
	if len(p.passed) > 0 || p.wanted[101] == 0 {
		t.Fatalf("in silence %v packets were passed on, and layers %b are wanted", p.passed, p.wanted[101])
	}
	began := p.now
	p.talk(time.Second, usual)
	p.talk(3 * time.Second)
	heard := p.people[1].heard
	captured := func(i int) time.Duration { return mono.Time(binary.BigEndian.Uint64(heard[i].Payload)).Sub(began) }
	if first, last := captured(0), captured(len(heard)-1); first != -leadIn || last != time.Second-packetTime+feed.Hangover {
		t.Errorf("a second of speech was heard from %v to %v", first, last)
	}
	for i, packet := range heard {
		if packet.Marker != (i == 0) || packet.SequenceNumber-heard[0].SequenceNumber != uint16(i) ||
			packet.Timestamp-heard[0].Timestamp != uint32(i*soundStep) || packet.GetExtension(levelID)[0] != packet.Payload[8] {
			t.Fatalf("packet %d is out of step: %v", i, packet)
		}
	}
	if own := p.people[0].voices(); len(own) > 0 {
		t.Errorf("the speaker heard %v", own)
	}
}

func TestAHumIsLearnedAndMusicIsNot(t *testing.T) {
	p := newParty(t, 3, 3)
	p.talk(10*time.Second, faint, alwaysSound)
	clear(p.passed)
	if p.talk(time.Second, faint, alwaysSound); p.passed[101] != 0 || p.passed[102] != 50 {
		t.Errorf("passed %v", p.passed)
	}
}

func TestASenderThatStatesNoLevelIsHeard(t *testing.T) {
	p := newParty(t, 2, 1)
	p.people[0].unrated = true
	if p.talk(time.Second); p.people[1].voices()[101] < 50 || len(p.floors) > 0 {
		t.Errorf("passed %v, and the floor went to %v", p.passed, p.floors)
	}
}

func TestEachHearsTheLoudestOthers(t *testing.T) {
	p := newParty(t, 5, 2)
	p.talk(time.Second, 38, 38)
	p.talk(time.Second, 38, 38, usual, loud)
	for _, who := range p.people {
		who.voices()
	}
	p.talk(time.Second, 38, 38, usual, loud)
	for i, want := range [][]protocol.SourceID{{103, 104}, {103, 104}, {101, 104}, {101, 103}, {103, 104}} {
		got := p.people[i].voices()
		if want[0] == 101 && got[102] > 0 { // as loud
			want[0] = 102
		}
		if len(got) != 2 || got[want[0]] != 50 || got[want[1]] != 50 {
			t.Errorf("person %d heard %v, not all of %v", i+1, got, want)
		}
	}
}

func TestASlotRunsOnAcrossVoicesAndShowsALoss(t *testing.T) {
	p := newParty(t, 3, 1)
	p.talk(time.Second, usual)
	p.people[0].seq++
	p.talk(time.Second, usual)
	p.talk(time.Second, usual, loud)
	heard, gaps := p.people[2].heard, 0
	for i := 1; i < len(heard); i++ {
		if gaps += int(heard[i].SequenceNumber - heard[i-1].SequenceNumber - 1); int32(heard[i].Timestamp-heard[i-1].Timestamp) < soundStep {
			t.Fatalf("packet %d overlaps the one before it", i)
		}
	}
	if gaps != 1 || heard[len(heard)-1].CSRC[0] != 102 {
		t.Errorf("%d packets seem lost, and the last is of %v", gaps, heard[len(heard)-1].CSRC)
	}
}

func TestNoAudioSlotMeansNoDemand(t *testing.T) {
	p := newParty(t, 2, 0)
	if p.talk(time.Second, usual); p.wanted[101] != 0 || len(p.people[1].heard) > 0 {
		t.Fatalf("wanted %v", p.wanted)
	}
	listener := p.add(1)
	if p.talk(time.Second, usual); p.wanted[101] == 0 || listener.voices()[101] != 50 {
		t.Fatalf("with a listener, wanted %v", p.wanted)
	}
	listener.client.Detach(true)
	if p.talk(time.Second, usual); p.wanted[101] != 0 {
		t.Errorf("after it left, wanted %v", p.wanted)
	}
}

func TestAWithheldMicrophoneIsSilentAndTakesNoFloor(t *testing.T) {
	p := newParty(t, 2, 1)
	p.people[0].publish(false)
	if p.talk(2*time.Second, loud); len(p.passed) > 0 || len(p.floors) > 0 {
		t.Fatalf("passed %v, and the floor went to %v", p.passed, p.floors)
	}
	p.people[0].publish(true)
	if p.talk(time.Second, loud); p.people[1].voices()[101] < 49 {
		t.Errorf("once allowed again, passed %v", p.passed)
	}
}

func TestTheFloorFollowsSpeech(t *testing.T) {
	p := newParty(t, 3, 0)
	for _, step := range []struct {
		what   string
		lasts  time.Duration
		levels []media.Level
		floors []protocol.SourceID
	}{
		{"a cough", 200 * time.Millisecond, []media.Level{loud}, nil},
		{"a murmur", 2 * time.Second, []media.Level{quietRoom, faint}, nil},
		{"the first words", 400 * time.Millisecond, []media.Level{usual}, []protocol.SourceID{1}},
		{"an answer, too soon", time.Second, []media.Level{quietRoom, usual}, nil},
		{"the rest of it", time.Second, []media.Level{quietRoom, usual}, []protocol.SourceID{2}},
		{"an equal talks over it", 4 * time.Second, []media.Level{usual - 2, usual}, nil},
		{"a short shout", 800 * time.Millisecond, []media.Level{quietRoom, usual, loud}, nil},
		{"a long one", time.Second, []media.Level{quietRoom, usual, loud}, []protocol.SourceID{3}},
		{"silence", 3 * time.Second, nil, nil},
		{"two begin at once", 3 * time.Second, []media.Level{usual - 2, usual}, []protocol.SourceID{1}},
	} {
		p.floors = nil
		if p.talk(step.lasts, step.levels...); !slices.Equal(p.floors, step.floors) {
			t.Fatalf("%s: the floor went to %v, not %v", step.what, p.floors, step.floors)
		}
	}
}

func TestASpeakerWhoStopsSendingHasStoppedSpeaking(t *testing.T) {
	p := newParty(t, 1, 0)
	p.talk(time.Second, usual)
	p.cameras = nil
	if p.run(voiceRest); p.directory[101].Voice.Loudness != 0 || p.directory[101].Rates[0] != restingRate {
		t.Errorf("the directory has %+v", p.directory[101])
	}
}

func TestReportsPutSoundAndPictureOnOneClock(t *testing.T) {
	// The sender says that each picture was captured this long before it is sent, as a slow encoder would.
	const encoding = 120 * time.Millisecond
	p := newParty(t, 2, 1)
	speaker, listener := p.people[0], p.people[1]
	dateOf := func(packet rtp.Packet, rate float64) float64 {
		tie := listener.reports[packet.SSRC]
		return float64(tie.NTPTime)/(1<<32) + float64(int32(packet.Timestamp-tie.RTPTime))/rate
	}
	for version, layer := range []protocol.Layer{protocol.High, protocol.Low} {
		listener.client.SetView(p.now, protocol.View{Version: uint64(version + 1), Stage: &protocol.Tile{Source: speaker.id, Layer: layer}})
		for range 4 {
			speaker.reportEncoding(encoding)
			p.talk(time.Second, usual)
		}
		sound, picture := listener.heard[len(listener.heard)-1], listener.seen[len(listener.seen)-1]
		apart := time.Duration(binary.BigEndian.Uint64(sound.Payload)-binary.BigEndian.Uint64(picture.Payload[capturedAt:])) + encoding
		said := time.Duration((dateOf(sound, rewrite.AudioClockRate) - dateOf(picture, rewrite.VideoClockRate)) * float64(time.Second))
		if (said - apart).Abs() > 12*time.Millisecond {
			t.Errorf("at %s, they were captured %v apart, and the reports say %v", layer, apart, said)
		}
		var captured rtp.AbsCaptureTimeExtension
		if err := captured.Unmarshal(sound.GetExtension(soundFormats.CaptureTime)); err != nil {
			t.Fatal(err)
		}
		ticks := int32(uint32(uint64(float64(captured.Timestamp)/(1<<32)*rewrite.VideoClockRate)) - picture.Timestamp)
		if said := time.Duration(ticks) * time.Second / rewrite.VideoClockRate; (said - apart).Abs() > 12*time.Millisecond {
			t.Errorf("at %s, they were captured %v apart, and the capture time says %v", layer, apart, said)
		}
	}
}

func TestAHandoverMarksTheLastSoundThatTheClientHad(t *testing.T) {
	for name, ahead := range map[string]protocol.Origin{"from a relay that was ahead": 1000, "of a source that has gone since": 0} {
		p := newParty(t, 2, 3)
		p.talk(time.Second, usual)
		listener := p.people[1]
		lastHeard := func() protocol.Origin {
			return protocol.Origin(binary.BigEndian.Uint32(listener.heard[len(listener.heard)-1].GetExtension(soundFormats.Origin)))
		}
		mark := protocol.Mark{Source: 101, Origin: lastHeard() + ahead, Complete: true}
		listener.client.subscriber.TakeMarks(p.now, []protocol.Mark{mark})
		if p.talk(time.Second, usual); ahead == 0 {
			mark.Origin = lastHeard()
			p.people[0].publish(false)
			p.run(packetTime)
		}
		if marks := listener.client.HandOver(p.now); !slices.Equal(marks, []protocol.Mark{mark}) {
			t.Errorf("%s: %v, want %v", name, marks, mark)
		}
	}
}

func TestAListingSaysWhereAVoiceBeganAfterItsRest(t *testing.T) {
	p := newParty(t, 1, 0)
	for range 2 {
		var first uint32
		p.onSound = func(packet *media.Packet) { first = cmp.Or(first, packet.Timestamp) }
		p.talk(time.Second, usual)
		if p.talk(2 * time.Second); first == 0 || p.directory[101].Voice.Opened != first {
			t.Errorf("it began at %d, and the directory has %+v", first, p.directory[101].Voice)
		}
	}
}

func TestAListingSaysWhereAVoiceCameOnAir(t *testing.T) {
	p := newParty(t, 1, 0)
	show := func(who string) {
		p.shard.Handle(p.now, feed.SceneChanged{Meeting: room, Pin: media.PinOfScene(&protocol.Scene{Layout: protocol.SpeakerLayout, People: []string{who}})})
	}
	show("another")
	p.talk(2*time.Second, usual)
	var first uint32
	p.onSound = func(packet *media.Packet) { first = cmp.Or(first, packet.Timestamp) }
	show("b")
	if p.talk(time.Second, usual); first == 0 || p.directory[101].Voice.Opened != first {
		t.Errorf("it came on air at %d, and the directory has %+v", first, p.directory[101].Voice)
	}
}

func TestAListingSumsTheStallsThatASendersReportsShow(t *testing.T) {
	p := newParty(t, 1, 0)
	for _, stall := range []int{0, 10, 40, 0, -100, 80, 0} {
		p.people[0].began = p.people[0].began.Add(time.Duration(stall) * time.Millisecond)
		p.people[0].reportEncoding(0)
		p.talk(time.Second, usual)
	}
	if got := p.directory[101].Voice.Stalled; rewrite.Distance(got, 120*48) > 48 {
		t.Errorf("it has stalled for %d ticks", got)
	}
}
