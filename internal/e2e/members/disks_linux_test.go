package members

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// fill has every write to a running relay's logs fail, until mend.
func (f *fleet) fill(name string) (mend func()) {
	f.t.Helper()
	synctest.Wait()
	dir, err := filepath.EvalSymlinks(f.joiner(name).Entry.DataDir)
	f.must(err)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	f.must(err)
	defer full.Close()
	open, err := os.ReadDir("/proc/self/fd")
	f.must(err)
	var drafts []string
	for _, entry := range open {
		if path, _ := os.Readlink("/proc/self/fd/" + entry.Name()); strings.HasPrefix(path, dir+"/") && strings.HasSuffix(path, ".log") {
			fd, _ := strconv.Atoi(entry.Name())
			f.must(unix.Dup3(int(full.Fd()), fd, unix.O_CLOEXEC))
			f.must(os.RemoveAll(path + ".new")) // the room that it keeps for a rewrite
			f.must(os.MkdirAll(path+".new/in the way", 0o700))
			drafts = append(drafts, path+".new")
		}
	}
	return func() {
		for _, draft := range drafts {
			f.must(os.RemoveAll(draft))
		}
	}
}

func TestOneFullDiskCostsNoPostAndFailsTheStatus(t *testing.T) {
	all := []string{"east-1", "east-2", "west-1"}
	for _, full := range all {
		relaytest.Run(t, full, func(t *testing.T) {
			f := start(t, 2, 1)
			f.write("east-1", "first", 1)
			time.Sleep(2 * time.Second)
			mend := f.fill(full)
			for _, name := range all {
				f.write(name, "on-"+name, 1)
			}
			troubles := f.status("east-1").Troubles()
			if !slices.ContainsFunc(troubles, func(text string) bool { return strings.HasPrefix(text, full+": it cannot save posts") }) {
				t.Errorf("the status has the troubles %q", troubles)
			}
			mend()
			f.awaitWhole("east-1", 3)
		})
	}
}

func TestARelayLeavesAndReturnsBesideAFullDisk(t *testing.T) {
	for _, size := range []int{3, 6} {
		for _, full := range names("east", 1, size) {
			relaytest.Run(t, fmt.Sprint(full, " of ", size), func(t *testing.T) {
				f := start(t, size, 0)
				f.join("east-7")
				f.write("east-7", "first", 4)
				time.Sleep(10 * time.Second)
				f.fill(full)
				f.Attend("east-7", protocol.Message{Type: protocol.Join, Token: f.Token("ada", token.Audience)}).Must(protocol.Message{Type: protocol.Leave})
				f.write("east-7", "heckler", 4)
				away := f.goAway("east-7", "grace", 3)
				f.terminate("east-7")
				time.Sleep(5 * time.Second)
				if _, stays := f.status("east-1").Relay("east-7"); stays {
					t.Error("it is still a member")
				}
				f.join("east-8")
				f.read("east-8", "heckler", 4)
				f.comeBack("east-8", away, 3)
			})
		}
	}
}

func TestAFullDiskIsNotMadeAVoter(t *testing.T) {
	for _, full := range []string{"east-1", "west-1"} {
		relaytest.Run(t, full, func(t *testing.T) {
			f := start(t, 1, 1)
			f.join("east-2")
			time.Sleep(10 * time.Second)
			f.fill(full)
			f.Crash("east-2")
			time.Sleep(20 * time.Second)
			for _, name := range []string{"east-1", "west-1"} {
				f.call(name, "POST", "/api/v1/recover", "")
				time.Sleep(5 * time.Second)
			}
			f.join("east-3", "east-4")
		})
	}
}

func TestAVoterThatOnceFellSilentTakesOverFromThoseThatLeave(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t)
		mend := p.fill("east-3")
		p.up("east-4")
		time.Sleep(time.Minute)
		mend()
		p.awaitWhole("east-3", 4)
		p.terminate("east-1", "east-2", "east-4")
		p.awaitWhole("east-3", 1)
		p.up("east-5")
	})
}

func TestARelayWhoseOwnDiskIsFullLeaves(t *testing.T) {
	for _, name := range founders {
		relaytest.Run(t, name, func(t *testing.T) {
			p := install(t)
			p.fill(name)
			p.write(name, "another", 4)
			p.terminate(name)
			p.wipe(name)
			stays := founders[(slices.Index(founders, name)+1)%len(founders)]
			p.awaitWhole(stays, 2)
			p.up(name)
			p.read(name, "another", 4)
		})
	}
}

func TestTheStatusTellsOfADiskThatIsLostWhileNothingIsWritten(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 3, 0)
		f.awaitWhole("east-1", 3)
		time.Sleep(time.Minute)
		dir := f.joiner("east-2").Entry.DataDir
		f.must(os.Rename(dir, dir+".unmounted"))
		if troubles := f.status("east-1").Troubles(); len(troubles) != 1 || !strings.HasPrefix(troubles[0], "east-2: it cannot save") {
			t.Errorf("the status has the troubles %q", troubles)
		}
		f.must(os.Rename(dir+".unmounted", dir))
		f.awaitWhole("east-1", 3)
	})
}
