package witness

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// usualVoices is how many play at a time.
const usualVoices = 4

// Listener checks the sound that one attendee hands up. A nil Listener is that of a meeting with none.
type Listener struct {
	collector *Collector
	attendee  *cast.Attendee
	relay     int // the last that it had media with
	since     mono.Time
	listens   bool
	voices    []heardVoice // those heard last come first
	first     mono.Time    // when it first had media
	speech    slot
	taped     playhead
	full      bool                    // see Shown.Full
	cameras   map[int]protocol.Reason // the notices that stand for them, by sender
}

type heardVoice struct {
	id     protocol.SourceID
	sender int // if it is listed
	listed bool
	notice protocol.Reason
	origin protocol.Origin
	floor  time.Duration
	last   synth.Sound // its Seq is zero before the first
}

// NewListener starts on an attendee.
func NewListener(collector *Collector, attendee *cast.Attendee) *Listener {
	if collector.cast.Meetings[attendee.Meeting].Audio.Voices == 0 {
		return nil
	}
	return &Listener{collector: collector, attendee: attendee, relay: Nowhere, taped: collector.played(attendee).speech(), cameras: map[int]protocol.Reason{}}
}

// voice is valid until the next call.
func (l *Listener) voice(id protocol.SourceID) *heardVoice {
	i := l.find(id)
	if i < 0 {
		i, l.voices = len(l.voices), append(l.voices, heardVoice{id: id})
	}
	return &l.voices[i]
}

func (l *Listener) find(id protocol.SourceID) int {
	for i := range l.voices {
		if l.voices[i].id == id {
			return i
		}
	}
	return -1
}

// hearing is voice for one that plays, which it keeps among the first so that the search stays short.
func (l *Listener) hearing(id protocol.SourceID) *heardVoice {
	v := l.voice(id)
	if i := l.find(id); i >= usualVoices {
		heard := *v
		copy(l.voices[1:], l.voices[:i])
		l.voices[0], v = heard, &l.voices[0]
	}
	return v
}

// ask tells the audit of the links that the attendee wants a voice, or no longer does.
func (l *Listener) ask(at mono.Time, v *heardVoice, change int) {
	if l.listens && v.listed {
		source := media.KeyOf(l.collector.cast.Meetings[l.attendee.Meeting].Name, v.id)
		l.collector.facts.Asks = append(l.collector.facts.Asks, linkaudit.Ask{At: at, Source: source, Relay: l.relay, Change: change})
	}
}

// Told takes a message about sources, and the senders' numbers by their names.
func (l *Listener) Told(at mono.Time, message *protocol.Message, senders map[string]int) {
	if l == nil {
		return
	}
	for i := range l.voices {
		if v := &l.voices[i]; message.Full || slices.Contains(message.Gone, v.id) {
			l.ask(at, v, -1)
			v.listed = false
		}
	}
	for _, source := range message.Sources {
		if source.Kind == protocol.Microphone && !l.voice(source.ID).listed {
			v := l.voice(source.ID)
			v.listed, v.sender = true, senders[source.Participant]
			l.ask(at, v, +1)
		}
	}
	l.revise(at)
}

// Home says that the attendee now has media with a relay, or with Nowhere.
func (l *Listener) Home(at mono.Time, relay int) {
	if l == nil {
		return
	}
	for i := range l.voices {
		l.ask(at, &l.voices[i], -1)
	}
	l.listens = relay != Nowhere
	if !l.listens {
		return
	}
	l.relay, l.since, l.full = relay, at, false
	for i := range l.voices {
		l.ask(at, &l.voices[i], +1)
	}
	if l.first == 0 && l.collector.cast.Meetings[l.attendee.Meeting].Seats > 0 {
		l.first, l.speech.since = at, at
		l.collector.check(audit.Resume3s)
	}
	l.revise(at)
}

// Notice records what the relay said of a source, if that is a voice.
func (l *Listener) Notice(at mono.Time, id protocol.SourceID, reason protocol.Reason) {
	if l != nil && l.find(id) >= 0 {
		l.voice(id).notice = reason
		l.revise(at)
	}
}

// CameraNotice records what the relay said of a sender's picture, which tells why it is not heard either.
func (l *Listener) CameraNotice(at mono.Time, sender int, reason protocol.Reason) {
	if l != nil {
		l.cameras[sender] = reason
		l.revise(at)
	}
}

// TurnedAway is as for a Viewer.
func (l *Listener) TurnedAway(at mono.Time) {
	if l != nil {
		l.full = true
		l.revise(at)
	}
}

func (l *Listener) revise(at mono.Time) {
	if l.first == 0 {
		return
	}
	meeting := &l.collector.cast.Meetings[l.attendee.Meeting]
	state, expected := Shown{From: at, Sender: cast.Nobody, Relay: l.relay, Full: l.full}, make([]byte, meeting.SenderCount)
	for _, v := range l.voices {
		state.Notice = cmp.Or(state.Notice, v.notice)
		if place := v.sender - meeting.FirstSender; v.listed && v.notice == "" && l.cameras[v.sender] == "" && place >= 0 && place < len(expected) {
			expected[place] = 1
		}
	}
	state.Expected = string(expected)
	l.speech.show(state)
}

// Brief tells the check of a new connection what may not come again.
func (l *Listener) Brief(m *LastMile) {
	if l == nil {
		return
	}
	for _, v := range l.voices {
		order := m.source(v.id)
		order.seen[protocol.Low], order.last[protocol.Low] = v.last.Seq != 0, v.origin
	}
}

// Hear checks a packet that the client has handed up.
func (l *Listener) Hear(at mono.Time, id protocol.SourceID, origin protocol.Origin, payload []byte) {
	b, v := l.collector, l.hearing(id)
	b.order.Checked++
	sound, err := synth.ReadSound(payload)
	switch {
	case err != nil || sound.Sender >= len(b.cast.Senders) || b.cast.Senders[sound.Sender].Meeting != l.attendee.Meeting ||
		v.last.Seq != 0 && sound.Sender != v.last.Sender:
		b.violate(audit.OrderedOnce, at, l.attendee.Name, l.relay, "handed up a damaged or foreign packet as the sound of source %d", id)
		return
	case sound.Seq <= v.last.Seq:
		b.violate(audit.OrderedOnce, at, l.attendee.Name, l.relay, "handed up packet %d of the voice of %s after %d", sound.Seq, b.describe(sound.Sender), v.last.Seq)
		return
	}
	b.records.Counts.AllBytes += int64(len(payload))
	if v.last.Seq == 0 {
		v.floor = b.cast.Floor(sound.Sender, l.attendee)
	}
	if sound.Spoken != 0 {
		l.hearSpeech(at, sound, v)
	}
	v.last, v.origin = sound, origin
}

func (l *Listener) hearSpeech(at mono.Time, sound synth.Sound, v *heardVoice) {
	b, records := l.collector, &l.collector.records.Sound
	excess := at.Sub(sound.Captured) - v.floor
	if l.first == 0 || excess >= audit.PlayAge {
		return
	}
	l.taped.play(sound.Sender, sound.Captured)
	l.recordStandstill(l.speech.play(at, sound.Captured, l.recordProbe))
	first, last := l.ticks()
	if tick := b.tickOf(sound.Captured); first <= tick && tick <= last {
		l.countSpeech(tick, Speech{Heard: 1})
	}
	missed := min(sound.Spoken, sound.Seq-v.last.Seq) - 1
	from := sound.Captured.Add(-time.Duration(missed) * synth.SoundInterval)
	if from < l.since || from < b.instant(0) || !b.calm(from, at) {
		return
	}
	b.delays.AddDuration(&records.Delay, excess)
	if sound.Spoken == missed+1 {
		records.Turns++
		if missed > 0 {
			records.Clipped++
		}
	}
}

func (l *Listener) countSpeech(tick int, speech Speech) {
	l.collector.records.Sound.speech(l.attendee.Meeting, tick).add(speech)
	if office := l.attendee.Office; office != nil {
		l.collector.records.Offices[office.Number].Sound.speech(l.attendee.Meeting, tick).add(speech)
	}
}

// ticks returns the first and the last whose speech the attendee is there for.
func (l *Listener) ticks() (first, last int) {
	stays := cmp.Or(l.attendee.Leaves, l.collector.cast.Scenario.Duration)
	return l.collector.tickOf(l.first) + 1, int((stays-speechTail)/speechTick) - 1
}

// EventStarted starts the wait for sound after a fault.
func (l *Listener) EventStarted(event audit.Event) {
	l.await(event, probe{Interruption: Interruption{At: event.Start}, measured: true})
}

// EventEnded does the same.
func (l *Listener) EventEnded(event audit.Event) {
	l.await(event, probe{Interruption: Interruption{At: event.End}})
}

func (l *Listener) await(event audit.Event, p probe) {
	if l != nil && l.first != 0 && interrupts(event.Stated(l.collector.cast.Scenario)) {
		p.lastFrame = p.At
		if p.At.Sub(l.speech.since) <= freeze {
			p.lastFrame = l.speech.since
		}
		l.speech.await(p)
	}
}

func (l *Listener) recordProbe(p *probe) {
	l.collector.check(audit.Resume3s)
	if took := p.resumed.Sub(p.At); p.measured && p.resumed != 0 && took <= deadline {
		l.collector.records.Sound.Resume.AddDuration(took)
	}
	l.collector.records.Groups[l.attendee.Group].noteResume(Sound, p)
}

func (l *Listener) recordStandstill(still *Standstill) {
	if still != nil {
		still.Attendee, still.Of = l.attendee.Number, Sound
		l.collector.records.Standstills = append(l.collector.records.Standstills, *still)
	}
}

// Close ends the attendee's records.
func (l *Listener) Close(at mono.Time) {
	l.Home(at, Nowhere)
	if l == nil || l.first == 0 {
		return
	}
	l.recordStandstill(l.speech.close(at, l.recordProbe))
	first, last := l.ticks()
	for tick := first; tick <= min(last, l.collector.tickOf(at)); tick++ {
		l.countSpeech(tick, Speech{Listeners: 1})
	}
	l.first = 0
}
