package taping

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Direct sets and clears the scenario's panels, until ctx ends. It follows Start, and gives the run's start.
func (o *Operator) Direct(ctx context.Context, start func() mono.Time) {
	people := cast.New(o.Scenario)
	for _, tape := range o.tapes {
		o.directing.Go(func() { o.direct(ctx, tape, people, start) })
	}
}

func (o *Operator) direct(ctx context.Context, tape *witness.Tape, people *cast.Cast, start func() mono.Time) {
	// A host asks again until a leader has been elected.
	ask := func(at time.Duration, method string, content ...byte) (span [2]mono.Time) {
		mono.Sleep(ctx, start().Add(at).Sub(audit.Now()))
		for span[0] = audit.Now(); ctx.Err() == nil; mono.Sleep(ctx, 100*time.Millisecond) {
			if _, err := o.call(ctx, tape.Meeting, method, "scene", content...); err == nil {
				break
			}
		}
		return [2]mono.Time{span[0], audit.Now()}
	}
	meeting := &people.Meetings[tape.Meeting]
	for i, panel := range meeting.Panels {
		scene := protocol.Scene{Layout: panel.Layout}
		for _, sender := range meeting.Panelists[i] {
			if sender := &people.Senders[sender]; sender.Screen {
				scene.From = sender.Name
			} else {
				scene.People = append(scene.People, sender.Name)
			}
		}
		text, _ := json.Marshal(scene) // of plain data
		tape.Panels = append(tape.Panels, witness.TapedPanel{Layout: panel.Layout, Senders: meeting.Panelists[i], Set: ask(panel.At, http.MethodPut, text...)})
		if i > 0 && meeting.Panels[i-1].Until == panel.At {
			tape.Panels[i-1].Ended = tape.Panels[i].Set
		}
		if i+1 == len(meeting.Panels) || meeting.Panels[i+1].At > panel.Until {
			tape.Panels[i].Ended = ask(panel.Until, http.MethodDelete)
		}
	}
}
