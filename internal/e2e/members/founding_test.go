package members

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/config"
	"trunkline/internal/membership"
	"trunkline/internal/relay/relaytest"
)

// waitsFor wants a relay to be unready, and to name another.
func (f *fleet) waitsFor(name, other string) {
	f.t.Helper()
	if code, why := f.request(f.HTTP(name), "GET", "/readyz", ""); code == 200 || !strings.Contains(string(why), other) {
		f.t.Errorf("without %s, /readyz of %s is %d %s", other, name, code, why)
	}
}

func (p pods) upUnawaited(names ...string) {
	for _, j := range p.joiners(names...) {
		go func() { _, _ = p.try(p.t.Context(), j) }()
	}
}

// shrunkAndStopped has east-4 as its last member.
func shrunkAndStopped(t *testing.T) pods {
	t.Helper()
	p := install(t, "east-4")
	p.terminate(founders...)
	p.terminate("east-4")
	return p
}

// firstRackStopped has east-4 to east-6 running.
func firstRackStopped(t *testing.T) *fleet {
	t.Helper()
	f := start(t, 6, 0)
	time.Sleep(5 * time.Second)
	f.terminate(names("east", 1, 3)...)
	time.Sleep(4 * time.Second)
	return f
}

func TestTheFilesRelaysComeBackEmptyBeforeThoseThatHaveJoined(t *testing.T) {
	for run := range 8 {
		listed, leave, comeBack := 1+run&2, run%2 == 0, run >= 4
		relaytest.Run(t, fmt.Sprint(listed, " leave=", leave, " back=", comeBack), func(t *testing.T) {
			f := rebuiltFile(t, listed, leave)
			f.crash("east-4", "east-5")
			f.restart(names("east", 1, listed)...)
			time.Sleep(20 * time.Second)
			f.waitsFor("east-1", "east-4")
			if !comeBack {
				f.call("east-1", "POST", admin.Prefix+"/recover", "")
				f.awaitWhole("east-1", listed)
				return
			}
			f.join("east-4", "east-5")
			f.awaitWhole("east-1", listed+2)
			f.read("east-1", "heckler", 4)
		})
	}
}

// With no disk and no spare list of members, nothing tells that from a first start.
func TestTheFilesRelaysBeginAgainOnNewMachinesUntilAMemberReturns(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		p := pods{fleet: rebuiltFile(t, 1, false)}
		p.crash("east-4", "east-5")
		p.wipe("east-1")
		p.Restart("east-1")
		time.Sleep(5 * time.Second)
		p.call("east-1", "GET", "/readyz", "")
		p.up("east-4", "east-5")
		time.Sleep(20 * time.Second)
		p.read("east-1", "heckler", 4)
	})
}

// They are all the voters, and most of the relays.
func TestFoundersThatComeBackEmptyDoNotTakeOutTheRelayWithTheRulings(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t, "east-4")
		p.crash(names("east", 1, 4)...)
		p.wipeData(founders...)
		p.upUnawaited(founders...)
		time.Sleep(membership.DeadAfter + 30*time.Second)
		p.waitsFor("east-1", "east-4")
		p.up("east-4")
		p.awaitWhole("east-1", 4)
		p.refuses("east-1", "heckler", 4)
	})
}

func TestADirectoryIsMadeForTheSpareListOfMembers(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := pods{fleet: describe(t, 1, 0)}
		p.Config.SetSpareDir(filepath.Join(t.TempDir(), "new"))
		p.StartAll()
		p.join("east-2")
		p.crash("east-1", "east-2")
		p.wipeData("east-1")
		p.Restart("east-1")
		time.Sleep(5 * time.Second)
		p.waitsFor("east-1", "east-2")
	})
}

func TestAForgottenSpareListYieldsToOneInADataDirectory(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := pods{fleet: rebuiltFile(t, 3, false)}
		p.crash("east-4", "east-5")
		p.wipe("east-1", "east-2")
		p.restart("east-1", "east-2")
		time.Sleep(5 * time.Second)
		spare := filepath.Join(p.Config.SpareDir(), "east-3.members")
		p.must(os.Rename(spare, spare+".kept"))
		p.Restart("east-3")
		time.Sleep(5 * time.Second)
		p.crash("east-3")
		p.wipe("east-3")
		p.must(os.Rename(spare+".kept", spare))
		p.crash("east-1", "east-2")
		p.Restart("east-3")
		time.Sleep(10 * time.Second)
		p.restart("east-1", "east-2")
		p.awaitWhole("east-3", 3)
	})
}

func TestANewKeyBeginsANewClusterInThePlaceOfAnOldOne(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := rebuiltFile(t, 1, false)
		f.crash("east-4", "east-5")
		f.Amend(func(file *config.File) { file.Key = config.NewKey() })
		f.Restart("east-1")
		f.awaitWhole("east-1", 1)
	})
}

func TestFoundersNameTheRelayThatStoppedLast(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := shrunkAndStopped(t)
		p.upUnawaited(founders...)
		time.Sleep(5 * time.Second)
		p.waitsFor("east-3", "start east-4")
		if code, why := p.request(p.HTTP("east-2"), "GET", admin.Prefix+"/status", ""); !strings.Contains(string(why), "start east-4") {
			t.Errorf("the status is %d %s", code, why)
		}
		p.up("east-4")
		p.awaitWhole("east-4", 4)
	})
}

func TestARelayJoinsAfterAPowerCutThoughAVoterIsGone(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, all := install(t, "east-4", "east-5"), names("east", 1, 5)
		p.crash(all...)
		p.up(all[:4]...)
		p.up("east-6")
		p.read("east-6", "heckler", 4)
	})
}

// The five have the same disks as if nothing had happened after the first rack stopped.
func TestFiveOfSixRelaysWaitForARulingThatOnlyTheSixthStillHas(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := firstRackStopped(t)
		f.terminate("east-4")
		dir, snapshots := f.joiner("east-4").Entry.DataDir, t.TempDir()
		logs := []string{"moderation/rulings.log", "decisions/decisions.log"}
		for _, log := range logs {
			f.must(os.Link(filepath.Join(dir, log), filepath.Join(snapshots, filepath.Base(log))))
		}
		f.Restart("east-4")
		time.Sleep(5 * time.Second)
		f.terminate("east-5")
		f.call("east-6", "DELETE", meetingPath(0)+"/attendees/heckler", "")
		f.terminate("east-4", "east-6")
		for _, log := range logs {
			f.must(os.Rename(filepath.Join(snapshots, filepath.Base(log)), filepath.Join(dir, log)))
		}
		f.restart(names("east", 1, 5)...)
		time.Sleep(30 * time.Second)
		f.waitsFor("east-4", "east-6")
		f.Restart("east-6")
		f.awaitWhole("east-4", 6)
		f.refuses("east-4", "heckler", 1)
	})
}

func TestFoundersNameTheOneThatHasNotStarted(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := describe(t, 0, 0)
		p := pods{f, f.Config}
		p.upUnawaited("east-1", "east-3")
		time.Sleep(5 * time.Second)
		p.waitsFor("east-1", "start east-2,")
		p.waitsFor("east-3", "start east-2,")
		if code, why := p.request(p.HTTP("east-1"), "POST", admin.Prefix+"/recover", ""); !strings.Contains(string(why), "--founders") {
			t.Errorf("recover gives %d %s", code, why)
		}
		p.up("east-2")
		p.awaitWhole("east-2", 3)
	})
}

func TestAClusterThatHasShrunkToOneRelayRestartsByItself(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := shrunkAndStopped(t)
		p.up("east-4")
		p.read("east-4", "heckler", 4)
	})
}

func TestARelayThatHasYetToJoinDeniesNoRecording(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := describe(t, 0, 0)
		p := pods{f, f.Config}
		p.upUnawaited("east-1")
		time.Sleep(5 * time.Second)
		if code, why := p.request(p.HTTP("east-1"), "GET", "/v1/recordings/20270110-150025-6cc4530c", ""); code != 503 {
			t.Errorf("it answers %d %s", code, why)
		}
	})
}
