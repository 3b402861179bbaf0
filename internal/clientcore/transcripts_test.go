package clientcore

import (
	"bytes"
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
	About       string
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

func readTranscripts(t *testing.T, name string, into any) {
	text, err := os.ReadFile("../../protocol/testdata/" + name)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(err, decoder.Decode(into)); err != nil {
		t.Fatal(err)
	}
}

func TestPlacementTranscripts(t *testing.T) {
	const clients, leeway = 100, 15
	var all transcripts
	readTranscripts(t, "placement.json", &all)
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
		w.set(relay, condition{Down: hello.Down, Paused: hello.Paused, Hello: hello.Message, DialMs: script.DialMs[relay.Region]})
	}
	settle := func() {
		w.run(2 * oneWay)
		for limit := w.now.Add(3 * time.Second); w.now < limit && (w.home == "" || w.client.state() == joining); {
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
