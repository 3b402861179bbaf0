package client

import (
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestARestingSourcesOldFramesAreNotHandedUpAgain(t *testing.T) {
	// A capital is a keyframe, a space a rest, "-" the source leaving the view, and "x" its leaving the list.
	for name, c := range map[string]struct{ sent, want string }{
		"copies":                           {"A b c Abc Abc d Abcd", "Abcd"},
		"copies of one keyframe":           {"A A A b", "Ab"},
		"copies that bring a lost frame":   {"A b Abc", "Abc"},
		"the sender goes back to a slide":  {"A b A ", "AbA"},
		"and on to another":                {"A b Ac", "AbAc"},
		"a keyframe of the present slide":  {"A b B ", "AbB"},
		"equal frames of a running stream": {"AbAbAA", "AbAbAA"},
		"it has been out of the view":      {"A b- Ab Ab", "AbAb"},
		"it has been withheld":             {"A bx Ab Ab", "AbAb"},
	} {
		synctest.Test(t, func(t *testing.T) {
			got, now := "", mono.Time(time.Hour)
			client := &Client{callbacks: new(callbackQueue), view: protocol.View{Stage: &protocol.Tile{Source: 1}}}
			client.state.sources = map[protocol.SourceID]protocol.Source{1: {ID: 1}}
			a := newAssembler(&Config{OnFrame: func(frame Frame) { got += string(frame.Data) }}, client.callbacks, nil)
			client.assembler = a
			for _, step := range []byte(c.sent) {
				switch step {
				case ' ':
					now = now.Add(time.Second)
					a.advance(now)
				case '-':
					client.view.Stage.Source = 2
					client.forgetUnwatched()
					client.view.Stage.Source = 1
				case 'x':
					client.onMessage(&protocol.Message{Type: protocol.Sources, Gone: []protocol.SourceID{1}})
				default:
					packet := receive.Packet{Payload: []byte{0x10, step}, At: now, Source: 1, Codec: media.VP8, First: true, Decodable: true}
					a.onPacket(&packet)
					a.onFrame(&receive.Frame{Last: &packet, Key: step < 'a'})
				}
			}
			if synctest.Wait(); got != c.want {
				t.Errorf("%s: %q was handed up as %q", name, c.sent, got)
			}
		})
	}
}
