package admin

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/inquiry"
	"trunkline/internal/ops/inspect"
)

func TestARelayIsAskedOnlyForWhatHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var services [3]*Service // the reporter is 1
		var first, last, clients, sent int
		cut := false
		start := func(id cluster.RelayID) {
			s := &Service{Config: Config{Name: fmt.Sprint(id), Send: func(to cluster.RelayID, payload []byte) {
				if !cut || id == 1 {
					go services[to].HandleDatagram(id, payload)
				}
				if id == 2 {
					sent += len(payload)
				}
			}}}
			s.census.heard, s.census.presences = map[cluster.RelayID]*outline{}, func() (all []inspect.Presence) {
				for i := first; i < last; i++ {
					all = append(all, inspect.Presence{Meeting: fmt.Sprint("meeting-", i*i), Clients: 1 + clients})
				}
				return all
			}
			s.exchange, services[id] = inquiry.New(s.Send, s.answerPeer), s
		}
		look := func(when string, mostBytes int) {
			t.Helper()
			sent = 0
			services[2].Nudge(1)
			synctest.Wait()
			a := services[1].follow(t.Context(), cluster.Relay{ID: 2, Name: "2"})
			if synctest.Wait(); len(a.Presences) != last-first || sent > mostBytes {
				t.Errorf("%s it has %d meetings of %d, for %d bytes", when, len(a.Presences), last-first, sent)
			}
		}
		start(1)
		start(2)
		last = 500
		look("at first", 10_000)
		clients++
		look("when somebody has joined", 0)
		first, last = 2, 501
		look("after a change", 300)
		look("after that", 0)

		first++
		cut = true
		services[2].Nudge(1)
		cut = false
		look("after a lost nudge", 300)
		first++
		services[2].tellChanges(1, services[2].census.told.edition, new(answer))
		first++
		look("after a lost answer", 10_000)
		start(2)
		first = last
		look("after a restart", 300)
		time.Sleep(time.Minute)
	})
}
