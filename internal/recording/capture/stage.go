package capture

import (
	"cmp"
	"slices"
	"time"

	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	// patience is how long it waits for a better layer, or for a replay to catch up. The cache has what came meanwhile.
	patience = 300 * time.Millisecond
	// A player that seeks decodes from the last keyframe. So one is asked for after keyEvery, if keyAfter pictures have followed it.
	keyEvery = 10 * time.Second
	keyAfter = 100
	// leastStep parts the pictures that lead from a cached keyframe up to the present.
	leastStep = time.Millisecond
	// mostSkew is how far a voice may move its camera's dates. Any more comes of a tie that is out of date.
	mostSkew = time.Second
)

// stage is the picture that is being taken down.
type stage struct {
	// target is what the audience is to see. source is what it sees until that has a keyframe.
	target, source *source
	layer          protocol.Layer
	wanted         media.LayerSet
	readyAt        mono.Time // since when it could have switched, or zero
	askedAt        mono.Time
	lastAt, keyAt  mono.Time
	sinceKey       int
}

// onStage is the newest screen, or else the floor, or else the last camera or the oldest, as on the meeting page.
func (c *Capture) onStage() *source {
	var screen, camera *source
	for _, src := range c.sources.All() {
		if src.Kind == media.Screen && (screen == nil || src.Since > screen.Since) {
			screen = src
		}
		if src.Kind == media.Camera && (camera == nil || cmp.Or(cmp.Compare(src.Since, camera.Since), cmp.Compare(src.ID, camera.ID)) < 0) {
			camera = src
		}
	}
	if floor := c.sources.Get(cmp.Or(c.floor.Source, c.chapter)); floor != nil && floor.Kind != media.Microphone {
		camera = floor
	} else if last := c.stage.target; last != nil && c.sources.Get(last.ID) == last {
		camera = last
	}
	return cmp.Or(screen, camera)
}

// direct moves the stage to the best layer of what should be on it.
func (c *Capture) direct(now mono.Time) {
	c.markChapter(now)
	s, target := &c.stage, c.onStage()
	if target != s.target {
		if s.target != nil {
			c.request(feed.Want{Meeting: c.meeting, Source: s.target.ID})
		}
		s.target, s.wanted, s.readyAt, s.askedAt = target, 0, 0, 0
	}
	if target == nil {
		return
	}
	for layer := range protocol.Layer(protocol.LayerCount) {
		if st := &target.layers[layer]; target.Kind == media.Camera && !s.wanted.Has(layer) && now.Sub(st.fedAt) > patience {
			st.recent = nil // left over from when it was wanted
		}
	}
	live := feed.LiveLayers(target.Rates) | media.Only(protocol.Low)
	best := media.Highest(live&^target.Withheld | media.Only(protocol.Low))
	if wanted := media.Only(media.Highest(live)) | media.Only(best); wanted != s.wanted {
		s.wanted = wanted
		c.request(feed.Want{Meeting: c.meeting, Source: target.ID, Layers: wanted})
	}
	c.switchLayer(now, best)
	overdue := s.source == target && s.layer == best && now.Sub(s.keyAt) >= keyEvery && s.sinceKey >= keyAfter
	if (overdue || !s.playable(best)) && (s.askedAt == 0 || now.Sub(s.askedAt) >= patience) {
		s.askedAt = now
		c.request(feed.WantKeyframe{Source: media.KeyOf(c.meeting, target.ID), Incarnation: target.Incarnation, Layer: best, After: target.layers[best].newest()})
	}
}

func (c *Capture) switchLayer(now mono.Time, best protocol.Layer) {
	s := &c.stage
	var usable media.LayerSet
	for layer := range best + 1 {
		if s.playable(layer) && !s.target.lags(layer) {
			usable |= media.Only(layer)
		}
	}
	layer := media.Highest(usable)
	if usable == 0 || s.source == s.target && layer == s.layer {
		s.readyAt = 0
		return
	}
	if s.readyAt == 0 {
		s.readyAt = now
	}
	if warm := s.lastAt != 0 && now.Sub(s.lastAt) < patience; warm && layer == best || now.Sub(s.readyAt) >= patience {
		s.source, s.readyAt = s.target, 0
		c.enter(now, layer)
	}
}

// enter starts on a layer. The base layer fills any gap before its keyframe.
func (c *Capture) enter(now mono.Time, layer protocol.Layer) {
	s := &c.stage
	if s.source.ID == c.floor.Source { // its cache may go back to when another had the stage
		s.lastAt = max(s.lastAt, min(now, c.floor.Since).Add(-leastStep))
	}
	frames, base := s.source.layers[layer].entry(s.lastAt), s.source.layers[protocol.Low].entry(s.lastAt)
	if end := slices.IndexFunc(base, func(f *media.Frame) bool { return f.Ready >= frames[0].Ready }); end >= 0 {
		base = base[:end]
	}
	if len(base) > 0 && frames[0].Ready.Sub(s.lastAt) > Tick && frames[0].Ready.Sub(c.began) > Tick {
		s.layer = protocol.Low
		c.take(now, base)
	}
	s.layer = layer
	c.take(now, frames)
}

// playable reports whether a layer of the target is being shown, or could be.
func (s *stage) playable(layer protocol.Layer) bool {
	st := &s.target.layers[layer]
	return s.source == s.target && s.layer == layer && st.last == st.newest() || st.entry(0) != nil
}

// lags reports whether a camera's layer has stopped while a lower one goes on.
func (src *source) lags(layer protocol.Layer) bool {
	return src.Kind == media.Camera && slices.ContainsFunc(src.layers[:layer], func(lower stream) bool {
		return lower.readyAt().Sub(src.layers[layer].readyAt()) > patience
	})
}

func (st *stream) newest() media.Seq {
	if len(st.recent) == 0 {
		return 0
	}
	return st.recent[len(st.recent)-1].LastSeq()
}

func (st *stream) readyAt() mono.Time {
	if len(st.recent) == 0 {
		return 0
	}
	return st.recent[len(st.recent)-1].Ready
}

// entry is the cache from its last new keyframe up to a time, or else from its first. It is nil if there is none.
func (st *stream) entry(by mono.Time) (frames []*media.Frame) {
	for i, frame := range st.recent {
		if frame.Key() && frame.FirstSeq() > st.last && (frames == nil || frame.Ready <= by) {
			frames = st.recent[i:]
		}
	}
	return frames
}

// show takes the new frames of the stream that is on stage.
func (c *Capture) show(now mono.Time) {
	st := &c.stage.source.layers[c.stage.layer]
	next := slices.IndexFunc(st.recent, func(f *media.Frame) bool { return f.Previous == st.last || f.Key() && f.FirstSeq() > st.last })
	if next >= 0 {
		c.take(now, st.recent[next:])
	}
}

func (c *Capture) take(now mono.Time, frames []*media.Frame) {
	s, src := &c.stage, c.stage.source
	st, track := &src.layers[s.layer], recording.Camera
	if src.Kind == media.Screen {
		track = recording.Screen
	}
	newest := st.recent[len(st.recent)-1]
	st.clock.follow(newest.Packets[0].Timestamp, newest.Ready, true, now < c.stalledUntil)
	for _, frame := range frames {
		first := frame.Packets[0]
		s.lastAt, s.sinceKey, st.last = max(c.dateOf(first.Timestamp), s.lastAt.Add(leastStep)), s.sinceKey+1, frame.LastSeq()
		if frame.Key() {
			s.keyAt, s.sinceKey = now, 0
		}
		c.emit(s.lastAt, recording.Sample{
			Stream: recording.Stream{Track: track, Codec: first.Codec, Layer: s.layer, Source: src.ID, Incarnation: src.Incarnation},
			Seq:    frame.LastSeq(), Previous: frame.Previous, Key: frame.Key(), Turns: src.Turns, Data: unpack(frame),
		})
	}
}

// dateOf gives a picture of the stage the date of the sound that was captured with it, if there was any.
func (c *Capture) dateOf(timestamp uint32) mono.Time {
	s := &c.stage
	picture := &s.source.layers[s.layer].clock
	own := picture.dateOf(timestamp)
	for _, src := range c.sources.All() {
		voice, sound := &src.Voice, &src.layers[protocol.Low].clock
		if voice.Camera != s.source.ID || sound.at == 0 {
			continue
		}
		tied := sound.dateOf(voice.Timestamp + rewrite.Rescale(timestamp-voice.CameraTimestamps[s.layer], rewrite.VideoClockRate, rewrite.AudioClockRate))
		if voice.Timed.Has(s.layer) && tied.Sub(own).Abs() <= mostSkew {
			return tied
		}
		return own.Add(picture.offset() - sound.offset()) // what arrives together is taken to belong together
	}
	return own
}

// unpack takes a frame out of its RTP payloads, which its home has checked.
func unpack(frame *media.Frame) []byte {
	var h264 codecs.H264Packet
	data := make([]byte, 0, frame.Bytes)
	for _, packet := range frame.Packets {
		payload, _ := codec.Detach(packet)
		if packet.Codec == media.H264 {
			units, _ := h264.Unmarshal(append([]byte{payload[0] & 0x7f}, payload[1:]...)) // less the mark of its notes
			data = append(data, units...)
		} else if descriptor, ok := codec.ParseVP8(payload); ok {
			data = append(data, payload[descriptor.Len:]...)
		}
	}
	return data
}
