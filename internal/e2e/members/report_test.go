package members

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/visits/visitreport"
)

const reportPath = admin.Prefix + "/meetings/" + relaytest.Meeting + "/report"

func (f *fleet) attend(on, who string) *client.Client {
	f.t.Helper()
	c, err := relaytest.Join(f.t.Context(), client.Config{Relays: []string{f.URL(on)}, Token: f.Token(who, token.Audience)})
	f.must(err)
	f.t.Cleanup(c.Close)
	return c
}

func (f *fleet) report(on string) (r visitreport.Report) {
	f.t.Helper()
	f.must(json.Unmarshal(f.call(on, "GET", reportPath, ""), &r))
	return r
}

func TestAReportOutlastsARegionThatLeavesAndADiskThatIsLost(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f, west := start(t, 2, 0), names("west", 1, 2)
		f.join(west...)
		devices := []*client.Client{f.attend("west-1", "ada"), f.attend("west-2", "ada"), f.attend("west-2", "bo")}
		time.Sleep(2 * time.Second)
		for _, device := range devices {
			device.Close()
		}
		f.terminate(west...)
		f.awaitWhole("east-1", 2)
		f.Crash("east-1")
		f.must(os.RemoveAll(filepath.Join(f.joiner("east-1").Entry.DataDir, "visits")))
		f.restartListed(2, 0)
		if r := f.report("east-1"); r.All.People != 2 || r.Visits != 3 || r.Peak != 2 || r.All.Seconds < 4 || r.All.Seconds > 5 || len(r.Lacks) > 0 {
			t.Errorf("got %+v", r)
		}
	})
}

func TestAReportSaysWhatACrashHasCost(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 5, 0)
		f.attend("east-4", "ada")
		early := f.attend("east-4", "bo")
		time.Sleep(10 * time.Second)
		early.Close()
		time.Sleep(6 * time.Second)
		f.Crash("east-4")
		f.must(os.RemoveAll(f.joiner("east-4").Entry.DataDir))
		time.Sleep(10 * time.Second)
		if r := f.report("east-5"); !strings.Contains(strings.Join(r.Lacks, ""), "No answer came from east-4") {
			t.Errorf("it lacks %q", r.Lacks)
		}
		f.Restart("east-4")
		f.awaitWhole("east-4", 5)
		r := f.report("east-4")
		if r.All.People != 2 || r.Visits != 2 || r.Present != 1 || r.All.RelaysLost != 1 || r.All.Seconds < 36 || len(r.Lacks) != 1 || r.Outages[0].Connections != 1 {
			t.Errorf("got %+v", r)
		}
	})
}

func TestAnOldDiskUndoesNoDeletionOfVisits(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 3, 0)
		gone, stays := f.attend("east-3", "forgotten"), f.attend("east-1", "stays")
		time.Sleep(time.Second)
		gone.Close()
		time.Sleep(6 * time.Second)
		onDisks := func() (count int) {
			for _, name := range names("east", 1, 3) {
				saved, err := os.ReadFile(filepath.Join(f.joiner(name).Entry.DataDir, "visits/streams.log"))
				f.must(err)
				count += min(1, bytes.Count(saved, []byte("forgotten")))
			}
			return count
		}
		if onDisks() != 3 {
			t.Fatalf("the name is on %d disks", onDisks())
		}
		f.Crash("east-3")
		f.call("east-2", "DELETE", reportPath, "")
		time.Sleep(6 * time.Second)
		stays.Close()
		f.restartListed(3, 0)
		if r := f.report("east-3"); r.All.People != 1 || r.All.Seconds < 13 {
			t.Errorf("got %+v", r)
		}
		time.Sleep(70 * time.Second)
		if onDisks() > 0 {
			t.Error("a disk still has the name")
		}
	})
}
