package relay

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/config"
	"trunkline/internal/store/custody"
	"trunkline/internal/store/disklog"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

// A failed read proves no loss, and relays that share storage can all have one at once. Any two disks may be the only ones
// with some data. So a relay does without a log only while every other relay runs with a whole disk, and never deletes it.

const (
	// These two begin what other relays look for in the status.
	refillingRisk = "its disk is still being refilled"
	asideRisk     = "it has set aside a log that it could not read"

	awaitsLog  = "a file on its disk cannot be read, and other relays cannot refill it yet: see its log"
	damageCure = "restore it from a backup, or move it away to do without it"
)

const rulingsLog, sessionsLog = "moderation/rulings.log", "sessions.log"

// irreplaceable are the logs that no client restates.
var irreplaceable = []string{rulingsLog, "activity/streams.log", "visits/streams.log"}

// damage is what a relay's disk lacked at its start.
type damage struct {
	lost   bool        // its rulings
	copied bool        // it may be from a backup
	doubt  atomic.Bool // they were lost or a copy, and the relay has not been ready since
	aside  atomic.Pointer[[]string]
}

// mendLogs waits until each log can be read, or has been set aside. Meanwhile it answers health checks.
func (r *Relay) mendLogs(ctx context.Context, host schedule.Host, known *config.Cluster) error {
	if len(disklog.Unreadable(r.self.DataDir)) == 0 {
		return nil
	}
	mux := http.NewServeMux()
	registerProbes(mux, func() string { return awaitsLog })
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { http.Error(w, awaitsLog, http.StatusServiceUnavailable) })
	stop, err := r.serveWhileWaiting(host, mux)
	if err != nil {
		return err
	}
	defer stop()
	var urls, unreadable []string
	for _, other := range known.Relays {
		if other.Name != r.name {
			urls = append(urls, other.HTTP.URL)
		}
	}
	err = r.clusterAt(urls).AwaitRefill(ctx, r.member, r.log, func() error {
		unreadable = disklog.Unreadable(r.self.DataDir)
		if len(unreadable) == 0 {
			return nil
		}
		return fmt.Errorf("read %s: %w: if that lasts, %s", strings.Join(unreadable, ", "), disklog.ErrUnreadable, damageCure)
	})
	for _, path := range unreadable {
		if err == nil {
			r.log.Error("a log cannot be read, so it is set aside and fetched from other relays: check this disk", "log", path)
			err = disklog.SetAside(path)
		}
	}
	return err
}

// noteDamage fails if a log is damaged that only another relay could replace, and there is none.
func (r *Relay) noteDamage(alone bool) error {
	for _, log := range irreplaceable {
		if path := filepath.Join(r.self.DataDir, log); alone && contentsOf(path).Corrupt {
			return fmt.Errorf("%s is damaged, and there is no other relay: %s", path, damageCure)
		}
	}
	aside := disklog.Aside(r.self.DataDir)
	rulings := contentsOf(filepath.Join(r.self.DataDir, rulingsLog))
	r.damage.lost = len(rulings.Frames) == 0
	r.damage.doubt.Store(r.damage.lost || rulings.Copied)
	r.damage.copied = r.damage.doubt.Load() || contentsOf(filepath.Join(r.self.DataDir, sessionsLog)).Copied // rsync leaves a log that has not changed
	r.damage.aside.Store(&aside)
	return nil
}

func contentsOf(log string) disklog.Contents {
	contents, _ := disklog.Read(log) // its store reports that
	return contents
}

// refilling reports whether this relay is yet to get back the rulings that its disk has lost.
func (r *Relay) refilling() bool {
	return r.backbone.Load() == nil || r.damage.lost && !isClosed(r.moderation.Current())
}

func (r *Relay) damageCustody() custody.State {
	if aside := *r.damage.aside.Load(); len(aside) > 0 {
		return custody.State{Thin: asideRisk + ", which no erasure reaches: check its disk, and once all else is well delete " + strings.Join(aside, ", ")}
	} else if r.damage.doubt.Load() {
		return custody.State{Thin: refillingRisk}
	}
	return custody.State{}
}

// canRefill is unsure of other relays that are not ready, since an earlier release does not say that it is being refilled.
func (r *Relay) canRefill(ctx context.Context, name string) (can bool, unsure []string) {
	service := r.admin.Load()
	if service == nil {
		return false, nil
	}
	relays := service.Relays(ctx)
	for _, relay := range relays {
		if isUnready(relay) && relay.Name != name && relay.Name != r.name {
			unsure = append(unsure, relay.Name)
		}
	}
	return othersAreWhole(relays, name), unsure
}

func isUnready(relay admin.Relay) bool { return relay.Health == nil || !relay.Health.Ready }

func othersAreWhole(relays []admin.Relay, name string) bool {
	others := slices.DeleteFunc(relays, func(relay admin.Relay) bool { return relay.Name == name })
	return len(others) > 0 && !slices.ContainsFunc(others, func(relay admin.Relay) bool {
		return relay.Health == nil || slices.ContainsFunc(relay.Health.Risks, func(risk string) bool {
			return risk == refillingRisk || strings.HasPrefix(risk, asideRisk)
		})
	})
}

// watchAside sees when an operator has deleted the logs that were set aside.
func (r *Relay) watchAside(ctx context.Context) {
	for len(*r.damage.aside.Load()) > 0 && mono.Sleep(ctx, time.Second) {
		r.damage.aside.Store(new(disklog.Aside(r.self.DataDir)))
	}
}
