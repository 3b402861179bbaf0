package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestOnlyAVoiceThatAListenerHearsMasksAnother(t *testing.T) {
	const blaring, audible, whisper media.Level = 1, 24, 47
	p := newParty(t, 4, 3)
	device := p.add(3, func(s *Session) { s.Participant = p.people[0].client.publisher.Participant })
	for range 2 {
		for _, who := range p.people {
			who.voices()
		}
		p.talk(500*time.Millisecond, blaring, audible, whisper)
	}
	for who, want := range map[*person]protocol.SourceID{p.people[0]: 102, device: 102, p.people[1]: 101, p.people[3]: 101} {
		if got := who.voices(); len(got) != 1 || got[want] != 25 {
			t.Errorf("person %d heard %v, not all of %d alone", who.id, got, want)
		}
	}
}

func TestAVoiceTakesTheFloorFromItsOwnSubject(t *testing.T) {
	silent := func(*party) {}
	gone := func(p *party) { p.change(1, func(e *feed.SourceChanged) { e.Unreachable = true }) }
	noMicrophone := func(p *party) {
		p.people[0].publish(false)
		p.run(packetTime)
	}
	for name, c := range map[string]struct {
		first  []func(*party) // what becomes of the device that is the active speaker
		level  media.Level    // of that
		floors []protocol.SourceID
	}{
		"a device that is silent":     {[]func(*party){silent}, quietRoom, []protocol.SourceID{2}},
		"a device that has died":      {[]func(*party){gone}, quietRoom, []protocol.SourceID{2}},
		"a device that hears her too": {[]func(*party){silent}, usual + 3, nil},
		"a camera that has no voice":  {[]func(*party){noMicrophone}, quietRoom, nil},
	} {
		p := newParty(t, 0, 0)
		for range 2 {
			p.add(0, func(s *Session) { s.Participant = "ada" })
		}
		p.talk(time.Second)
		p.talk(2*time.Second, usual)
		p.talk(time.Second)
		for _, step := range c.first {
			step(p)
		}
		p.floors = nil
		p.talk(500*time.Millisecond, c.level, usual)
		soon := slices.Clone(p.floors)
		if p.talk(4*time.Second, c.level, usual); !slices.Equal(soon, c.floors) || !slices.Equal(p.floors, c.floors) {
			t.Errorf("from %s the floor went to %v in half a second, and to %v in all", name, soon, p.floors)
		}
	}
}

// beginTogether has a far voice begin so much sooner than a louder one here that it claims the floor just before it learns of that.
func beginTogether(t *testing.T, roundTrip time.Duration) {
	p := newParty(t, 2, 0)
	p.shard.Handle(p.now, feed.Farthest{Meeting: room, RoundTrip: roundTrip})
	for p.directory[101].Voice.Loudness == 0 {
		p.talk(packetTime, usual)
	}
	p.change(102, func(e *feed.SourceChanged) { e.Voice.Loudness = p.directory[101].Voice.Loudness - 3 })
	speak := func(d time.Duration) {
		for range d / packetTime {
			p.people[0].speak()
			p.run(packetTime)
		}
	}
	speak(roundTrip - packetTime)
	if len(p.floors) > 0 {
		t.Fatalf("with a round trip of %v, both have claimed the floor", roundTrip)
	}
}

func TestOfTwoWhoBeginTogetherOneClaimsTheFloor(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * ms, 140 * ms} {
		beginTogether(t, roundTrip)
	}
}

// Its longest packets and a near access link take the rest of that time.
func TestOfTwoWhoBeginTogetherTheLouderHasTheFloorInHalfASecond(t *testing.T) {
	p := newParty(t, 2, 0)
	p.shard.Handle(p.now, feed.Farthest{Meeting: room, RoundTrip: time.Second})
	if p.talk(420*ms, usual, usual-3); !slices.Equal(p.floors, []protocol.SourceID{2}) {
		t.Errorf("the floor went to %v", p.floors)
	}
}

func TestAnEncoderThatStatesLevelsLeavesPeopleTheFloor(t *testing.T) {
	p := newParty(t, 2, 0)
	p.add(0, func(s *Session) { s.Encoder = true })
	p.talk(2*time.Second, usual)
	p.talk(3*time.Second, quietRoom, quietRoom, loud)
	if p.talk(500*ms, quietRoom, usual, loud); !slices.Equal(p.floors, []protocol.SourceID{1, 2}) {
		t.Errorf("the floor went to %v", p.floors)
	}
}

func TestAVoiceWaitsOutTheFailoverOfItsOwnPicture(t *testing.T) {
	p := newParty(t, 0, 0)
	for range 2 {
		p.add(0, func(s *Session) { s.Participant = "ada" })
	}
	p.people[0].publish(false)
	p.talk(time.Second)
	p.people[0].client.TakeFloor(1, 0)
	p.talk(2*time.Second, quietRoom, usual)
	p.change(1, func(e *feed.SourceChanged) { e.Unreachable = true })
	if p.talk(2900*ms, quietRoom, usual); !slices.Equal(p.floors, []protocol.SourceID{1}) {
		t.Errorf("during a failover the floor went to %v", p.floors)
	}
	if p.talk(600*ms, quietRoom, usual); !slices.Equal(p.floors, []protocol.SourceID{1, 2}) {
		t.Errorf("with the picture lost, the floor went to %v", p.floors)
	}
}
