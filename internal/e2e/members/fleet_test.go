package members

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// fleet is a cluster whose Config also has the entries of the relays that have joined.
type fleet struct {
	*relaytest.Cluster
	t   *testing.T
	dir string
}

func virtual(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	relaytest.Virtual(t, test)
}

// describe lists so many relays in each of the regions east and west.
func describe(t *testing.T, east, west int) *fleet {
	t.Helper()
	return &fleet{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: east}, relaytest.Region{Name: "west", Relays: west}), t, t.TempDir()}
}

func start(t *testing.T, east, west int) *fleet {
	t.Helper()
	f := describe(t, east, west)
	f.StartAll()
	return f
}

func (f *fleet) crash(names ...string) {
	for _, name := range names {
		f.Crash(name)
	}
}

func (f *fleet) restart(names ...string) {
	for _, name := range names {
		f.Restart(name)
	}
}

func (f *fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func names(region string, first, count int) (all []string) {
	for i := range count {
		all = append(all, fmt.Sprint(region, "-", first+i))
	}
	return all
}

// joiner has only the key and one address. A name keeps its sockets and its disk.
func (f *fleet) joiner(name string) relay.Joiner {
	entry, err := f.Config.Relay(name)
	if err != nil {
		free := func() config.Address { return config.Address{AddrPort: relaytest.Network(f.t).FreePort()} }
		entry = config.Relay{Name: name, DataDir: filepath.Join(f.dir, name), Link: config.Link{Listen: free()}, Media: config.Media{Listen: free()}}
		entry.HTTP.Listen, entry.Link.Advertise = free(), entry.Link.Listen
		entry.HTTP.URL = "http://" + entry.HTTP.Listen.String()
		f.Config = new(*f.Config)
		f.Config.Relays = append(slices.Clip(f.Config.Relays), entry)
	}
	region, _, _ := strings.Cut(name, "-")
	return relay.Joiner{Entry: entry, Region: region, URLs: f.Config.URLs()[:1], Keys: f.Config.Keys()}
}

func (f *fleet) try(ctx context.Context, j relay.Joiner) (*relay.Relay, error) {
	ctx, cancel := context.WithTimeout(ctx, relaytest.Patience)
	defer cancel()
	running, err := relay.Join(ctx, relaytest.Host(f.t), j, slog.New(slog.NewTextHandler(f.t.Output(), nil)))
	if err == nil {
		f.t.Cleanup(func() { f.must(running.Close()) })
	}
	return running, err
}

// join starts relays all at once, and waits until they are ready.
func (f *fleet) join(names ...string) {
	f.t.Helper()
	var joiners []relay.Joiner
	for _, name := range names {
		joiners = append(joiners, f.joiner(name))
	}
	f.joinAs(joiners...)
}

func (f *fleet) joinAs(joiners ...relay.Joiner) {
	f.t.Helper()
	began, running, failures := time.Now(), make([]*relay.Relay, len(joiners)), make([]error, len(joiners))
	var all sync.WaitGroup
	for i, j := range joiners {
		all.Go(func() { running[i], failures[i] = f.try(f.t.Context(), j) })
	}
	all.Wait()
	for i, j := range joiners {
		f.must(failures[i])
		f.Relays[j.Entry.Name] = running[i]
		relaytest.Await(f.t, j.Entry.Name+" to be ready", running[i].Ready)
	}
	f.t.Logf("%d relays were ready in %v", len(joiners), time.Since(began))
}

// terminate does what SIGTERM does, to all at once, and returns how long they took to exit.
func (f *fleet) terminate(names ...string) time.Duration {
	f.t.Helper()
	ended, end := context.WithCancel(f.t.Context())
	end()
	began, exits := time.Now(), make(chan error, len(names))
	for _, name := range names {
		running := f.Relays[name]
		go func() { exits <- running.Run(ended) }()
	}
	for range names {
		select {
		case err := <-exits:
			f.must(err)
		case <-time.After(relaytest.Patience):
			f.t.Fatal("a relay does not exit")
		}
	}
	f.t.Logf("%d relays exited in %v", len(names), time.Since(began))
	return time.Since(began)
}

func (f *fleet) cut(names ...string) {
	var links []netip.AddrPort
	for _, name := range names {
		links = append(links, f.joiner(name).Entry.Link.Listen.AddrPort)
	}
	relaytest.Network(f.t).Cut(links...)
}

// call wants a success from the API, and returns its body.
func (f *fleet) call(name, method, path, body string) []byte {
	f.t.Helper()
	code, text := f.request(f.HTTP(name), method, path, body)
	if code/100 != 2 {
		f.t.Fatalf("%s %s on %s: %d %s", method, path, name, code, text)
	}
	return text
}

func (f *fleet) request(url, method, path, body string) (code int, text []byte) {
	f.t.Helper()
	bearer, err := token.IssueAdmin(f.Config.Key, token.Admin, time.Now().Add(time.Hour))
	f.must(err)
	request, err := http.NewRequestWithContext(f.t.Context(), method, url+path, strings.NewReader(body))
	f.must(err)
	request.Header.Set("Authorization", "Bearer "+bearer)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	f.must(err)
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	f.must(err)
	return response.StatusCode, text
}

func (f *fleet) status(name string) *admin.Status {
	f.t.Helper()
	status := new(admin.Status)
	f.must(json.Unmarshal(f.call(name, "GET", admin.Prefix+"/status", ""), status))
	return status
}

// awaitWhole waits until one relay sees so many, and no trouble.
func (f *fleet) awaitWhole(name string, relays int) {
	f.t.Helper()
	relaytest.Await(f.t, fmt.Sprint("a whole cluster of ", relays), func() bool {
		time.Sleep(200 * time.Millisecond)
		status := f.status(name)
		return len(status.Relays) == relays && len(status.Troubles()) == 0
	})
}

// meetings are enough to be on every relay's partitions.
const meetings = 24

func meetingPath(number int) string { return fmt.Sprint(admin.Prefix, "/meetings/meeting-", number) }

// write removes somebody from each of some meetings, and posts that name.
func (f *fleet) write(on, who string, meetings int) {
	f.t.Helper()
	for i := range meetings {
		f.call(on, "DELETE", meetingPath(i)+"/attendees/"+who, "")
		f.call(on, "POST", meetingPath(i)+"/activity", fmt.Sprintf(`{"type": "post", "item": {"kind": "chat", "text": %q}}`, who))
	}
}

// writeOutOfTouch is write on a relay that takes no post but a caption.
func (f *fleet) writeOutOfTouch(on, who string, meetings int) {
	f.t.Helper()
	for i := range meetings {
		code, text := f.request(f.HTTP(on), "DELETE", meetingPath(i)+"/attendees/"+who, "")
		if code != http.StatusServiceUnavailable || !strings.Contains(string(text), `"held":true`) {
			f.t.Errorf("a removal on %s gets %d %s", on, code, text)
		}
		code, text = f.request(f.HTTP(on), "POST", meetingPath(i)+"/activity", `{"type": "post", "item": {"kind": "chat", "text": "refused"}}`)
		if code != http.StatusServiceUnavailable || !strings.Contains(string(text), "nothing was done") {
			f.t.Errorf("a chat line on %s gets %d %s", on, code, text)
		}
		f.call(on, "POST", meetingPath(i)+"/activity", fmt.Sprintf(`{"type": "post", "item": {"kind": "caption", "language": "en", "text": %q}}`, who))
	}
}

// read checks what write has saved.
func (f *fleet) read(on, who string, meetings int) {
	f.t.Helper()
	f.refuses(on, who, meetings)
	for i := range meetings {
		if posts := f.call(on, "GET", meetingPath(i)+"/activity", ""); !strings.Contains(string(posts), `"`+who+`"`) || strings.Contains(string(posts), `"refused"`) {
			f.t.Errorf("%s lacks the post %q in meeting %d, or has a refused one: %s", on, who, i, posts)
		}
	}
}

func (f *fleet) refuses(on, who string, meetings int) {
	f.t.Helper()
	for i := range meetings {
		reply := f.Dial(on).Ask(protocol.Message{Type: protocol.Join, Token: f.TokenFor(fmt.Sprint("meeting-", i), who, token.Audience)})
		if reply.Reason != protocol.Removed {
			f.t.Errorf("%s lets %s into meeting %d: %s %s %s", on, who, i, reply.Type, reply.Reason, reply.Detail)
		}
	}
}

func (f *fleet) speak(on, who string) *relaytest.Speaker {
	f.t.Helper()
	speaker, err := relaytest.Speak(f.t.Context(), client.Config{Relays: []string{f.URL(on)}, Token: f.Token(who, token.Speaker)})
	f.must(err)
	f.t.Cleanup(func() { speaker.Close() })
	return speaker
}

// goAway saves a view, hangs up, and returns what resumes that session.
func (f *fleet) goAway(on, who string, version uint64) protocol.Message {
	f.t.Helper()
	join := protocol.Message{Type: protocol.Join, Token: f.Token(who, token.Audience)}
	s := f.Attend(on, join)
	s.Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: version}})
	join.Resume = s.Expect(protocol.Answer).Resume
	f.must(s.Socket.CloseNow())
	return join
}

func (f *fleet) comeBack(on string, join protocol.Message, version uint64) *relaytest.Signal {
	f.t.Helper()
	s := f.Attend(on, join)
	if view := s.Must(protocol.Message{Type: protocol.Recall}).View; view == nil || view.Version != version {
		f.t.Errorf("a session comes back with the view %+v, not version %d", view, version)
	}
	return s
}
