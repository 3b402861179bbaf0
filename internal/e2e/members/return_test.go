package members

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/membership"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

// pods is a fleet as the chart runs it. The file lists no relay, and all join at the relays of east, whose first three are the founders.
type pods struct {
	*fleet
	file *config.Cluster
}

var founders = names("east", 1, 3)

func install(t *testing.T, more ...string) pods {
	t.Helper()
	f := describe(t, 0, 0)
	p := pods{f, f.Config}
	p.up(slices.Concat(founders, more)...)
	time.Sleep(10 * time.Second)
	p.write("east-1", "heckler", 4)
	time.Sleep(2 * time.Second)
	return p
}

func (p pods) joiners(starting ...string) (joiners []relay.Joiner) {
	var urls []string
	for _, name := range founders {
		urls = append(urls, p.joiner(name).Entry.HTTP.URL)
	}
	for _, name := range starting {
		j := p.joiner(name)
		j.File, j.URLs = p.file, urls
		if j.Region == "east" {
			j.Founders = founders
		}
		joiners = append(joiners, j)
	}
	return joiners
}

func (p pods) up(starting ...string) {
	p.t.Helper()
	p.joinAs(p.joiners(starting...)...)
}

// move gives relays new addresses at their next start.
func (p pods) move(names ...string) {
	p.Config = new(*p.Config)
	p.Config.Relays = slices.DeleteFunc(slices.Clone(p.Config.Relays), func(r config.Relay) bool { return slices.Contains(names, r.Name) })
}

// swap gives each founder the addresses of the next.
func (p pods) swap() {
	old := p.Config.Relays
	p.Config = new(*p.Config)
	p.Config.Relays = slices.Clone(old)
	for i := range founders {
		entry, next := &p.Config.Relays[i], old[(i+1)%len(founders)]
		entry.Link, entry.Media, entry.HTTP = next.Link, next.Media, next.HTTP
	}
}

// wipe leaves a relay nothing, as in a pod.
func (p pods) wipe(names ...string) {
	p.wipeData(names...)
	for _, name := range names {
		p.must(os.RemoveAll(filepath.Join(p.Config.SpareDir(), name+".members")))
	}
}

func (p pods) wipeData(names ...string) {
	for _, name := range names {
		p.must(os.RemoveAll(p.joiner(name).Entry.DataDir))
	}
}

func TestAClusterStartsAgainAtOtherAddresses(t *testing.T) {
	west := names("west", 1, 3)
	for name, change := range map[string]func(pods){
		"one has moved":                func(p pods) { p.move("east-3") },
		"one has moved, with no disk":  func(p pods) { p.move("east-3"); p.wipe("east-3") },
		"all have moved":               func(p pods) { p.move(slices.Concat(founders, west)...) },
		"they have each other's place": pods.swap,
	} {
		for _, more := range [][]string{nil, west} {
			relaytest.Run(t, fmt.Sprint(name, more), func(t *testing.T) {
				p, all := install(t, more...), slices.Concat(founders, more)
				p.terminate(all...)
				change(p)
				p.up(all...)
				p.read("east-3", "heckler", 4)
				p.up("east-4") // so the voters agree again
				p.awaitWhole("east-4", len(all)+1)
				for _, described := range p.status("east-4").Relays {
					if described.URL != p.HTTP(described.Name) {
						t.Errorf("%s is listed at %s", described.Name, described.URL)
					}
				}
			})
		}
	}
}

func TestMembersThatHaveMovedServeWhileAVoterIsAway(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, all := install(t, "east-4", "east-5"), names("east", 1, 5)
		p.crash(all...)
		p.move(all...)
		p.up(all[:4]...)
		p.read("east-4", "heckler", 4)
		p.call("east-2", "POST", admin.Prefix+"/recover", "")
		p.up("east-6")
		p.awaitWhole("east-6", 5)
	})
}

func TestTheFirstRegionComesBackFromNoRelays(t *testing.T) {
	west := names("west", 1, 3)
	for name, meanwhile := range map[string]func(pods){
		"as it was":            func(pods) {},
		"with no disks":        func(p pods) { p.wipe(founders...) },
		"with no data":         func(p pods) { p.wipeData(founders...) },
		"at other addresses":   func(p pods) { p.move(founders...) },
		"once it is forgotten": func(p pods) { time.Sleep(7 * time.Minute); p.wipe(founders...) },
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			p := install(t, west...)
			p.terminate(founders...)
			time.Sleep(10 * time.Second)
			meanwhile(p)
			p.up(founders...)
			p.read("east-1", "heckler", 4)
			p.awaitWhole("west-1", 6)
		})
	}
}

func TestFoundersWithNoDisksBeginNoClusterBesideAnotherRegion(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t, names("west", 1, 3)...)
		for turn := range 5 {
			p.crash(founders...)
			p.wipe(founders...)
			time.Sleep(3*time.Second + time.Duration(turn)*400*time.Millisecond)
			p.up(founders...)
			p.read("east-1", "heckler", 4)
			p.awaitWhole("west-1", 6)
		}
	})
}

func TestRelaysThatHaveLeftRecoverWhenTheLastMemberIsGone(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t, "east-4")
		p.terminate("east-2")
		p.write("east-1", "later", 4)
		p.terminate("east-1", "east-3")
		p.terminate("east-4")
		if _, err := p.try(t.Context(), p.joiners("east-1")[0]); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a join with no member running: %v", err)
		}
		url := p.HTTP("east-2")
		time.AfterFunc(10*time.Second, func() {
			if code, text := p.request(url, "POST", admin.Prefix+"/recover", ""); code != 200 {
				t.Errorf("recover: %d %s", code, text)
			}
		})
		p.cut("east-2") // which lacks the later rulings
		time.AfterFunc(15*time.Second, func() {
			if code, text := p.request(url, "GET", meetingPath(0)+"/attendees/later/removed", ""); code == 200 {
				t.Errorf("before it has heard the others that waited, it answers %s", text)
			}
			p.cut()
		})
		p.up(founders...)
		p.read("east-2", "later", 4)
		p.awaitWhole("east-1", 3)
		p.write("east-1", "another", 2)
		p.read("east-3", "another", 2)
	})
}

func TestARelayThatIsJoiningRecoversNoClusterThatRuns(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t)
		p.crash("east-2", "east-3")
		j := p.joiners("east-4")[0]
		time.AfterFunc(10*time.Second, func() {
			if code, text := p.request(j.Entry.HTTP.URL, "POST", admin.Prefix+"/recover", ""); code != 503 {
				t.Errorf("recover: %d %s", code, text)
			}
		})
		if _, err := p.try(t.Context(), j); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a join with one voter of three: %v", err)
		}
	})
}

func TestBackupsOfRelaysThatLeftInTurnHaveTheRulings(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, backups := install(t), t.TempDir()
		for _, name := range founders {
			p.terminate(name)
			p.must(os.CopyFS(filepath.Join(backups, name), os.DirFS(p.joiner(name).Entry.DataDir)))
			p.up(name)
			p.awaitWhole(name, 3)
		}
		p.crash(founders...)
		p.wipe(founders...)
		for _, name := range founders {
			p.must(os.CopyFS(p.joiner(name).Entry.DataDir, os.DirFS(filepath.Join(backups, name))))
		}
		p.up(founders...)
		p.read("east-1", "heckler", 4)
	})
}

func TestEmptyDisksWaitForAllOfTheFilesRelaysOrForRecover(t *testing.T) {
	for _, comesBack := range []bool{true, false} {
		relaytest.Run(t, fmt.Sprint(comesBack), func(t *testing.T) {
			p, east := pods{fleet: start(t, 2, 1)}, names("east", 1, 2)
			p.write("west-1", "heckler", 4)
			time.Sleep(2 * time.Second)
			p.crash("east-1", "east-2", "west-1")
			p.wipe(east...)
			p.restart(east...)
			time.Sleep(time.Minute)
			if code, why := p.request(p.HTTP("east-1"), "GET", "/readyz", ""); code == 200 || !strings.Contains(string(why), "west-1") {
				t.Fatalf("without the rulings, /readyz is %d %s", code, why)
			}
			if !comesBack {
				p.call("east-1", "POST", admin.Prefix+"/recover", "")
				p.awaitWhole("east-1", 2)
				return
			}
			p.Restart("west-1")
			p.awaitWhole("east-1", 3)
			p.read("east-1", "heckler", 4)
		})
	}
}

func TestALeaveEndsWhenMostVotersDieDuringIt(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 3, 0)
		f.join("east-4")
		time.Sleep(10 * time.Second)
		time.AfterFunc(300*time.Millisecond, func() { f.cut("east-2", "east-3") })
		f.terminate("east-4")
	})
}

func TestFiveOfSixRelaysServeAfterTheirRacksStoppedInTurn(t *testing.T) {
	known.Bug(t, "bug-racks-that-stop-in-turn", "is not ready", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			f := firstRackStopped(t)
			f.terminate(names("east", 4, 3)...)
			f.restart(names("east", 1, 5)...)
			if time.Sleep(time.Minute); !f.Relays["east-4"].Ready() {
				t.Error("east-4 is not ready")
			}
		})
	})
}

func TestNoRulingIsConfirmedThatOnlyTheLesserRegionHas(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, west := pods{fleet: start(t, 3, 3)}, names("west", 1, 3)
		p.cut(west...)
		time.Sleep(10 * time.Second)
		p.writeOutOfTouch("west-1", "unconfirmed", 1)
		p.write("east-1", "heckler", 1)
		p.crash(west...)
		p.call("east-1", "POST", admin.Prefix+"/recover", "")
		p.awaitWhole("east-1", 3)
		p.read("east-1", "heckler", 1)
		if text := p.call("east-2", "GET", meetingPath(0)+"/attendees/unconfirmed/removed", ""); !strings.Contains(string(text), `"removed":false`) {
			t.Errorf("a removal that was only a hold reads %s", text)
		}
	})
}

func TestTheLesserRegionDecidesAgainAfterRecover(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := pods{fleet: start(t, 3, 3)}
		p.write("east-1", "heckler", 2)
		p.crash(names("east", 1, 3)...)
		time.Sleep(10 * time.Second)
		if code, text := p.request(p.HTTP("west-1"), "POST", meetingPath(0)+"/attendees/heckler/readmit", ""); code/100 == 2 {
			t.Errorf("without most voters a readmission gets %d %s", code, text)
		}
		p.call("west-1", "POST", admin.Prefix+"/recover", "")
		p.awaitWhole("west-1", 3)
		p.refuses("west-2", "heckler", 2)
		p.write("west-3", "another", 2)
		p.read("west-1", "another", 2)
	})
}

// Others learn that it has left before it does, and then send it no more rulings.
func TestALeaverStopsAnsweringForMeetingsWhileItIsStillAMember(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 3, 0)
		f.join("east-4")
		f.goAway("east-4", "ada", 3)
		time.AfterFunc(2*time.Second, func() {
			code, text := f.request(f.HTTP("east-4"), "GET", meetingPath(0)+"/attendees/heckler/removed", "")
			if relay, _ := f.status("east-4").Relay("east-4"); code != 503 || relay.Name == "" {
				t.Errorf("as it hands its sessions on, it answers %d %s", code, text)
			}
		})
		f.terminate("east-4")
	})
}

func TestTheLastMemberReturnsToAClusterThatWentOnWithoutIt(t *testing.T) {
	for _, othersRun := range []bool{true, false} {
		relaytest.Run(t, fmt.Sprint(othersRun), func(t *testing.T) {
			p, others := install(t, "east-4", "west-1"), append(slices.Clone(founders), "west-1")
			p.terminate(founders...)
			p.write("west-1", "in-west", 2)
			p.terminate("west-1")
			p.terminate("east-4")
			url := p.HTTP("east-1")
			time.AfterFunc(10*time.Second, func() { p.request(url, "POST", admin.Prefix+"/recover", "") })
			p.up(others...)
			if members := p.status("east-1").Relays; members[0].Member != members[len(members)-1].Member {
				t.Error("west-1, which nobody asks, was not recovered with the rest")
			}
			p.write("east-1", "later", 2)
			if !othersRun {
				p.crash(others...)
			}
			p.up("east-4")
			if !othersRun {
				p.up(others...)
				p.awaitWhole("east-4", 5)
				time.Sleep(10 * time.Second) // it has served alone, so rulings merge as after a cut
			}
			p.read("east-4", "later", 2)
			p.read("east-1", "in-west", 2)
		})
	}
}

// The operator's word was wrong, so two clusters decide for a while.
func TestTheLastMemberAndAClusterThatWentOnWithoutItMergeTheirRulings(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := shrunkAndStopped(t)
		url := p.HTTP("east-1")
		time.AfterFunc(10*time.Second, func() { p.request(url, "POST", admin.Prefix+"/recover", "") })
		p.up(founders...)
		p.write("east-1", "later", 1)
		p.crash(founders...)
		p.up("east-4")
		p.write("east-4", "alone", 1)
		p.up(founders...)
		p.awaitWhole("east-1", 4)
		time.Sleep(10 * time.Second)
		p.write("east-4", "together", 1)
		for _, who := range []string{"later", "alone", "together"} {
			p.refuses("east-1", who, 1)
			p.refuses("east-4", who, 1)
		}
	})
}

// Nothing leads east to west, which must tell it.
func TestTheFirstRegionsLastMemberServesOnlyOnceItCanHaveBeenTold(t *testing.T) {
	for phase := range 3 {
		relaytest.Run(t, fmt.Sprint(phase), func(t *testing.T) {
			west := names("west", 1, 3)
			p := install(t, west...)
			for _, name := range append(slices.Clone(west), "east-3", "east-2", "east-1") {
				p.terminate(name)
			}
			url, joiners := p.HTTP("west-1"), p.joiners(west...)
			for i := range joiners {
				joiners[i].URLs = append(slices.Clone(joiners[i].URLs), url)
			}
			time.AfterFunc(10*time.Second, func() { p.request(url, "POST", admin.Prefix+"/recover", "") })
			p.joinAs(joiners...)
			p.write("west-1", "later", 2)
			time.Sleep(time.Duration(phase) * 200 * time.Millisecond)
			p.up("east-1")
			p.read("east-1", "later", 2)
		})
	}
}

func TestOneOfThreeRelaysLeavesOnceADeadOneIsTakenOut(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t)
		p.crash("east-1")
		ended, end := context.WithCancel(t.Context())
		end()
		exit := make(chan error, 1)
		go func() { exit <- p.Relays["east-3"].Run(ended) }()
		time.Sleep(membership.DeadAfter + 30*time.Second)
		if len(exit) == 0 {
			t.Fatal("it has not left")
		}
		p.awaitWhole("east-2", 1)
		p.read("east-2", "heckler", 4)
	})
}

func TestANewRelayIsRecoveredWithThoseThatWait(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t)
		p.terminate("east-1", "east-2")
		p.crash("east-3")
		url := p.HTTP("east-2")
		time.AfterFunc(10*time.Second, func() { p.request(url, "POST", admin.Prefix+"/recover", "") })
		p.up("east-1", "east-2", "east-4")
		p.awaitWhole("east-4", 3)
		p.read("east-4", "heckler", 4)
	})
}
