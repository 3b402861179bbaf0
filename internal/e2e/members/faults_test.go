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
	"trunkline/internal/base/cluster"
	"trunkline/internal/membership"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

func TestADeadRelayIsTakenOutAndComesBackAsANewMember(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 2, 0)
		f.join("east-3")
		first := f.status("east-1").Relays[2].Member
		f.Crash("east-3")
		time.Sleep(membership.DeadAfter - 10*time.Second)
		if len(f.status("east-1").Relays) != 3 {
			t.Fatal("it is taken out early")
		}
		f.awaitWhole("east-1", 2)
		f.write("east-1", "heckler", 4)
		f.join("east-3")
		f.read("east-3", "heckler", 4)
		if second := f.status("east-1").Relays[2].Member; first == 0 || second <= first {
			t.Errorf("it was member %d, and is member %d", first, second)
		}
	})
}

func TestRelaysThatAreOnlyCutOffLoseNothing(t *testing.T) {
	for region, membersInTheCut := range map[string]int{"east": 3, "west": 5} { // a whole region is not taken out
		relaytest.Run(t, region, func(t *testing.T) {
			f, apart := start(t, 3, 0), names(region, 4, 2)
			f.join(apart...)
			time.Sleep(10 * time.Second)
			f.cut(apart...)
			time.Sleep(10 * time.Second)
			f.writeOutOfTouch(apart[0], "beyond", 2)
			time.Sleep(membership.DeadAfter + 10*time.Second)
			f.write("east-1", "here", 2)
			if text := f.call("east-1", "GET", meetingPath(0)+"/attendees/beyond/removed", ""); !strings.Contains(string(text), `"removed":false`) {
				t.Errorf("a removal that was only a hold reads %s", text)
			}
			// HTTP still passes, so those that were taken out are joining again.
			active := slices.DeleteFunc(f.status("east-1").Relays, func(r admin.Relay) bool { return r.Stage != cluster.Active })
			if len(active) != membersInTheCut {
				t.Errorf("the cluster has %d active members during the cut", len(active))
			}
			f.cut()
			f.awaitWhole("east-1", 5)
			time.Sleep(10 * time.Second)
			f.read("east-2", "beyond", 2) // the hold's relay has had it decided by now
			f.read(apart[1], "here", 2)
		})
	}
}

func TestOneCommandMendsAClusterThatHasLostMostVoters(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 2, 1)
		f.join("east-3", "west-2")
		time.Sleep(10 * time.Second)
		f.write("east-1", "heckler", 4)
		for _, name := range []string{"east-3", "west-1", "west-2"} {
			f.Crash(name)
		}
		if _, err := f.try(t.Context(), f.joiner("east-4")); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a join with two voters of five: %v", err)
		}
		f.call("east-2", "POST", admin.Prefix+"/recover", "")
		f.join("east-4")
		f.awaitWhole("east-1", 3)
		f.read("east-4", "heckler", 4)
		f.Restart("west-1") // they were not lost after all
		f.join("east-3", "west-2")
		f.awaitWhole("west-2", 6)
	})
}

func TestFoundersBeginAClusterThatNoFileLists(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f, all := describe(t, 0, 0), []string{"east-1", "east-2", "west-1", "west-2"}
		file, joiners := f.Config, []relay.Joiner{}
		for _, name := range all {
			joiners = append(joiners, f.joiner(name))
		}
		for i := range joiners {
			joiners[i].File, joiners[i].URLs, joiners[i].Founders = file, f.Config.URLs(), all[:3]
		}
		if _, err := f.try(t.Context(), joiners[0]); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("one founder of three: %v", err)
		}
		f.joinAs(joiners...)
		f.write("west-2", "heckler", 4)
		f.Crash("east-1")
		f.must(os.RemoveAll(joiners[0].Entry.DataDir))
		f.joinAs(joiners[0])
		f.read("east-1", "heckler", 4)

		f.terminate(all...) // none can leave
		f.joinAs(joiners...)
		f.read("east-2", "heckler", 4)
		f.awaitWhole("west-1", 4)
	})
}

func TestARelayThatCannotJoinIsToldWhy(t *testing.T) {
	for want, spoil := range map[string]func(*relay.Joiner){
		"another key":       func(j *relay.Joiner) { j.Keys = []cluster.Key{{1}} },
		`no region "north"`: func(j *relay.Joiner) { j.Region = "north" },
		"lists east-1":      func(j *relay.Joiner) { j.Entry.Name = "east-1" },
		"east-2 is running": func(j *relay.Joiner) { j.Entry.Name = "east-2" },
		"is not a name":     func(j *relay.Joiner) { j.Entry.Zone = "a b" },
		"data_dir":          func(j *relay.Joiner) { j.Entry.DataDir = "" },
	} {
		relaytest.Run(t, want, func(t *testing.T) {
			f := start(t, 1, 0)
			f.join("east-2")
			j := f.joiner("east-3")
			spoil(&j)
			_, err := f.try(t.Context(), j)
			if _, bad := errors.AsType[relay.BadJoiner](err); !bad || !strings.Contains(err.Error(), want) {
				t.Error(err)
			}
		})
	}
}

// rebuiltFile has all the file's relays stop, and lose their disks, while two that have joined run on.
func rebuiltFile(t *testing.T, listed int, leave bool) *fleet {
	t.Helper()
	f := start(t, listed, 0)
	f.join("east-4", "east-5")
	time.Sleep(5 * time.Second)
	f.write("east-4", "heckler", 4)
	time.Sleep(2 * time.Second)
	for _, name := range names("east", 1, listed) {
		if leave {
			f.call(name, "POST", admin.Prefix+"/relays/"+name+"/leave", "")
		}
		f.Crash(name)
		f.must(os.RemoveAll(f.joiner(name).Entry.DataDir))
	}
	time.Sleep(10 * time.Second)
	return f
}

func TestTheFilesRelaysComeBackEmptyToThoseThatHaveJoined(t *testing.T) {
	for run := range 8 {
		listed, leave, spare := 1+run&2, run%2 == 0, run >= 4
		relaytest.Run(t, fmt.Sprint(listed, " leave=", leave, " spare=", spare), func(t *testing.T) {
			f := rebuiltFile(t, listed, leave)
			for _, name := range names("east", 1, listed) {
				if !spare {
					f.must(os.Remove(filepath.Join(f.Config.SpareDir(), name+".members")))
				}
				f.Restart(name)
			}
			relaytest.Await(t, "east-1 to be ready", f.Relays["east-1"].Ready)
			f.read("east-1", "heckler", 4)
			f.awaitWhole("east-1", listed+2)
		})
	}
}

func TestAClusterThatBeganAgainMergesWithThoseThatHadJoined(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := rebuiltFile(t, 1, true)
		f.crash("east-4", "east-5")
		f.must(os.Remove(filepath.Join(f.Config.SpareDir(), "east-1.members"))) // with its whole machine
		f.Restart("east-1")
		time.Sleep(5 * time.Second)
		f.write("east-1", "meanwhile", 4)
		f.join("east-4", "east-5")
		f.awaitWhole("east-1", 3)
		time.Sleep(5 * time.Second)
		f.read("east-1", "heckler", 4)
		f.read("east-5", "meanwhile", 4)
	})
}
