package client

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// handedUp returns what OnFrame gets of a script. A letter is a frame, and a capital a keyframe. Those after "[" are marked as copies,
// and the one before "]" as the final one. A space is a second's pause, "." the first packet of a copy,
// "-" the source leaving the view, "x" its leaving the list, and "+" another's joining it.
func handedUp(t *testing.T, script string) (got string) {
	synctest.Test(t, func(*testing.T) {
		now, mark := mono.Time(time.Hour), protocol.NoCopy
		client := &Client{callbacks: new(callbackQueue), view: protocol.View{Stage: &protocol.Tile{Source: 1}}}
		client.state.sources = map[protocol.SourceID]protocol.Source{1: {ID: 1}}
		a := newAssembler(&Config{OnFrame: func(frame Frame) { got += string(frame.Data) }}, client.callbacks, nil)
		client.assembler = a
		for i, step := range []byte(script) {
			if strings.HasPrefix(script[i+1:], "]") {
				mark = protocol.FinalCopy
			}
			packet := receive.Packet{
				Payload: []byte{0x10, step}, At: now, Source: 1, Codec: media.VP8, Copy: mark,
				First: true, Key: step >= 'A' && step <= 'Z', Decodable: true,
			}
			switch step {
			case ' ':
				now = now.Add(time.Second)
				a.askForKeyframes(now)
			case '[':
				mark = protocol.EarlyCopy
			case ']':
				mark = protocol.NoCopy
			case '.':
				a.onPacket(&packet)
			case '-':
				client.view.Stage.Source = 2
				client.forgetUnwatched()
				client.view.Stage.Source = 1
			case 'x':
				client.onMessage(&protocol.Message{Type: protocol.Sources, Gone: []protocol.SourceID{1}})
			case '+':
				client.onMessage(&protocol.Message{Type: protocol.Sources, Sources: []protocol.Source{{ID: 2}}})
			default:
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
		"copies":                                {"A b c [Abc] [Abc] d [Abcd]", "Abcd"},
		"copies that bring a lost frame":        {"A b [Abc]", "Abc"},
		"a blip between two copies":             {"A b c [Ab c]    ", "Abc"},
		"an outage within a copy":               {"A b c [A.    bc]    ", "Abc"},
		"copies that start again":               {"A b c [Ab [Abc]    ", "Abc"},
		"it has been out of the view":           {"A b- [Ab] [Ab]", "AbAb"},
		"it has been withheld":                  {"A bx [Ab] [Ab]", "AbAb"},
		"its first frame overtakes its listing": {"xA+ [A]", "A"},
	})
}

func TestNoLiveFrameIsTakenForACopy(t *testing.T) {
	wantHandedUp(t, map[string][2]string{
		"a clip starts again after a pause":     {"Abc Abcd", "AbcAbcd"},
		"a slow sender of one picture":          {"A A A b", "AAAb"},
		"the sender goes back to a slide":       {"A b A ", "AbA"},
		"and on to another":                     {"A b Ac", "AbAc"},
		"a keyframe of the present slide":       {"A b B ", "AbB"},
		"equal frames of a running stream":      {"AbAbAA", "AbAbAA"},
		"copies that end at an earlier slide":   {"A b c [Ab]  ", "AbcAb"},
		"copies of frames that it was not sent": {"A c [Abc]", "AcAbc"},
		"and a frame that follows those":        {"A b c [Ab]c", "AbcAbc"},
	})
}

func TestCopiesAreKnownWhenAloneOrLate(t *testing.T) {
	wantHandedUp(t, map[string][2]string{
		"a keyframe alone":                 {"A [A] ", "A"},
		"a blip right after the keyframe":  {"A b [A b] ", "Ab"},
		"a long outage between two copies": {"A b c [Ab   c] ", "Abc"},
	})
}
