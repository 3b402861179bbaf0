package clientcore

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

type failoverTranscript struct {
	Name      string
	Sends     bool
	FirstJoin bool `json:"first_join"`
	Steps     []failoverStep
}

type failoverStep struct {
	Set          map[string]condition
	Tell, Call   *protocol.Message
	CallAbroad   *protocol.Message `json:"call_abroad"`
	AfterMs      int               `json:"after_ms"`
	State        state
	Home, Spare  string
	Ended        protocol.Reason
	Joins, Dials *int
	Join         map[string]bool
}

type condition struct {
	Down, Paused bool
	NoMedia      bool `json:"no_media"`
	NoSocket     bool `json:"no_socket"`
	Refuses      protocol.Reason
	Hello        protocol.Message
	DialMs       int `json:"dial_ms"`
	Office       string
}

func TestFailoverTranscripts(t *testing.T) {
	const seeds = 6
	var all struct {
		About, Relays []string
		Transcripts   []failoverTranscript
	}
	readTranscripts(t, "failover.json", &all)
	joined := failoverStep{
		Set:     map[string]condition{"east-1": {Hello: protocol.Message{Shares: protocol.Shares{"east-2": protocol.AllShares}}}},
		AfterMs: 5000, State: settled, Home: "east-1", Spare: "east-2",
	}
	for _, script := range all.Transcripts {
		config := Config{Spare: true}
		if script.Sends {
			config.Tracks = []Track{{Kind: protocol.Camera, Layers: 1}}
		}
		for config.Seed = range seeds {
			t.Run(fmt.Sprint(script.Name, "/", config.Seed), func(t *testing.T) {
				simulate(t, strings.Join(all.Relays, " "), config, func(w *world) {
					if !script.FirstJoin {
						joined.play(w)
					}
					for i, step := range script.Steps {
						t.Log("step", i)
						step.play(w)
					}
				})
			})
		}
	}
}

func (w *world) set(relay *fakeRelay, c condition) {
	*relay = fakeRelay{
		Relay: relay.Relay, paused: c.Paused, noUDP: c.NoMedia, noTCP: c.NoSocket, office: c.Office,
		greeting: c.Hello.Reason, starting: c.Hello.Starting, apart: c.Hello.Apart, shut: c.Hello.Shut,
		company: c.Hello.Company, prefer: c.Hello.Prefer, shares: c.Hello.Shares,
		dial: time.Duration(c.DialMs) * time.Millisecond, refuse: map[protocol.Type]protocol.Reason{protocol.Join: c.Refuses},
	}
	if c.Down {
		w.crash(relay.Name)
	}
}

func (step *failoverStep) play(w *world) {
	w.dials, w.reached = nil, nil
	for _, relay := range w.relays {
		for _, prefix := range slices.Backward(slices.Sorted(maps.Keys(step.Set))) {
			if strings.HasPrefix(relay.Name, prefix) {
				w.set(relay, step.Set[prefix])
				break
			}
		}
	}
	if step.Tell != nil {
		w.tellHome(*step.Tell)
	}
	if step.Call != nil {
		w.tell(w.client.spare.id, *step.Call)
	}
	if step.CallAbroad != nil {
		w.tell(w.client.abroad.id, *step.CallAbroad)
	}
	if within := time.Duration(step.AfterMs) * time.Millisecond; step.Ended != "" {
		w.wantRefused(within, step.Ended)
	} else {
		w.wantHome(within, step.Home)
	}
	if got := w.client.state(); step.State != "" && got != step.State {
		w.t.Fatalf("it is %s, want %s; dialled %v", got, step.State, w.dials)
	}
	if s := w.client.spare; step.Spare != "" && (!s.reserved || !strings.HasPrefix(s.relay.URL, step.Spare)) {
		w.t.Fatalf("the spare is %+v, want %s; dialled %v", s, step.Spare, w.dials)
	}
	if step.Dials != nil && len(w.dials) > *step.Dials || step.Joins != nil && len(w.reached) != *step.Joins {
		w.t.Fatalf("it sent %d joins, and dialled %v", len(w.reached), w.dials)
	}
	for flag, want := range step.Join {
		text, _ := json.Marshal(w.reached[len(w.reached)-1])
		if strings.Contains(string(text), `"`+flag+`":`) != want {
			w.t.Fatalf("the join's %s is not %v", flag, want)
		}
	}
}
