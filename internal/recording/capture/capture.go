// Package capture takes a meeting down as its audience gets it: the stage, the faces beside it, every voice, and who has the floor.
// It is a state machine on a tap of the cascade. The backstage is another meeting there, and a muted source sends nothing,
// so it gets neither. Give it the events that feed.ForAudience leaves.
//
//   - A sample's date is when it reached its home, so all recorders give it about the same.
//   - What this relay may have held up is dated by what came before or after, or else left to the other recorders.
//   - When the stage's source has gone and no other picture follows, the stage is blank.
//   - While the speaker has no camera, the stage has their name.
//   - A camera's picture that is older than the stage's last is taken only to decode a newer one.
package capture

import (
	"cmp"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Tick is how often Advance must be called.
	Tick = 100 * time.Millisecond
	// After a gap of stall between two calls, what arrives in as long again may be old.
	stall = 500 * time.Millisecond
	// findWithin is how long the cascade takes to list a meeting's sources.
	findWithin = 700 * time.Millisecond
)

// Capture is one relay's recorder of one meeting.
type Capture struct {
	// Start is when the recording began. It takes no picture that was gone by then.
	Start mono.Time
	// Author tells its notes of scenes from every other recorder's. With zero it makes none.
	Author uint32

	meeting string
	request func(...feed.Request)
	emit    func(at mono.Time, sample recording.Sample)

	sources       ordered.Map[protocol.SourceID, *source]
	activeSpeaker feed.ActiveSpeakerChanged
	chapters      chapters
	speaker       turn
	clients       int
	stage         lane
	faces         []*lane
	scene         scene
	voices        []*source // that are listed, or lately were

	began, calledBefore, calledAt, stalledUntil mono.Time
}

type source struct {
	feed.SourceChanged
	layers    [protocol.LayerCount]stream
	programme feed.Programme
	delay     time.Duration // from its home
	airedAt   mono.Time     // when a scene put it on air, or zero
	intake
}

type stream struct {
	clock  clock
	recent []*media.Frame // the cache of a layer, or the sound that has no date yet
	fedAt  mono.Time      // when those came
	last   media.Seq      // that has been emitted
	first  media.Seq      // of the sound that came in order
	lastAt mono.Time
	length time.Duration // of its last sound, if the next must not overlap that
	skew   time.Duration // of a layer's last date, from its own clock to its voice's

	firstFedAt mono.Time
	caughtUp   bool // a voice's first sound may be a replay, which only the newest of it dates
}

// date keeps a voice in order when its clock steps back. After what passed for a stall that may be by seconds, as a
// line's delay ends. The voice then catches up in its pauses, and otherwise only by a fiftieth.
func (st *stream) date(timestamp uint32, s recording.Sample) mono.Time {
	const quiet media.Level = 50
	at := st.clock.dateOf(timestamp)
	st.lastAt, st.length = max(at, st.lastAt, min(st.lastAt.Add(st.length-st.length/50), at.Add(mostDelay))), 0
	if st.clock.stoodAt != 0 && s.Level < quiet {
		st.length = time.Duration(opus.PacketDuration2(s.Data)) * time.Second / rewrite.AudioClockRate
	}
	return st.lastAt
}

// New starts to watch a meeting. emit owns its sample, whose At is not set. A stream's dates never fall.
func New(now mono.Time, meeting string, request func(...feed.Request), emit func(mono.Time, recording.Sample)) *Capture {
	request(feed.Watch{Meeting: meeting, Records: true, SpeakerLayers: media.Only(protocol.High)})
	return &Capture{meeting: meeting, request: request, emit: emit, began: now, calledAt: now}
}

// Close ends the watch.
func (c *Capture) Close() {
	for _, src := range c.sources.All() {
		c.flushSound(c.calledAt, src)
		src.endIntake(c.calledAt)
	}
	for s := range c.lanes {
		c.open(c.calledAt, s, 0)
	}
	c.request(feed.Watch{Meeting: c.meeting})
}

// OnAir reports whether any source is live.
func (c *Capture) OnAir() bool { return c.sources.Len() > 0 }

// Attended reports whether anybody is in the meeting.
func (c *Capture) Attended() bool { return c.OnAir() || c.clients > 0 }

// Rolling reports whether it has had a picture, or there is none to wait for.
func (c *Capture) Rolling() bool {
	return c.stage.shown.Source != 0 || c.stage.target == nil && c.calledAt.Sub(c.began) >= findWithin
}

// Advance takes the tap's events since the last call. It skips those of other meetings. delays are from the sources' homes.
func (c *Capture) Advance(now mono.Time, events []feed.Event, delays map[protocol.SourceID]time.Duration) {
	if now.Sub(c.calledAt) > stall {
		c.stalledUntil = now.Add(stall)
	}
	if now.Sub(c.calledAt) > mostDelay { // the stage may have changed unseen
		c.stage.shown = recording.Sample{}
	}
	c.calledBefore, c.calledAt = c.calledAt, now
	for _, event := range events {
		c.handle(now, event, delays)
	}
	for _, src := range c.sources.All() {
		c.emitSure(now, src, now.Add(-src.delay))
	}
	c.forget(now)
	c.direct(now)
	for s := range c.lanes {
		c.open(now, s, feed.KeyframeInterval)
	}
	c.clear(now)
}

func (c *Capture) handle(now mono.Time, event feed.Event, delays map[protocol.SourceID]time.Duration) {
	switch e := event.(type) {
	case *feed.Frames:
		src := c.sources.Get(e.Source.ID)
		if src == nil || src.Incarnation != e.Incarnation || e.Source != media.KeyOf(c.meeting, src.ID) {
			return
		}
		src.delay = cmp.Or(delays[src.ID], src.delay)
		if src.Kind == media.Microphone {
			c.hear(now, src, e.Recent[0])
		} else {
			c.see(now, src, e.Layer, e.Recent)
		}
	case feed.SourceChanged:
		if e.Meeting == c.meeting {
			c.list(e)
		}
	case feed.SourceGone:
		if src := c.sources.Get(e.ID); src != nil && e.Meeting == c.meeting {
			c.flushSound(now, src)
			src.endIntake(c.calledBefore)
			c.sources.Delete(e.ID)
			if s := &c.stage; e.ID == s.shown.Source || s.source != nil && e.ID == s.source.ID {
				s.goneAt = now.Add(-Tick)
			}
			c.request(feed.Want{Meeting: c.meeting, Source: e.ID})
		}
	case feed.Forbidden:
		if src := c.sources.Get(e.Source.ID); src != nil && e.Source == media.KeyOf(c.meeting, src.ID) {
			src.forbid(c.calledBefore)
		}
	case feed.ActiveSpeakerChanged:
		if e.Meeting == c.meeting {
			c.activeSpeaker = e
		}
	case feed.SceneChanged:
		if e.Meeting == c.meeting {
			c.changeScene(now, e)
		}
	case feed.CountChanged:
		if e.Meeting == c.meeting {
			c.clients = e.Count
		}
	}
}

func (c *Capture) list(e feed.SourceChanged) {
	old, src := c.sources.Get(e.ID), &source{SourceChanged: e}
	if old != nil && old.Incarnation == e.Incarnation {
		c.proveStall(old, int32(e.Voice.Stalled-old.Voice.Stalled))
		old.SourceChanged = e
		return
	} else if old != nil {
		c.flushSound(c.calledAt, old)
		old.endIntake(c.calledAt)
		src.layers[protocol.Low].lastAt = old.layers[protocol.Low].lastAt
	}
	for i := range src.layers {
		src.layers[i].clock.rate = rewrite.VideoClockRate
	}
	if shown := &c.stage.shown; shown.Blank() && shown.Source == e.ID && shown.Incarnation == e.Incarnation {
		src.layers[shown.Layer].last = shown.Seq // only a new keyframe ends the blank
	}
	c.sources.Set(e.ID, src)
	c.noteAired(src)
	if e.Kind == media.Microphone {
		src.layers[protocol.Low].clock.rate = rewrite.AudioClockRate
		c.beginIntake(src)
		c.request(feed.Want{Meeting: c.meeting, Source: e.ID, Layers: media.Only(protocol.Low)})
	}
}

// proveStall takes the ticks by which a voice's Stalled has grown. Its camera may have stalled with it.
func (c *Capture) proveStall(voice *source, ticks int32) {
	if ticks <= 0 {
		return
	}
	for _, src := range c.sources.All() {
		for i := range src.layers {
			if src == voice || src.ID == voice.Voice.Camera {
				src.layers[i].clock.prove(c.calledAt.Add(-voice.delay), time.Duration(ticks)*time.Second/rewrite.AudioClockRate)
			}
		}
	}
}

func (c *Capture) hear(now mono.Time, src *source, frame *media.Frame) {
	packet, st := frame.Packets[0], &src.layers[protocol.Low]
	sound, ok := media.ParseSound(packet.Payload)
	if ok && st.clock.at != 0 && packet.Seq < st.first { // its opening, which the rest has overtaken
		c.emit(st.clock.dateOf(packet.Timestamp), soundOf(src, packet))
		src.take(packet.Seq)
	}
	if !ok || packet.Seq <= st.last {
		return
	}
	st.first = cmp.Or(st.first, packet.Seq)
	src.take(packet.Seq)
	src.programme.Note(now, sound.Opus)
	arrived := frame.Ready.Add(-src.delay)
	c.emitSure(now, src, arrived)
	st.last, st.recent = packet.Seq, append(st.recent, frame)
	st.clock.follow(packet.Timestamp, arrived, sound.Opens, frame.Ready < c.stalledUntil)
	c.emitSure(now, src, arrived)
}

// emitSure dates the sound that need wait no longer, as of a time at its home.
func (c *Capture) emitSure(now mono.Time, src *source, asOf mono.Time) {
	st := &src.layers[protocol.Low]
	st.clock.review(asOf)
	st.caughtUp = st.caughtUp || st.clock.at != 0 && asOf.Sub(st.clock.setAt) >= Tick
	if st.caughtUp {
		c.emitSound(now, src, st.clock.sure(st.recent))
	}
}

func (c *Capture) flushSound(now mono.Time, src *source) {
	c.emitSound(now, src, len(src.layers[protocol.Low].recent))
}

// emitSound dates the first of the packets that have waited for that.
func (c *Capture) emitSound(now mono.Time, src *source, count int) {
	st := &src.layers[protocol.Low]
	if src.Kind != media.Microphone || st.clock.at == 0 || count == 0 {
		return
	}
	if !c.standsBy(now, src) {
		for _, frame := range st.recent[:count] {
			sample := soundOf(src, frame.Packets[0])
			c.emit(st.date(frame.Packets[0].Timestamp, sample), sample)
			src.play(st.lastAt)
		}
	}
	st.recent = slices.Delete(st.recent, 0, count)
}

func soundOf(src *source, packet *media.Packet) recording.Sample {
	sound, _ := media.ParseSound(packet.Payload) // it has been heard
	track := recording.Voice
	if src.Voice.Language != "" {
		track = recording.Interpretation
	}
	return recording.Sample{
		Stream: recording.Stream{Track: track, Codec: media.Opus, Source: src.ID, Incarnation: src.Incarnation, Language: src.Voice.Language},
		Seq:    packet.Seq, Previous: packet.Seq - 1, Level: sound.Level, Data: append([]byte(nil), sound.Opus...),
	}
}

// standsBy reports whether a voice is a backup encoder's, whose programme is being heard from another.
func (c *Capture) standsBy(now mono.Time, src *source) bool {
	for _, other := range c.sources.All() {
		if !other.Unreachable && src.programme.Yields(now, &src.Source, &other.programme, &other.Source, c.activeSpeaker.Source) {
			return true
		}
	}
	return false
}
