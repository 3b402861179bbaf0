package capture

import (
	"cmp"
	"slices"
	"time"

	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	// leastStep parts the pictures that lead from a cached keyframe up to the present.
	leastStep = time.Millisecond
	// mostSkew is how far a voice may move its camera's dates. Any more comes of a tie that is out of date.
	mostSkew = time.Second
)

// see takes a layer's cache, which has new frames at its end.
func (c *Capture) see(now mono.Time, src *source, layer protocol.Layer, recent []*media.Frame) {
	s, st := c.laneOf(src, layer), &src.layers[layer]
	for _, frame := range recent {
		if frame.LastSeq() <= st.newest() {
			continue
		}
		timestamp, arrived, stalled := frame.Packets[0].Timestamp, frame.Ready.Add(-src.delay), frame.Ready < c.stalledUntil
		if frame.Key() && !stalled && st.clock.stands(timestamp, arrived) {
			st.clock.set(timestamp, arrived)
		}
		st.clock.followPicture(timestamp, arrived, stalled)
	}
	st.recent, st.fedAt, st.firstFedAt = recent, now, cmp.Or(st.firstFedAt, now)
	if c.scene.handover.yields(s, st) {
		c.leave(now, s)
		return
	}
	if s == nil {
		c.skipToStart(src, layer)
		return
	}
	fresh := st.fromKeyframe(recent)
	if next := slices.IndexFunc(recent, func(f *media.Frame) bool { return f.Previous == st.last }); next >= 0 {
		fresh = recent[next:]
	}
	if fresh == nil {
		return
	}
	st.last = st.newest()
	switch {
	case s.opening != nil:
		s.opening = append(s.opening, fresh...)
	case len(s.doubted) > 0 || src.Kind == media.Camera && st.clock.sure(fresh) < len(fresh):
		s.doubted = append(s.doubted, fresh...)
	default:
		c.take(now, s, layer, fresh)
	}
}

// fromKeyframe is some frames from the first keyframe that has not been taken. It is nil if there is none.
func (st *stream) fromKeyframe(frames []*media.Frame) []*media.Frame {
	if i := slices.IndexFunc(frames, func(f *media.Frame) bool { return f.Key() && f.FirstSeq() > st.last }); i >= 0 {
		return frames[i:]
	}
	return nil
}

// forget lets go of the cameras' frames that are left over from when they were wanted.
func (c *Capture) forget(now mono.Time) {
	for _, src := range c.sources.All() {
		for layer := range protocol.Layer(protocol.LayerCount) {
			wanted := c.wantedOf(src.ID).Has(layer)
			if st := &src.layers[layer]; src.Kind == media.Camera && !wanted && now.Sub(st.fedAt) > patience {
				st.recent = nil
			}
		}
	}
}

// enter starts on a layer of the target, whose cache may go back to when another had the stage.
func (c *Capture) enter(now mono.Time, s *lane, layer protocol.Layer) {
	c.open(now, s, 0)
	if other := c.laneOf(s.target, layer); other != nil {
		c.leave(now, other)
	}
	st := &s.target.layers[layer]
	s.source, s.layer, s.enteredAt, s.lastAt = s.target, layer, now, max(s.lastAt, s.claimedAt.Add(-leastStep), s.target.airedAt)
	if s.source.Kind == media.Screen { // its picture may have rested behind another
		s.lastAt = max(s.lastAt, s.goneAt)
	}
	s.opening, st.last = slices.Clone(st.fromKeyframe(st.recent)), st.newest()
}

// open takes a layer's first pictures, once they lead up to the present. A replay passes for the present until quicker
// frames come, so it waits for the clock to settle.
func (c *Capture) open(now mono.Time, s *lane, wait time.Duration) {
	if len(s.doubted) > 0 {
		clock, count := &s.source.layers[s.layer].clock, len(s.doubted)
		clock.review(now.Add(-s.source.delay))
		if wait > 0 {
			count = clock.sure(s.doubted)
		}
		c.take(now, s, s.layer, s.doubted[:count])
		s.doubted = slices.Delete(s.doubted, 0, count)
	}
	if s.opening == nil {
		return
	}
	clock := &s.source.layers[s.layer].clock
	if s.source.Kind == media.Camera && !clock.settled() && now.Sub(s.enteredAt) < wait {
		return
	}
	frames := c.current(s, s.layer, s.opening)
	if frames == nil {
		return
	}
	frames = c.sinceStart(s.source, s.layer, frames)
	if frames == nil {
		s.source, s.opening = nil, nil
		return
	}
	s.opening = nil
	c.take(now, s, s.layer, frames)
}

// fill takes what another layer has of the gap before a lane's keyframe. Each layer has a gate of its own, and the audience plays the first to come.
func (c *Capture) fill(now mono.Time, s *lane, until mono.Time) {
	if until.Sub(s.lastAt) <= Tick || until.Sub(c.began) <= Tick {
		return
	}
	var best protocol.Layer
	var filling []*media.Frame
	from := until
	for layer := range protocol.Layer(protocol.LayerCount) {
		if c.laneOf(s.source, layer) != nil || s.outdates(s.source, layer) {
			continue
		}
		st := &s.source.layers[layer]
		frames := c.current(s, layer, slices.DeleteFunc(slices.Clone(st.fromKeyframe(st.recent)), func(f *media.Frame) bool { return c.dateOf(s, layer, f) >= until }))
		if frames == nil {
			continue
		}
		if at := max(c.dateOf(s, layer, frames[0]), s.lastAt); at <= from {
			best, filling, from = layer, frames, at
		}
	}
	c.take(now, s, best, filling)
}

// current is those of some frames that are due after the last picture, and those that they need. The first must be a keyframe.
// The last picture of a source that may rest is due however old it is.
func (c *Capture) current(s *lane, layer protocol.Layer, frames []*media.Frame) (needed []*media.Frame) {
	for i, frame := range frames {
		if frame.Key() {
			needed = frames[i:]
		}
		if c.dateOf(s, layer, frame) > s.lastAt {
			return needed
		}
	}
	if s.source.Kind == media.Screen || s.source.MayRest() && s.source.layers[layer].clock.at != 0 {
		return needed
	}
	return nil
}

func (c *Capture) take(now mono.Time, s *lane, layer protocol.Layer, frames []*media.Frame) {
	src := s.source
	st, track := &src.layers[layer], recording.Camera
	if src.Kind == media.Screen {
		track = recording.Screen
	} else if s.face {
		track = recording.Face
	}
	for _, frame := range frames {
		stream := recording.Stream{Track: track, Codec: frame.Packets[0].Codec, Layer: layer, Source: src.ID, Incarnation: src.Incarnation}
		if layer == s.layer && frame.Key() && (stream != s.shown.Stream || frame.Previous != s.shown.Seq) {
			c.fill(now, s, c.dateOf(s, layer, frame))
		}
		s.lastAt, s.sinceKey, st.last = max(c.dateOf(s, layer, frame), s.lastAt.Add(leastStep)), s.sinceKey+1, max(st.last, frame.LastSeq())
		if frame.Key() {
			s.keyAt, s.sinceKey = now, 0
		}
		s.shown = recording.Sample{Stream: stream, Seq: frame.LastSeq(), Previous: frame.Previous, Key: frame.Key(), Turns: src.Turns, Data: unpack(frame)}
		_, notes := codec.Detach(frame.Packets[len(frame.Packets)-1])
		copy(s.shown.Colour[:], notes.Colour)
		c.emit(s.lastAt, s.shown)
	}
}

// dateOf gives a lane's picture the date of the sound that was captured with it, if there was any.
// It is zero for a camera of which nothing has come but in a stall.
func (c *Capture) dateOf(s *lane, layer protocol.Layer, frame *media.Frame) mono.Time {
	timestamp := frame.Packets[0].Timestamp
	picture, skew := &s.source.layers[layer].clock, &s.source.layers[layer].skew
	if picture.at == 0 && s.source.Kind == media.Screen { // it may rest, so no better date will come
		return frame.Ready
	} else if picture.at == 0 {
		return 0
	}
	own := picture.dateOf(timestamp)
	for _, src := range c.sources.All() {
		voice, sound := &src.Voice, &src.layers[protocol.Low].clock
		if voice.Camera != s.source.ID || sound.lapsed(own) {
			continue
		}
		tied := sound.dateOf(voice.Timestamp + rewrite.Rescale(timestamp-voice.CameraTimestamps[layer], rewrite.VideoClockRate, rewrite.AudioClockRate))
		switch {
		case !sound.steady() || !picture.steady() || picture.fedAt.Sub(sound.fedAt) > leastLeap: // the tie and the clocks may be of different sides of a stall
		case voice.Timed.Has(layer) && tied.Sub(own).Abs() <= mostSkew:
			*skew = tied.Sub(own)
		default: // what arrives together is taken to belong together
			*skew = picture.offset() - sound.offset()
		}
		return own.Add(*skew)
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
