package guard

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/realtime"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webhook"
	"trunkline/protocol"
)

var meetingCount = flag.Int("meetings", 40, "how many meetings TestManyMeetings holds at once; one process can drive some hundreds")

const slowFrames = 200 * time.Millisecond

// smallMeeting is a camera of five frames a second, and a viewer on another relay.
type smallMeeting struct {
	name           string
	sender, viewer *client.Client
	frames         atomic.Int64
	wantKey        atomic.Bool
}

// application counts webhooks by type and meeting, and visits by role and end.
type application struct {
	mu     sync.Mutex
	ids    map[string]bool
	counts map[string]map[string]int
}

func (a *application) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var event webhook.Event
	err := json.NewDecoder(r.Body).Decode(&event)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil || a.ids[event.ID] {
		return
	}
	count := func(kind, meeting string) {
		if a.counts[kind] == nil {
			a.counts[kind] = map[string]int{}
		}
		a.counts[kind][meeting]++
	}
	a.ids[event.ID] = true
	count(event.Type, event.Meeting)
	for _, visit := range event.Visits {
		count(fmt.Sprint(visit.Role, " ", visit.Stays[len(visit.Stays)-1].End), visit.Meeting)
	}
}

// has waits until every meeting has had each kind, and wants it once.
func (a *application) has(t *testing.T, kinds ...string) {
	t.Helper()
	began := time.Now()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		for kind, meetings := range a.counts {
			if t.Failed() {
				t.Logf("%d meetings have had %s", len(meetings), kind)
			}
		}
	}()
	for _, kind := range kinds {
		relaytest.Await(t, kind, func() bool {
			a.mu.Lock()
			defer a.mu.Unlock()
			for meeting, count := range a.counts[kind] {
				if count > 1 {
					t.Fatalf("%s has had %s %d times", meeting, kind, count)
				}
			}
			return len(a.counts[kind]) == *meetingCount
		})
	}
	t.Logf("all had %q %v later", kinds, time.Since(began).Round(time.Millisecond))
}

// starter starts a relay, and returns whether it is ready and how to crash it.
type starter func(c *relaytest.Cluster, name string) (ready func() bool, crash func())

func TestManyMeetings(t *testing.T) {
	t.Setenv("HOOK_SECRET", config.NewKey())
	relaytest.Virtual(t, func(t *testing.T) {
		must(t, holdManyMeetings(t, func(c *relaytest.Cluster, name string) (func() bool, func()) {
			c.Restart(name)
			return c.Relays[name].Ready, func() { c.Crash(name) }
		}))
	})
}

// A process that is killed has no time to write anything.
func TestManyMeetingsInRealTime(t *testing.T) {
	t.Setenv("HOOK_SECRET", config.NewKey())
	realtime.Judge(t, func(t *testing.T) error {
		return holdManyMeetings(t, func(c *relaytest.Cluster, name string) (func() bool, func()) {
			p := c.Spawn(name)
			return func() bool { return p.Holdings().Ready }, func() {
				t.Logf("%s holds %+v", name, p.Holdings())
				p.Kill()
			}
		})
	})
}

// holdManyMeetings crashes the first relay, which reports, while all play. Then every viewer is removed, and every meeting ended.
// It returns an error if somebody cannot join, as on a machine that is short of CPU.
func holdManyMeetings(t *testing.T, start starter) error {
	const size = 6 // one relay of each region is no replica of a meeting
	app := &application{ids: map[string]bool{}, counts: map[string]map[string]int{}}
	receiver := relaytest.Serve(t, app)
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: size}, relaytest.Region{Name: "west", Relays: size})
	c.Amend(func(f *config.File) {
		f.Webhook = &config.Webhook{URL: receiver, SecretEnv: "HOOK_SECRET", Visits: true}
	})
	ready, crash := make([]func() bool, 2*size), make([]func(), 2*size)
	for i, member := range c.Config.Relays {
		ready[i], crash[i] = start(c, member.Name)
	}
	for _, isReady := range ready {
		relaytest.Await(t, "a relay", isReady)
	}
	meetings := make([]smallMeeting, *meetingCount)
	each := func(what string, do func(int, *smallMeeting) error) error {
		var group errgroup.Group
		began := time.Now()
		group.SetLimit(8 + len(meetings)/100)
		for i := range meetings {
			group.Go(func() error { return do(i, &meetings[i]) })
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		t.Logf("%s took %v", what, time.Since(began).Round(time.Millisecond))
		return nil
	}
	relay := func(i int) string { return c.Config.Relays[i%len(ready)].Name }
	err := each("joining", func(i int, m *smallMeeting) error {
		m.name = fmt.Sprint("meeting-", i)
		return m.open(t, c, relay(i), relay(i+1))
	})
	if err != nil {
		return err
	}
	play := func(what string) {
		t.Helper()
		began, before, total := time.Now(), make([]int64, len(meetings)), int64(0)
		for i := range meetings {
			before[i] = meetings[i].frames.Load()
		}
		time.Sleep(time.Duration(1+len(meetings)/500) * time.Second)
		for i := range meetings {
			total += meetings[i].frames.Load() - before[i]
		}
		t.Logf("%s: %.3f of the frames came", what, float64(total)/float64(len(meetings))/float64(time.Since(began)/slowFrames))
		for i := range meetings {
			had := meetings[i].frames.Load()
			relaytest.Await(t, "frames in "+meetings[i].name, func() bool { return had > before[i] || meetings[i].frames.Load() > had })
		}
	}
	app.has(t, webhook.MeetingStarted, webhook.SourceStarted)
	play("all live")
	crash[0]()
	play("from a crash on")
	ready[0], _ = start(c, relay(0))
	relaytest.Await(t, "the first relay", ready[0])
	play("after the restart")

	bearer, err := token.IssueAdmin(c.Config.Key, token.Admin, time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	must(t, each("removing", func(i int, m *smallMeeting) error {
		if err := remove(t, c.HTTP(relay(i+2))+admin.Prefix+"/meetings/"+m.name+"/attendees/viewer", bearer); err != nil {
			return err
		}
		again, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL(relay(i + size))}, Token: c.TokenFor(m.name, "viewer", token.Host)})
		if err == nil {
			again.Close()
		}
		if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Reason != protocol.Removed {
			return fmt.Errorf("somebody who is removed from %s got %w", m.name, err)
		}
		return nil
	}))
	app.has(t, "audience removed")
	if app.mu.Lock(); len(app.counts[webhook.SourceEnded])+len(app.counts[webhook.MeetingEnded]) > 0 {
		t.Errorf("%d sources and %d meetings are said to have ended", len(app.counts[webhook.SourceEnded]), len(app.counts[webhook.MeetingEnded]))
	}
	app.mu.Unlock()
	must(t, each("ending", func(i int, m *smallMeeting) error {
		return remove(t, c.HTTP(relay(i))+admin.Prefix+"/meetings/"+m.name, bearer)
	}))
	app.has(t, "speaker meeting_ended", webhook.SourceEnded, webhook.MeetingEnded, webhook.MeetingStarted, webhook.SourceStarted)
	if app.mu.Lock(); len(app.counts["host removed"]) > 0 {
		t.Errorf("those who were removed have been in %v again", app.counts["host removed"])
	}
	app.mu.Unlock()
	if log, err := os.Stat(filepath.Join(c.Config.Relays[1].DataDir, "moderation", "rulings.log")); err == nil {
		t.Logf("a relay has %d bytes of rulings", log.Size())
	}
	return nil
}

func remove(t *testing.T, url, bearer string) error {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+bearer)
	code, body, err := relaytest.Call(request)
	if err == nil && code/100 != 2 {
		return fmt.Errorf("%s: %d %s", url, code, body)
	}
	return err
}

func (m *smallMeeting) open(t *testing.T, c *relaytest.Cluster, senderAt, viewerAt string) (err error) {
	m.sender, err = relaytest.Join(t.Context(), client.Config{
		Relays: []string{c.URL(senderAt)}, Token: c.TokenFor(m.name, "sender", token.Speaker), Tracks: []client.Track{{Layers: 1}},
		OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { m.wantKey.Store(true) },
	})
	if err != nil {
		return err
	}
	t.Cleanup(m.sender.Close)
	go func() {
		for began, ticks := time.Now(), time.Tick(slowFrames); m.sender.Err() == nil; <-ticks {
			frame := make([]byte, 200)
			if !m.wantKey.Swap(false) {
				frame[0] = 1
			}
			_ = m.sender.WriteFrame(protocol.Camera, protocol.Low, time.Since(began), frame)
		}
	}()
	m.viewer, err = relaytest.Join(t.Context(), client.Config{
		Relays: []string{c.URL(viewerAt)}, Token: c.TokenFor(m.name, "viewer", token.Audience), Slots: 1,
		View: &protocol.View{Stage: &protocol.Tile{Source: m.sender.Source(protocol.Camera)}}, OnFrame: func(client.Frame) { m.frames.Add(1) },
	})
	if err == nil {
		t.Cleanup(m.viewer.Close)
	}
	return err
}
