package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAClientMovesAsAskedOnlyIfThatCostsItNothing(t *testing.T) {
	for name, c := range map[string]struct {
		spoil        func(*world)
		prefer, want string
	}{
		"it can":             {func(*world) {}, "east-3", "east-3"},
		"another region":     {func(*world) {}, "west-1", "east-1"},
		"an unknown relay":   {func(*world) {}, "east-9", "east-1"},
		"the relay is down":  {func(w *world) { w.relay("east-3").down = true }, "east-3", "east-1"},
		"the relay is full":  {func(w *world) { w.relay("east-3").greeting = protocol.Full }, "east-3", "east-1"},
		"the relay is mute":  {func(w *world) { w.relay("east-3").paused = true }, "east-3", "east-1"},
		"the relay is apart": {func(w *world) { w.relay("east-3").apart = true }, "east-3", "east-1"},
		"its line is thin": {func(w *world) {
			w.tellHome(protocol.Message{Type: protocol.Status, Source: 1, Reason: protocol.LastMileCongested})
		}, "east-3", "east-1"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, twoRegions, Config{}, func(w *world) {
				w.wantHome(soon, "east-1")
				c.spoil(w)
				w.tellHome(protocol.Message{Type: protocol.Prefer, Prefer: c.prefer})
				w.wantHome(4*time.Second, c.want)
				joins := w.take(protocol.Join)
				if moved := c.want != "east-1"; joins[len(joins)-1].Overlap != moved || len(w.dials) > 2 || len(w.conns) != 1 {
					t.Errorf("dialled %v, and has %d connections", w.dials, len(w.conns))
				}
				w.crash(c.want)
				w.wantHome(time.Second, "east")
			})
		})
	}
}
