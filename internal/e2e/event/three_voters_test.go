package event

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

func TestDecisionsGoOnIfOneOfThreeVotersRestartsSoonAfterAnothersDeath(t *testing.T) {
	shapes := map[string][]relaytest.Region{
		"east-1 east-2 east-3":  {{Name: "east", Relays: 3}},
		"east-1 east-2 west-1":  {{Name: "east", Relays: 2}, {Name: "west", Relays: 1}},
		"east-1 west-1 north-1": {{Name: "east", Relays: 1}, {Name: "west", Relays: 1}, {Name: "north", Relays: 1}},
	}
	for relays, regions := range shapes {
		var names [3]string
		_, _ = fmt.Sscan(relays, &names[0], &names[1], &names[2])
		for i, dead := range names {
			restarted, third := names[(i+1)%3], names[(i+2)%3]
			t.Run(relays+" without "+dead, func(t *testing.T) {
				t.Parallel()
				relaytest.Virtual(t, func(t *testing.T) {
					w := &world{relaytest.Describe(t, config.Limits{}, regions...), t}
					if len(regions) == 3 {
						w.Amend(func(file *config.File) {
							file.Trunks = append(file.Trunks, config.Trunk{Between: [2]string{"north", "east"}})
						})
					}
					w.startLed()
					time.Sleep(10 * time.Second)
					w.Crash(dead)
					time.Sleep(3 * time.Second)
					w.Crash(restarted)
					w.Restart(restarted)
					time.Sleep(5 * time.Second)
					w.api(third, "DELETE /attendees/bo", "", http.StatusAccepted)
				})
			})
		}
	}
}

// restartBesideSilence restarts one of three voters 3 s after another's machine has stopped, and asks the third for a decision.
func restartBesideSilence(t *testing.T, first int, stop func(w *world, name string)) {
	relaytest.Virtual(t, func(t *testing.T) {
		name := func(i int) string { return fmt.Sprint("east-", 1+(first+i)%3) }
		w := &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}), t}
		w.startLed()
		time.Sleep(10 * time.Second)
		w.Silence(name(0))
		time.Sleep(3 * time.Second)
		stop(w, name(1))
		w.Restart(name(1))
		time.Sleep(5 * time.Second)
		w.api(name(2), "DELETE /attendees/bo", "", http.StatusAccepted)
		time.Sleep(20 * time.Second) // the log of members replaces the silent one
		w.Crash(name(1))
		w.Restart(name(1))
		time.Sleep(5 * time.Second)
		w.api(name(2), "DELETE /attendees/cy", "", http.StatusAccepted)
	})
}

func TestDecisionsGoOnIfOneOfThreeVotersIsRestartedBesideASilentOne(t *testing.T) {
	t.Parallel()
	for first := range 3 {
		restartBesideSilence(t, first, func(w *world, name string) {
			signalled, cancel := context.WithCancel(w.t.Context())
			cancel()
			w.ok(w.Relays[name].Run(signalled))
		})
	}
}

func TestDecisionsGoOnIfOneOfThreeVotersCrashesBesideASilentOne(t *testing.T) {
	known.Bug(t, "bug-a-crash-beside-a-silent-voter", "503", func(t *testing.T) { restartBesideSilence(t, 0, (*world).Crash) })
}
