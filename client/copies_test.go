package client

import (
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// handedUp returns what OnFrame gets of a script. A letter is a frame, and a capital a keyframe. Frames are dated 33 ms apart,
// but one tick apart within brackets, as a relay's copies are. A space is a second's pause, "." the first packet of a copy,
// "-" the source leaving the view, and "x" its leaving the list.
func handedUp(t *testing.T, script string) (got string) {
	synctest.Test(t, func(*testing.T) {
		now, timestamp, apart := mono.Time(time.Hour), uint32(0), uint32(3000)
		client := &Client{callbacks: new(callbackQueue), view: protocol.View{Stage: &protocol.Tile{Source: 1}}}
		client.state.sources = map[protocol.SourceID]protocol.Source{1: {ID: 1}}
		a := newAssembler(&Config{OnFrame: func(frame Frame) { got += string(frame.Data) }}, client.callbacks, nil)
		client.assembler = a
		for _, step := range []byte(script) {
			packet := receive.Packet{
				Payload: []byte{0x10, step}, At: now, Source: 1, Codec: media.VP8, Timestamp: timestamp + apart,
				First: true, Key: step >= 'A' && step <= 'Z', Decodable: true,
			}
			switch step {
			case ' ':
				now = now.Add(time.Second)
				a.advance(now)
			case '[':
				timestamp, apart = timestamp+90000, 1
			case ']':
				apart = 3000
			case '.':
				a.onPacket(&packet)
			case '-':
				client.view.Stage.Source = 2
				client.forgetUnwatched()
				client.view.Stage.Source = 1
			case 'x':
				client.onMessage(&protocol.Message{Type: protocol.Sources, Gone: []protocol.SourceID{1}})
			default:
				timestamp = packet.Timestamp
				a.onPacket(&packet)
				a.onFrame(&receive.Frame{Last: &packet, Key: packet.Key})
			}
		}
		synctest.Wait()
	})
	return got
}

func wantHandedUp(t *testing.T, cases map[string][2]string) {
	for name, c := range cases {
		if got := handedUp(t, c[0]); got != c[1] {
			t.Errorf("%s: %q was handed up as %q", name, c[0], got)
		}
	}
}

func TestARestingSourcesOldFramesAreNotHandedUpAgain(t *testing.T) {
	wantHandedUp(t, map[string][2]string{
		"copies":                         {"A b c [Abc] [Abc] d [Abcd]", "Abcd"},
		"copies that bring a lost frame": {"A b [Abc]", "Abc"},
		"a blip between two copies":      {"A b c [Ab c]    ", "Abc"},
		"an outage within a copy":        {"A b c [A.    bc]    ", "Abc"},
		"copies that start again":        {"A b c [Ab] [Abc]    ", "Abc"},
		"it has been out of the view":    {"A b- [Ab] [Ab]", "AbAb"},
		"it has been withheld":           {"A bx [Ab] [Ab]", "AbAb"},
	})
}

func TestNoLiveFrameIsTakenForACopy(t *testing.T) {
	wantHandedUp(t, map[string][2]string{
		"a clip starts again after a pause":   {"Abc Abcd", "AbcAbcd"},
		"a slow sender of one picture":        {"A A A b", "AAAb"},
		"the sender goes back to a slide":     {"A b A ", "AbA"},
		"and on to another":                   {"A b Ac", "AbAc"},
		"a keyframe of the present slide":     {"A b B ", "AbB"},
		"equal frames of a running stream":    {"AbAbAA", "AbAbAA"},
		"copies that end at an earlier slide": {"A b c [Ab]  ", "AbcAb"},
		"and a frame that follows those":      {"A b c [Ab]c", "AbcAbc"},
	})
}

func TestCopiesThatTheirDatesDoNotShowAreNotHandedUp(t *testing.T) {
	known.Bug(t, "bug-some-copies-are-handed-up", "was handed up as", func(t *testing.T) {
		wantHandedUp(t, map[string][2]string{
			"a keyframe alone":                 {"A [A] ", "A"},
			"a blip right after the keyframe":  {"A b [A b] ", "Ab"},
			"a long outage between two copies": {"A b c [Ab   c] ", "Abc"},
		})
	})
}
