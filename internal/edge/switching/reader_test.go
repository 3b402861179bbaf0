package switching

import (
	"slices"
	"strings"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// cacheOf makes a stream of frames of one packet, numbered from 1. K is a keyframe, F follows the frame before it, and "-" never came.
func cacheOf(script string) *Stream {
	st := new(Stream)
	for i, step := range script {
		if step == '-' {
			continue
		}
		packet := &media.Packet{Payload: []byte{0x10, 1}, Header: media.Header{Codec: media.VP8, Seq: media.Seq(i + 1), Key: step == 'K'}}
		frame := &media.Frame{Packets: []*media.Packet{packet}}
		if i > 0 && script[i-1] != '-' {
			frame.Previous = media.Seq(i)
		}
		st.Update(append(st.Recent, frame))
	}
	return st
}

// start begins the stream's first frame.
func start(st *Stream) *Reader {
	r := new(Reader)
	r.Switch(st, protocol.Low, st.Recent[0])
	r.Begin(st.Recent[0], true)
	return r
}

func (r *Reader) readOn(st *Stream) (frames []media.Seq) {
	for st.Newest > r.Last {
		frame := r.Next(st)
		if frame == nil {
			break
		}
		r.Begin(frame, frame.Previous != r.Last)
		frames = append(frames, r.Last)
	}
	return frames
}

func TestAReaderGivesOnlyFramesThatCanBeDecoded(t *testing.T) {
	for script, want := range map[string][]media.Seq{
		"KFFF":    {2, 3, 4},
		"KF-KF":   {2, 4, 5},
		"KF-FF":   {2},
		"KFFKF":   {2, 3, 4, 5},
		"KFFFFKF": {6, 7}, // far behind a keyframe
	} {
		st := cacheOf(script)
		if got := start(st).readOn(st); !slices.Equal(got, want) {
			t.Errorf("%s: it gave %v, not %v", script, got, want)
		}
	}
}

func TestTheFramesAfterASlowKeyframeOutlastTheCache(t *testing.T) {
	st := cacheOf("KFFF")
	r := start(st)
	r.KeepFollowing(st)
	st.Recent = st.Recent[3:]
	if got := r.readOn(st); !slices.Equal(got, []media.Seq{2, 3, 4}) {
		t.Errorf("it gave %v", got)
	}
}

func TestAKeyframeThatHasOvertakenAnotherIsSentWhole(t *testing.T) {
	st := cacheOf("KFK")
	r := start(st)
	newer := r.Overtake(st)
	if newer != st.Recent[2] {
		t.Fatal("the newer keyframe did not take the first one's place")
	}
	if r.Begin(newer, true); r.Overtake(cacheOf("KFKFK")) != nil {
		t.Error("it gave way to a third")
	}
}

func TestAReaderThatIsNearSkipsNoFrame(t *testing.T) {
	st := cacheOf("K" + strings.Repeat("F", Near-1) + "K")
	if got := start(st).readOn(st); len(got) != Near {
		t.Errorf("it gave %v", got)
	}
}
