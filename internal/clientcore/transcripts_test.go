package clientcore

import (
	"cmp"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

// transcripts are shared with the browser library's tests. The file explains itself.
type transcripts struct {
	Relays      []string
	Sees        map[string][]string
	Transcripts []transcript
}

type transcript struct {
	Name   string
	DialMs map[string]int `json:"dial_ms"`
	Hellos map[string]struct {
		protocol.Message
		Down, Paused bool
	}
	Steps []struct {
		Tell  *protocol.Message
		Crash bool
		Want  map[string]int
		Dials int
	}
}

func TestPlacementTranscripts(t *testing.T) {
	const clients, leeway = 100, 15
	text, err := os.ReadFile("../../protocol/testdata/placement.json")
	var all transcripts
	if err := cmp.Or(err, json.Unmarshal(text, &all)); err != nil {
		t.Fatal(err)
	}
	for _, script := range all.Transcripts {
		t.Run(script.Name, func(t *testing.T) {
			homes := make([][]string, len(script.Steps))
			for seed := range uint64(clients) {
				simulate(t, strings.Join(all.Relays, " "), Config{Nearest: true, Seed: seed}, func(w *world) {
					for step, home := range script.play(w, all.Sees) {
						homes[step] = append(homes[step], home)
					}
				})
			}
			for i, step := range script.Steps {
				for prefix, want := range step.Want {
					got := strings.Count(" "+strings.Join(homes[i], " "), " "+prefix)
					if got != want && (want%clients == 0 || max(got-want, want-got) > leeway) {
						t.Errorf("step %d: %d are on %s, want %d", i, got, prefix, want)
					}
				}
			}
		})
	}
}

// play returns one client's relay after each step.
func (script *transcript) play(w *world, sees map[string][]string) (homes []string) {
	w.sees = sees
	for _, relay := range w.relays {
		hello := script.Hellos[relay.Name]
		relay.down, relay.paused, relay.greeting, relay.apart = hello.Down, hello.Paused, hello.Reason, hello.Apart
		relay.prefer, relay.shares, relay.starting, relay.shut = hello.Prefer, hello.Shares, hello.Starting, hello.Shut
		relay.dial = time.Duration(script.DialMs[relay.Region]) * time.Millisecond
	}
	settle := func() {
		w.run(2 * oneWay)
		for limit := w.now.Add(3 * time.Second); w.now < limit && (w.home == "" || !w.client.home.settled); {
			w.run(oneWay)
		}
	}
	settle()
	for _, step := range script.Steps {
		if step.Tell != nil {
			w.tellHome(*step.Tell)
		}
		if step.Crash {
			w.crash(w.home)
		}
		settle()
		if step.Dials != 0 && len(w.dials) != step.Dials || len(w.conns) != 1 {
			w.t.Fatalf("it dialled %v, and has %d connections", w.dials, len(w.conns))
		}
		homes = append(homes, w.home)
	}
	return homes
}
