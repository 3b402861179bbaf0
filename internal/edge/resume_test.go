package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/media"
	"trunkline/internal/mono"
	"trunkline/protocol"
)

func TestAKeyframeThatComesLateMayHaveBeenHad(t *testing.T) {
	const start = mono.Time(time.Hour)
	frame := func(captured, ready time.Duration) *media.Frame {
		packet := &media.Packet{}
		packet.Timestamp = uint32(captured*videoClockRate/time.Second) - videoClockRate/20 // it wraps
		return &media.Frame{Packets: []*media.Packet{packet}, Ready: start.Add(ready)}
	}
	moved := &Client{movedAt: start.Add(300 * ms)}
	for name, c := range map[string]struct {
		key *media.Frame
		had bool
	}{
		"on time before the move":          {frame(100*ms, 120*ms), true},
		"late, and due before the move":    {frame(100*ms, 400*ms), true},
		"on time after the move":           {frame(380*ms, 400*ms), false},
		"late, and due after the move":     {frame(380*ms, 700*ms), false},
		"long after, with timestamps lost": {frame(0, 2*time.Second), false},
	} {
		var src source
		for _, f := range []*media.Frame{frame(0, 20*ms), c.key} {
			src.streams[protocol.Low].punctuality.note(arrivalOf(f))
		}
		if had := moved.mayHaveHad(&src, c.key); had != c.had {
			t.Errorf("%s: %t", name, had)
		}
	}
}

func TestAFeedThatHasLongRunLateIsStillKnownToBeLate(t *testing.T) {
	const step, lag = 100 * ms, 2500 * ms
	w := newWorld(t)
	m := w.shard.meeting("late")
	src, start, seq := m.source(1), w.now, media.Seq(0)
	feedFrame := func(layer protocol.Layer, captured, late time.Duration) *media.Frame {
		seq++
		packet := &media.Packet{Header: media.Header{Layer: layer, Seq: seq, Timestamp: uint32(captured * videoClockRate / time.Second)}}
		frame := &media.Frame{Packets: []*media.Packet{packet}, Ready: start.Add(captured + late)}
		src.takeFrames(frame.Ready, &feed.Frames{Layer: layer, Recent: []*media.Frame{frame}})
		return frame
	}
	captured := step
	feedFrame(protocol.Low, captured, 0)
	for _, c := range []struct {
		until time.Duration
		had   bool
	}{{10 * time.Second, true}, {punctualSpan + 10*time.Second, true}, {3 * punctualSpan, false}} {
		for ; captured < c.until; captured += step {
			feedFrame(protocol.Low, captured+step, lag)
		}
		moved := &Client{movedAt: start.Add(captured + lag/2)}
		if had := moved.mayHaveHad(src, feedFrame(protocol.High, captured, lag)); had != c.had {
			t.Errorf("after %v: %t", c.until, had)
		}
	}
}

func TestAGoneSourceIsListedOnlyOnceItIsInReach(t *testing.T) {
	w := newWorld(t)
	w.addCameras(3)
	w.run(100 * ms)
	reach := func(id protocol.SourceID, lost bool) {
		w.change(id, func(e *feed.SourceChanged) { e.Unreachable = lost })
	}
	reach(1, true)
	reach(2, true)
	session := viewerSession(1)
	session.Resumed, session.Gone = true, []protocol.SourceID{1, 3, 9}
	v := w.addViewer(session, netem.Shape{})
	expect := func(after time.Duration, want ...protocol.SourceID) {
		t.Helper()
		w.run(after)
		var listed []protocol.SourceID
		for _, notice := range v.notices {
			for _, source := range notice.Sources {
				listed = append(listed, source.ID)
			}
		}
		if slices.Sort(listed); !slices.Equal(slices.Compact(listed), want) {
			t.Errorf("listed %v, want %v", listed, want)
		}
	}
	expect(3*time.Second, 2, 3)
	reach(1, false)
	expect(newsWithin-ms, 2, 3)
	expect(2*feed.CacheSpan, 1, 2, 3)
	v.client.Detach(false)
	if w.viewers = nil; len(w.shard.veils) != 1 {
		t.Fatal("the veil went early")
	}
	if w.run(2 * feed.CacheSpan); len(w.shard.veils) != 0 {
		t.Error("the veil outlives its client")
	}
}
