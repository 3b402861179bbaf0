package members

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

func TestARelayWithNoFileFollowsAReloadAndARotation(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 1, 0)
		f.join("west-1")
		fresh := config.NewKey()
		for _, step := range []func(*config.File){
			func(file *config.File) { file.FrameAncestors = []string{"https://intranet.example.com"} },
			func(file *config.File) { file.Key += " " + fresh },
			func(file *config.File) { file.Key = fresh + " " + strings.Fields(file.Key)[0] },
			func(file *config.File) { file.Key = fresh },
		} {
			f.Amend(step)
			f.must(f.Relays["east-1"].Reload(f.Config))
			if len(f.status("east-1").Troubles()) == 0 {
				t.Error("the status shows no difference")
			}
			f.must(f.Relays["west-1"].ReloadKeys(f.Config.Keys()))
			relaytest.Await(t, "the same settings", func() bool {
				status := f.status("east-1")
				status.Expect(f.Config)
				return len(status.Relays) == 2 && len(status.Troubles()) == 0
			})
		}
	})
}

func TestTheStatusComparesEverySetting(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secret, []byte(config.NewKey()), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*config.File){
		"recordings.keep_days": func(file *config.File) { file.Recordings.KeepDays = new(365) },
		"trunks":               func(file *config.File) { file.Trunks[0].DSCP = 34 }, // to a region that lists no relay
		"regions":              func(file *config.File) { file.Regions[1].Transit = new(false) },
		"limits":               func(file *config.File) { file.Limits.MaxSources = 7 },
		"webhook":              func(file *config.File) { file.Webhook = &config.Webhook{URL: "http://127.0.0.1:1", SecretFile: secret} },
		"recordings.s3": func(file *config.File) {
			file.Recordings.S3 = &config.S3{Endpoint: "http://127.0.0.1:1", Bucket: "tapes", AccessKey: "a", SecretFile: secret}
		},
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			f := describe(t, 2, 0)
			f.Amend(func(file *config.File) { file.Regions[0].Relays[0].Limits.MaxAttendees = 9 })
			f.StartAll()
			f.awaitWhole("east-1", 2)
			f.Amend(change)
			for range 2 {
				status := f.status("east-1")
				status.Expect(f.Config)
				if troubles := status.Troubles(); len(troubles) != 1 || !strings.Contains(troubles[0], "`"+name+"`") {
					t.Errorf("the troubles are %q", troubles)
				}
				status.ExpectRestarts()
				if restarts := name == "limits" || name == "webhook" || name == "recordings.s3"; restarts != (len(status.Troubles()) == 0) {
					t.Errorf("between restarts the troubles are %q", status.Troubles())
				}
				f.must(f.Relays["east-1"].Reload(f.Config))
			}
		})
	}
}

func TestARelayWithNoFileFollowsAfterItsSponsorHasLeft(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := install(t, "east-4")
		j := p.joiner("east-5")
		j.URLs = []string{p.HTTP("east-4")}
		p.joinAs(j)
		p.terminate("east-4")
		entries := p.Config
		p.Amend(func(file *config.File) { file.FrameAncestors = []string{"https://intranet.example.com"} })
		for _, name := range founders {
			p.must(p.Relays[name].Reload(p.Config))
		}
		p.Config = entries
		p.awaitWhole("east-1", 4)
	})
}

func TestTheStatusMissesListedRelaysThatHaveStoppedTogether(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f, rack := start(t, 6, 0), names("east", 4, 3)
		time.Sleep(10 * time.Second)
		f.terminate(rack...)
		time.Sleep(10 * time.Second)
		status := f.status("east-1")
		status.Expect(f.Config)
		if troubles := strings.Join(status.Troubles(), "\n"); !strings.Contains(troubles, strings.Join(rack, ", ")) {
			t.Errorf("the troubles are %q", troubles)
		}
		for _, name := range rack {
			f.Restart(name)
		}
		f.awaitWhole("east-1", 6)
	})
}

func TestARelayWithNoFileRestartsWhileItsSponsorIsDown(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 3, 0)
		f.join("east-4")
		time.Sleep(time.Second)
		f.Crash("east-1")
		f.Crash("east-4")
		sponsors := filepath.Join(f.dir, "east-4", "sponsors")
		text, err := os.ReadFile(sponsors)
		f.must(errors.Join(err, os.WriteFile(sponsors, append(text, "\nhttp://[damaged"...), 0o600)))
		f.join("east-4")
	})
}

func TestAJoinerCannotTakeAListedRelaysAddress(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 3, 0)
		j := f.joiner("east-4")
		j.Entry.Link.Advertise = f.Config.Relays[1].Link.Advertise
		_, err := f.try(t.Context(), j)
		if _, bad := errors.AsType[relay.BadJoiner](err); !bad || !strings.Contains(err.Error(), "east-2 is running") {
			t.Error(err)
		}
	})
}

// The others with no file have yet to follow the change.
func TestARelayWithNoFileRestartsWithTheSettingsOfOneThatReadsIt(t *testing.T) {
	for _, joinIsDown := range []bool{false, true} {
		relaytest.Run(t, fmt.Sprint(joinIsDown), func(t *testing.T) {
			f := start(t, 2, 0)
			f.join(names("east", 3, 6)...)
			entries := f.Config
			f.Amend(func(file *config.File) { file.Limits.MaxSources = 7 })
			want := f.Config.Digests()["limits"]
			f.Restart("east-1")
			f.Restart("east-2")
			f.Config = entries
			if joinIsDown {
				f.must(f.Relays["east-1"].Close())
			}
			for range 10 {
				f.must(f.Relays["east-3"].Close())
				running, err := f.try(t.Context(), f.joiner("east-3"))
				f.must(err)
				f.Relays["east-3"] = running
				if self, _ := f.status("east-3").Relay("east-3"); self.Health.Digests["limits"] != want {
					t.Fatal("it has started with the old limits")
				}
			}
		})
	}
}

func TestARelayWithNoFileTakesNoKeepDaysThatItsSponsorHasRefused(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := describe(t, 1, 0)
		text, err := os.ReadFile(f.File())
		f.must(err)
		for _, days := range []string{"365\n", "3"} {
			f.must(os.WriteFile(f.File(), append(text, "recordings:\n  keep_days: "+days...), 0o600))
			f.Config, err = config.Load(f.File())
			f.must(err)
			f.StartAll()
		}
		f.join("east-2")
		f.awaitWhole("east-1", 2)
	})
}
