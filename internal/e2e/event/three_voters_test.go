package event

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"trunkline/internal/config"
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
