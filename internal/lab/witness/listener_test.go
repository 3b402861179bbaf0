package witness

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/protocol"
)

func listen(t *testing.T, events ...scenario.Event) (*rig, *Listener) {
	r := newRig(t, func(s *scenario.Scenario) {
		s.Meetings[0].Audio, s.Events = scenario.Audio{Rate: 32 * units.Kbps, Voices: 3}, events
	})
	l := NewListener(r.collector, &r.cast.Attendees[0])
	r.cast.Meetings[0].Opening = 0
	l.Told(at(0), &protocol.Message{Sources: []protocol.Source{{ID: idOf(0), Kind: protocol.Microphone, Participant: "first"}}}, map[string]int{"first": 0})
	l.Home(at(0), west1)
	return r, l
}

// speech is a packet of a turn that began a second into the run.
func speech(spoken uint32) synth.Sound {
	return synth.Sound{Seq: 100 + spoken, Spoken: spoken, Captured: at(time.Second + time.Duration(spoken-1)*synth.SoundInterval)}
}

func hear(l *Listener, spoken ...uint32) {
	for _, number := range spoken {
		sound := speech(number)
		l.Hear(sound.Captured.Add(trunkDelay+5*ms), idOf(0), protocol.Origin(sound.Seq), sound.Payload(80))
	}
}

func TestSoundThatIsRepeatedOrDamagedIsCaught(t *testing.T) {
	r, l := listen(t)
	hear(l, 1, 2, 3)
	r.expect(audit.OrderedOnce)
	hear(l, 3)
	r.expect(audit.OrderedOnce, "packet 103 of the voice")

	r, l = listen(t)
	payload := speech(1).Payload(80)
	payload[10]++
	l.Hear(at(2*time.Second), idOf(0), 1, payload)
	r.expect(audit.OrderedOnce, "damaged")
}

func TestSoundFigures(t *testing.T) {
	r, l := listen(t)
	camera := NewCamera(r.collector, &r.cast.Senders[0])
	for number := range uint32(20) {
		camera.Spoke(speech(number + 1).Captured)
	}
	hear(l, 2, 3, 5, 6, 7, 8, 9, 10)
	late := speech(11) // and the rest of the turn never comes
	l.Hear(late.Captured.Add(trunkDelay+audit.PlayAge), idOf(0), protocol.Origin(late.Seq), late.Payload(80))
	l.Close(at(20 * time.Second))
	sound := r.finish(20 * time.Second).Sound
	r.near("the delay excess", sound.DelayExcess.P50, 5)
	if r.near("the lost share", sound.LostShare, 0.6); sound.Turns != 1 || sound.TurnsClipped != 1 {
		t.Errorf("%d of %d turns were clipped", sound.TurnsClipped, sound.Turns)
	}
}

func TestSpeechCountsThoughItsSenderLearnsOfTheStartLate(t *testing.T) {
	r, l := listen(t)
	camera, started := NewCamera(r.collector, &r.cast.Senders[0]), r.collector.timeline
	r.collector.SetTimeline(audit.Timeline{})
	camera.Spoke(speech(1).Captured)
	r.collector.SetTimeline(started)
	camera.Spoke(speech(2).Captured)
	hear(l, 1, 2)
	l.Close(at(20 * time.Second))
	if lost := *r.finish(20 * time.Second).Sound.LostShare; lost != 0 {
		t.Errorf("the lost share is %v", lost)
	}
}

func TestSoundMustComeBackWhereThereIsAPath(t *testing.T) {
	crash := scenario.Event{At: time.Second, Kind: scenario.Crash, Victim: "west-2"}
	split := scenario.Event{At: time.Second, Kind: scenario.Partition, Sides: [][]string{{"east-1", "east-2"}, {"west-1", "west-2"}}}
	for _, c := range []struct {
		event  scenario.Event
		heard  []uint32
		notice protocol.Reason
		words  []string
	}{
		{crash, []uint32{1, 140}, "", nil},
		{crash, []uint32{1, 160}, "", []string{"heard no speaker for 3.2"}},
		{crash, []uint32{1}, protocol.SourceUnreachable, []string{"heard no speaker for 4s"}},
		{crash, []uint32{1, 5}, "", []string{"heard no speaker for 3.885s"}},
		{split, []uint32{1}, protocol.SourceUnreachable, nil},
		{split, []uint32{1}, "", []string{"heard no speaker"}},
	} {
		r, l := listen(t, c.event)
		l.EventStarted(r.strike(0))
		l.Notice(at(2*time.Second), idOf(0), c.notice)
		hear(l, c.heard...)
		l.Close(at(5 * time.Second))
		r.finish(5 * time.Second)
		r.expect(audit.Resume3s, c.words...)
	}
}

func TestSoundThatStoodCountsInTheStagesResume(t *testing.T) {
	for _, c := range []struct {
		heard []uint32
		want  float64 // zero for no sample
	}{{[]uint32{1, 2, 3, 4}, 0}, {[]uint32{1, 41}, 800}, {[]uint32{1, 161}, 3200}} {
		r, l := listen(t, scenario.Event{At: time.Second, Kind: scenario.Crash, Victim: "west-2"})
		l.EventStarted(r.strike(0))
		hear(l, c.heard...)
		f := r.finish(5 * time.Second)
		if c.want != 0 {
			r.near("the resume", f.ResumeStage.Max, c.want+audit.Millis(trunkDelay+5*ms))
		} else if f.ResumeStage.Count != 0 {
			t.Errorf("sound that went on has %d resumes", f.ResumeStage.Count)
		}
	}
}
