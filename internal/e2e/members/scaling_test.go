package members

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webhook"
	"trunkline/protocol"
)

func TestFourteenRelaysJoinAndLeaveAtOnceAndNothingIsLost(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f, added := start(t, 3, 3), slices.Concat(names("east", 4, 7), names("west", 4, 7))
		f.write("east-1", "early", meetings)
		f.join(added...)
		f.read("west-7", "early", meetings)
		f.awaitWhole("east-1", 20)
		time.Sleep(3 * time.Second) // the first six give their partitions up
		f.write("east-5", "late", meetings)
		speaker := f.speak("east-6", "ada")
		viewer, err := relaytest.Watch(t.Context(), client.Config{
			Relays: []string{f.URL("west-6")}, Token: f.Token("bo", token.Audience), View: &protocol.View{Tiles: []protocol.Tile{{Source: speaker.ID}}},
		})
		f.must(err)
		defer viewer.Close()
		var away []protocol.Message
		for _, name := range added {
			away = append(away, f.goAway(name, "away-from-"+name, 7))
		}

		f.terminate(added...)
		f.awaitWhole("west-1", 6)
		viewer.Sees(t, speaker, protocol.Low)
		f.must(viewer.Wrong())
		f.restartListed(3, 3) // so that only the disks answer
		f.read("west-2", "early", meetings)
		f.read("east-3", "late", meetings)
		for _, join := range away {
			f.comeBack("east-2", join, 7)
		}
	})
}

func (f *fleet) restartListed(east, west int) {
	all := slices.Concat(names("east", 1, east), names("west", 1, west))
	f.crash(all...)
	f.restart(all...)
	f.awaitWhole("east-1", len(all))
}

func TestARegionGrowsFromNothingAndLeavesWhole(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f, west := start(t, 1, 0), names("west", 1, 5)
		f.write("east-1", "early", meetings)
		f.join(west...)
		f.read("west-3", "early", meetings)
		time.Sleep(10 * time.Second) // four of them become voters
		f.write("west-2", "late", meetings)
		join := f.goAway("west-4", "cy", 3)
		f.terminate(west...)
		f.awaitWhole("east-1", 1)
		f.restartListed(1, 0)
		f.read("east-1", "late", meetings)
		f.comeBack("east-1", join, 3).Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: 4}})
		f.join("west-1") // under its old name, with its old disk
		if again := f.Dial("east-1").Ask(join); again.Type == protocol.Ack && again.View.Version != 4 {
			t.Errorf("an earlier token gets the view %+v", again.View)
		}
	})
}

func TestARegionOutlastsMoreNamesThanItHasPlaces(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 1, 0)
		speaker := f.speak("east-1", "ada")
		for round := range 10 {
			added := names("east", 2+7*round, 7)
			f.join(added...)
			viewer, err := relaytest.Watch(t.Context(), client.Config{
				Relays: []string{f.URL(added[6])}, Token: f.Token("bo", token.Audience), View: &protocol.View{Tiles: []protocol.Tile{{Source: speaker.ID}}},
			})
			f.must(err)
			viewer.Sees(t, speaker, protocol.Low)
			f.must(viewer.Wrong())
			viewer.Close()
			f.terminate(added...)
		}
	})
}

func TestWebhookEventsOutlastAMajorityThatLeaves(t *testing.T) {
	virtual(t, func(t *testing.T) {
		var mu sync.Mutex
		var ids, story []string
		refusing := true
		url := relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			var event webhook.Event
			if json.NewDecoder(r.Body).Decode(&event) != nil || refusing {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else if !slices.Contains(ids, event.ID) {
				ids, story = append(ids, event.ID), append(story, event.Type)
			}
		}))
		f, east := describe(t, 0, 1), names("east", 1, 4)
		secret := filepath.Join(f.dir, "secret")
		f.must(os.WriteFile(secret, []byte("whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="), 0o600))
		f.Amend(func(file *config.File) { file.Webhook = &config.Webhook{URL: url, SecretFile: secret} })
		f.must(os.Remove(secret)) // those who join get it from the cluster
		f.StartAll()
		f.join(east...)
		time.Sleep(5 * time.Second)
		f.cut("west-1")
		speaker := f.speak("east-2", "ada")
		time.Sleep(3 * time.Second)
		f.must(speaker.Leave(t.Context()))
		f.cut()
		time.Sleep(time.Second)
		f.terminate(east...)
		f.Restart("west-1")
		relaytest.Await(t, "the end of the meeting", func() bool {
			mu.Lock()
			defer mu.Unlock()
			refusing = false
			return slices.Contains(story, webhook.MeetingEnded)
		})
		if got := fmt.Sprint(story); got != "[meeting.started source.started source.ended meeting.ended]" {
			t.Errorf("the story is %s", got)
		}
	})
}

func TestListedRelaysThatStopTogetherLeaveAndComeBack(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f, surplus := start(t, 10, 0), names("east", 4, 7)
		time.Sleep(5 * time.Second)
		f.write("east-1", "heckler", meetings)
		if took := f.terminate("east-10"); took > time.Second || len(f.status("east-1").Relays) != 10 {
			t.Errorf("one that stops alone takes %v, or is no member", took)
		}
		f.Restart("east-10")
		f.awaitWhole("east-1", 10)
		f.terminate(surplus...)
		f.restartListed(3, 0)
		f.read("east-2", "heckler", meetings)
		for _, name := range surplus {
			f.must(os.RemoveAll(f.joiner(name).Entry.DataDir))
			f.Restart(name)
		}
		relaytest.Await(t, "one of them", f.Relays["east-8"].Ready)
		f.read("east-8", "heckler", meetings)
		f.awaitWhole("east-1", 10)
	})
}

func TestASessionThatIsAwayOutlastsALeaveBesideRestarts(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 3, 3)
		time.Sleep(5 * time.Second)
		join := f.goAway("east-1", "cy", 3)
		f.call("east-3", "POST", admin.Prefix+"/relays/east-3/leave", "")
		f.Crash("east-1")
		f.Crash("east-2")
		f.Restart("east-1")
		f.Restart("east-2")
		f.awaitWhole("east-1", 5)
		f.comeBack("west-1", join, 3)
	})
}

func TestASessionThatIsAwayOutlastsRelaysThatComeBackUnderTheirNames(t *testing.T) {
	for _, disks := range []string{"empty", "kept"} {
		relaytest.Run(t, disks, func(t *testing.T) {
			f, added := start(t, 1, 0), append(names("west", 1, 3), "east-2", "east-3")
			f.join(added...)
			time.Sleep(time.Second)
			away := []protocol.Message{f.goAway("west-1", "cy", 3), f.goAway("east-2", "di", 3)}
			f.terminate(added...)
			if disks == "empty" {
				f.must(os.RemoveAll(f.dir))
			}
			f.join(added...)
			time.Sleep(3 * time.Second)
			for _, join := range away {
				f.comeBack("west-2", join, 3).Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: 4}})
			}
		})
	}
}

// A scale-in, a scale-out and a rolling restart, as a StatefulSet has them.
func TestASessionThatIsAwayOutlastsNamesThatLeaveAgain(t *testing.T) {
	for _, disks := range []string{"empty", "kept"} {
		relaytest.Run(t, disks, func(t *testing.T) {
			f, added := start(t, 1, 0), append(names("west", 1, 3), "east-2", "east-3")
			restart := func(names ...string) {
				f.terminate(names...)
				for _, name := range names {
					if disks == "empty" {
						f.must(os.RemoveAll(f.joiner(name).Entry.DataDir))
					}
				}
				f.join(names...)
			}
			f.join(added...)
			time.Sleep(time.Second)
			away := []protocol.Message{f.goAway("west-1", "cy", 3), f.goAway("east-2", "di", 3), f.goAway("west-2", "ed", 3), f.goAway("east-3", "flo", 3)}
			restart(added...)
			for _, name := range added {
				restart(name)
			}
			for i, join := range away {
				if i == len(away)/2 {
					f.terminate(added...)
				}
				f.comeBack("east-1", join, 3).Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: 4}})
			}
		})
	}
}
