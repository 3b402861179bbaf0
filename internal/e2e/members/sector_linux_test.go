package members

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

const rulingsLog, postsLog = "moderation/rulings.log", "activity/streams.log"

// spoil has reads of a stopped relay's log give EIO, until mend.
func (f *fleet) spoil(name, log string) (mend func()) {
	f.t.Helper()
	path, whole := filepath.Join(f.joiner(name).Entry.DataDir, log), filepath.Join(f.t.TempDir(), "whole")
	f.must(errors.Join(os.Rename(path, whole), os.Symlink("/proc/self/mem", path)))
	return func() {
		if _, err := os.Readlink(path); err != nil {
			f.t.Errorf("%s has given up its log: %v", name, err)
		}
		f.must(os.Rename(whole, path))
	}
}

// deleteAside does what the status asks, once that is all.
func (f *fleet) deleteAside(name, log string) {
	f.t.Helper()
	time.Sleep(10 * time.Second)
	path := filepath.Join(f.joiner(name).Entry.DataDir, log+".set-aside")
	if troubles := f.status(name).Troubles(); len(troubles) != 1 || !strings.HasSuffix(troubles[0], "delete "+path) {
		f.t.Errorf("the troubles are %q", troubles)
	}
	f.must(os.Remove(path))
}

// launch starts a listed relay, and does not wait for that.
func (f *fleet) launch(name string) <-chan error {
	started, c := make(chan error, 1), f.Config
	go func() {
		running, err := relay.StartListed(f.t.Context(), relaytest.Host(f.t), c, name, slog.New(slog.NewTextHandler(f.t.Output(), nil)))
		if err == nil {
			f.t.Cleanup(func() { f.must(running.Close()) })
		}
		started <- err
	}()
	return started
}

func TestABadSectorInAnyLogIsRefilled(t *testing.T) {
	for _, name := range []string{"east-1", "west-1", "east-3"} {
		relaytest.Run(t, name, func(t *testing.T) {
			f, logs := start(t, 2, 1), 0
			f.join("east-3")
			f.write(name, "heckler", 4)
			f.goAway(name, "ada", 3)
			time.Sleep(time.Minute)
			dir := f.joiner(name).Entry.DataDir
			f.must(fs.WalkDir(os.DirFS(dir), ".", func(log string, _ fs.DirEntry, err error) error {
				if filepath.Ext(log) != ".log" {
					return err
				}
				logs++
				f.Crash(name)
				if f.spoil(name, log); name == "east-3" {
					f.join(name)
				} else {
					f.Restart(name)
				}
				f.deleteAside(name, log)
				f.awaitWhole(name, 4)
				f.read(name, "heckler", 4)
				return nil
			}))
			if logs < 5 {
				t.Errorf("only %d logs were tried", logs)
			}
		})
	}
}

func TestABadSectorAfterAPowerCutKeepsNoClusterDown(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		relaytest.Run(t, fmt.Sprint(size), func(t *testing.T) {
			p, all := pods{fleet: start(t, size, 0)}, names("east", 1, size)
			p.write("east-1", "heckler", 4)
			p.crash(all...)
			p.spoil("east-1", rulingsLog)
			for _, name := range all {
				p.launch(name)
				time.Sleep(5 * time.Second)
			}
			p.deleteAside("east-1", rulingsLog)
			p.awaitWhole("east-2", size)
			p.read("east-1", "heckler", 4)
		})
	}
}

func TestRelaysWaitOutAReadErrorThatNoOtherCanMakeUpFor(t *testing.T) {
	for _, log := range []string{rulingsLog, postsLog} {
		for _, othersAreEmpty := range []bool{false, true} {
			relaytest.Run(t, fmt.Sprint(filepath.Dir(log), " ", othersAreEmpty), func(t *testing.T) {
				p, all := pods{fleet: start(t, 3, 0)}, names("east", 1, 3)
				p.write("east-1", "heckler", 4)
				time.Sleep(2 * time.Second)
				p.crash(all...)
				var mends []func()
				for i, name := range all {
					if othersAreEmpty && i > 0 {
						p.wipe(name)
					} else {
						mends = append(mends, p.spoil(name, log))
					}
					p.launch(name)
				}
				time.Sleep(20 * time.Second)
				for _, mend := range mends {
					mend()
				}
				time.Sleep(2 * time.Second)
				p.awaitWhole("east-1", 3)
				p.read("east-2", "heckler", 4)
			})
		}
	}
}

func TestTheOnlyTwoDisksWithSomeDataWaitOutAReadError(t *testing.T) {
	for _, log := range []string{rulingsLog, postsLog} {
		relaytest.Run(t, filepath.Dir(log), func(t *testing.T) {
			p, east, west := pods{fleet: start(t, 2, 2)}, names("east", 1, 2), names("west", 1, 2)
			p.crash(west...)
			time.Sleep(5 * time.Second)
			p.write("east-1", "heckler", 4)
			p.crash(east...)
			first, second := p.spoil("east-1", log), p.spoil("east-2", log)
			for _, name := range append(west, east...) {
				p.launch(name)
			}
			time.Sleep(20 * time.Second)
			first()
			second()
			time.Sleep(2 * time.Second)
			p.awaitWhole("west-1", 4)
			p.read("east-1", "heckler", 4)
		})
	}
}

func TestARestoredDiskDoesNotMakeUpForAReadError(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, backup := pods{fleet: start(t, 3, 0)}, t.TempDir()
		p.write("east-1", "earlier", 1)
		p.Crash("east-2")
		p.must(os.CopyFS(backup, os.DirFS(p.joiner("east-2").Entry.DataDir)))
		p.Restart("east-2")
		p.awaitWhole("east-2", 3)
		p.Crash("east-3")
		p.write("east-1", "heckler", 1)
		p.crash("east-1", "east-2")
		p.wipe("east-2")
		p.must(os.CopyFS(p.joiner("east-2").Entry.DataDir, os.DirFS(backup)))
		mend := p.spoil("east-1", rulingsLog)
		for _, name := range names("east", 1, 3) {
			p.launch(name)
		}
		time.Sleep(20 * time.Second)
		mend()
		p.awaitWhole("east-2", 3)
		p.read("east-2", "heckler", 1)
	})
}

func TestNoSecondRelaySetsALogAside(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 5, 0)
		f.write("east-1", "heckler", 4)
		f.Crash("east-1")
		f.spoil("east-1", rulingsLog)
		f.Restart("east-1")
		f.Crash("east-5")
		mend := f.spoil("east-5", rulingsLog)
		f.launch("east-5")
		time.Sleep(20 * time.Second)
		f.read("east-1", "heckler", 4)
		if troubles := strings.Join(f.status("east-2").Troubles(), "\n"); !strings.Contains(troubles, rulingsLog+".set-aside") {
			t.Errorf("the troubles are %q", troubles)
		}
		mend()
		f.deleteAside("east-1", rulingsLog)
		f.awaitWhole("east-1", 5)
	})
}

func TestTheFilesOnlyRelayIsRefilledByThoseThatHaveJoined(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 1, 0)
		file := f.Config
		f.join("east-2", "east-3")
		f.Config = file
		f.Crash("east-1")
		f.spoil("east-1", "members/members.log")
		f.Restart("east-1")
		f.deleteAside("east-1", "members/members.log")
		f.awaitWhole("east-1", 3)
	})
}

func TestALoneRelayDoesNotStartWithoutItsRulingsPostsOrVisits(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 1, 0)
		f.write("east-1", "heckler", 4)
		f.goAway("east-1", "ada", 3)
		time.Sleep(time.Minute)
		refused := func() {
			if err := <-f.launch("east-1"); err == nil || !strings.Contains(err.Error(), "move it away") {
				t.Fatalf("its start gives the error %v", err)
			}
		}
		f.Crash("east-1")
		for _, log := range []string{rulingsLog, postsLog, "visits/streams.log"} {
			mend := f.spoil("east-1", log)
			refused()
			mend()
			path := filepath.Join(f.joiner("east-1").Entry.DataDir, log)
			whole, err := os.ReadFile(path)
			f.must(errors.Join(err, os.WriteFile(path, make([]byte, len(whole)), 0o600)))
			refused()
			f.must(os.WriteFile(path, whole, 0o600))
		}
		f.StartAll()
		f.read("east-1", "heckler", 4)
	})
}

func TestALoneRelayDeletesNoLogThatWasMovedAway(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 1, 0)
		f.write("east-1", "heckler", 1)
		f.Crash("east-1")
		path := filepath.Join(f.joiner("east-1").Entry.DataDir, rulingsLog)
		f.must(errors.Join(os.Link(path, path+".damaged"), os.Rename(path, path+".set-aside")))
		f.StartAll()
		time.Sleep(10 * time.Second)
		f.must(errors.Join(os.Remove(path+".damaged"), os.Remove(path+".set-aside")))
	})
}

func TestARelayThatWaitsForALogAnswersProbes(t *testing.T) {
	for _, log := range []string{rulingsLog, "members/members.log"} {
		relaytest.Run(t, filepath.Dir(log), func(t *testing.T) {
			p := pods{fleet: start(t, 3, 0)}
			p.write("east-1", "heckler", 1)
			time.Sleep(10 * time.Second)
			p.crash("east-1", "east-2")
			mend := p.spoil("east-1", log)
			p.launch("east-1")
			time.Sleep(time.Second)
			if code, text := p.request(p.HTTP("east-1"), "GET", "/healthz", ""); code != 200 {
				t.Errorf("/healthz is %d %s", code, text)
			}
			p.waitsFor("east-1", "cannot be read")
			mend()
			time.Sleep(5 * time.Second)
			p.Restart("east-2")
			p.awaitWhole("east-1", 3)
		})
	}
}
