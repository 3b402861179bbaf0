package admin_test

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// talker is a Go client that notes the texts which it is handed.
type talker struct {
	*client.Client
	mu    sync.Mutex
	fresh []string
}

func newTalkingWorld(t *testing.T) *world {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	return w
}

func (w *world) talk(relay, subject string, role token.Role) *talker {
	who, config := new(talker), w.client(relay, subject, role)
	config.OnActivity = func(news client.News) {
		who.mu.Lock()
		defer who.mu.Unlock()
		for _, item := range news.Fresh {
			who.fresh = append(who.fresh, item.Text)
		}
	}
	who.Client = must(relaytest.Join(w.t.Context(), config))
	w.t.Cleanup(who.Close)
	return who
}

func (who *talker) handed() []string {
	who.mu.Lock()
	defer who.mu.Unlock()
	return slices.Clone(who.fresh)
}

// activity calls the API at the meeting's /activity, with a suffix.
func (w *world) activity(method, suffix, body string, want int) string {
	w.t.Helper()
	path := meetingPath + "/activity" + suffix
	request := must(http.NewRequestWithContext(w.t.Context(), method, w.HTTP(w.Config.Relays[len(w.Config.Relays)-1].Name)+admin.Prefix+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+w.admin)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		w.t.Fatal(err)
	}
	defer response.Body.Close()
	reply := string(must(io.ReadAll(response.Body)))
	if response.StatusCode != want {
		w.t.Fatalf("%s %s gets %d: %s", method, body, response.StatusCode, reply)
	}
	if suffix != ".csv" {
		conforms(w.t, method, path, want, reply)
	}
	return reply
}

// onDisk reports whether any file of any relay's activity has a text.
func (w *world) onDisk(text string) bool {
	return slices.ContainsFunc(w.Config.Relays, func(relay config.Relay) bool {
		dir := os.DirFS(relay.DataDir)
		return slices.ContainsFunc(must(fs.Glob(dir, "activity/*")), func(name string) bool {
			saved, _ := fs.ReadFile(dir, name) // a draft may have gone
			return strings.Contains(string(saved), text)
		})
	})
}

func TestChatGoesOnThroughACrashWithALostDisk(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := newTalkingWorld(t)
		ada, bo, cy := w.talk("east-1", "ada", token.Host), w.talk("east-1", "bo", token.Audience), w.talk("west-1", "cy", token.Audience)
		poll := must(ada.Post(t.Context(), protocol.Item{Kind: protocol.Poll, Text: "Tea?", Options: []string{"Yes", "No"}}))
		want, crashed := []string{"Tea?"}, make(chan string, 1)
		for i := range 120 {
			if i == 110 {
				go func(home string) { w.Crash(home); crashed <- home }(bo.Relay().Name)
			}
			want = append(want, fmt.Sprint(i))
			must(bo.Post(t.Context(), protocol.Item{Kind: protocol.Chat, Text: fmt.Sprint(i)}))
			must(0, bo.Vote(t.Context(), poll, 1+i%2))
			time.Sleep(400 * time.Millisecond)
		}
		victim := <-crashed
		must(0, os.RemoveAll(must(w.Config.Relay(victim)).DataDir))
		w.Restart(victim)
		relaytest.Await(t, "the restart", w.Relays[victim].Ready)
		late := w.talk(victim, "bo", token.Audience)
		relaytest.Await(t, "the history", func() bool { return late.Choice(poll) == 2 })
		if more := must(late.LoadEarlier(t.Context())); more || len(late.Items(protocol.Chat)) != 120 {
			t.Errorf("a latecomer has %d lines", len(late.Items(protocol.Chat)))
		}
		for _, who := range []*talker{ada, bo, cy} {
			relaytest.Await(t, "the totals", func() bool { return slices.Equal(who.Items(protocol.Poll)[0].Votes, []int{0, 1}) })
			if !slices.Equal(who.handed(), want) {
				t.Errorf("a client was handed %q", who.handed())
			}
		}
	})
}

func TestWhoComesOnStageSeesItsLinesUntilTheyAreSentBack(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := newTalkingWorld(t)
		ada, bo := w.talk("east-1", "ada", token.Host), w.talk("west-1", "bo", token.Audience)
		must(ada.Post(t.Context(), protocol.Item{Kind: protocol.Chat, Text: "psst", Backstage: true}))
		must(0, ada.SetRules(t.Context(), protocol.Rules{StageChat: true}))
		relaytest.Await(t, "the rules", func() bool { return bo.Rules().StageChat })
		_, err := bo.Post(t.Context(), protocol.Item{Kind: protocol.Chat, Text: "hello"})
		if refused, is := errors.AsType[*client.RefusedError](err); !is || refused.Reason != protocol.Forbidden || len(bo.handed()) > 0 {
			t.Fatalf("the audience gets %v, and has %q", err, bo.handed())
		}
		must(0, ada.SetRole(t.Context(), "bo", protocol.Speaker))
		relaytest.Await(t, "the stage's line", func() bool { return len(bo.Items(protocol.Chat)) == 1 })
		must(0, ada.SetRole(t.Context(), "bo", protocol.Audience))
		relaytest.Await(t, "the line to go", func() bool { return len(bo.Items(protocol.Chat)) == 0 })
	})
}

func TestTheAPIPostsExportsAndErases(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := newTalkingWorld(t)
		bo := w.talk("east-2", "whistler", token.Audience)
		const formula = "=cmd|' /c calc'!A1, \"<b>été</b>\"\nwhy?"
		id := must(bo.Post(t.Context(), protocol.Item{Kind: protocol.Question, Text: formula, Anonymous: true}))
		const caption = `{"type":"post","key":"0123456789abcdef","item":{"kind":"caption","language":"fr","text":"Bonjour"}}`
		if first, repeat := w.activity("POST", "", caption, 200), w.activity("POST", "", caption, 200); first != repeat {
			t.Errorf("a repeat gets %s after %s", repeat, first)
		}
		w.activity("POST", "", fmt.Sprintf(`{"type":"set_state","target":"%v","state":"answered"}`, id), 204)
		for _, bad := range []string{"", "{", `{"type":"vote"}`, `{"type":"post"}`, `{"type":"set_rules","rules":{"slow":3}}`, `{"type":"set_state","target":"z"}`} {
			w.activity("POST", "", bad, 400)
		}
		relaytest.Await(t, "the caption", func() bool { return len(bo.Items(protocol.Caption)) == 1 })
		must(0, w.talk("east-1", "ada", token.Host).EndMeeting(t.Context()))
		time.Sleep(3 * time.Second)
		next := w.talk("east-1", "cy", token.Audience)
		must(0, next.React(t.Context(), "clap"))

		var all admin.Activity
		must(0, json.Unmarshal([]byte(w.activity("GET", "", "", 200)), &all))
		sheet := w.activity("GET", ".csv", "", 200)
		rows := must(csv.NewReader(strings.NewReader(sheet)).ReadAll())
		if len(all.Items) != 2 || all.Items[0].Text != formula || len(rows) != 3 || rows[1][5] != "'"+formula || rows[1][8] != "answered" {
			t.Errorf("the export has %+v, and as CSV %q", all, rows)
		}
		if len(next.handed()) > 0 || strings.Contains(sheet, "whistler") || w.onDisk("whistler") || !w.onDisk("calc") {
			t.Errorf("the next meeting has %q, or the author is known", next.handed())
		}
		w.activity("DELETE", "", "", 204)
		relaytest.Await(t, "the disks to forget", func() bool { return !w.onDisk("calc") && !w.onDisk("Bonjour") })
		if left := w.activity("GET", "?generation=1", "", 200); !strings.Contains(left, `"items":[]`) {
			t.Error("after the erasure there is", left)
		}
	})
}

func TestANewClientsPostWaitsForTheLastOfItsFormer(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := newTalkingWorld(t)
		former, reader := w.talk("west-1", "bo", token.Audience), w.talk("east-2", "cy", token.Audience)
		var west []netip.AddrPort
		for _, name := range []string{"west-1", "west-2", "west-3"} {
			west = append(west, must(w.Config.Relay(name)).Link.Listen.AddrPort)
		}
		time.Sleep(2 * time.Second)
		relaytest.Network(t).Cut(west...) // which nobody has seen yet
		first := must(former.Post(t.Context(), protocol.Item{Kind: protocol.Chat, Text: "first"}))
		config := w.client("east-1", "bo", token.Audience)
		if config.LastPost, config.OnActivity = former.LastPost(), func(client.News) {}; config.LastPost.ID != first {
			t.Fatalf("the last post is %v, not %v", config.LastPost.ID, first)
		}
		next := must(relaytest.Join(t.Context(), config))
		t.Cleanup(next.Close)
		must(next.Post(t.Context(), protocol.Item{Kind: protocol.Chat, Text: "second"}))
		if time.Sleep(5 * time.Second); len(reader.handed()) > 0 {
			t.Errorf("in the cut the lines came as %q", reader.handed())
		}
		briefly, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := former.Post(briefly, protocol.Item{Kind: protocol.Chat, Text: "withdrawn"}); err == nil {
			t.Error("a relay that is out of touch takes a post")
		}
		relaytest.Network(t).Cut()
		if time.Sleep(10 * time.Second); !slices.Equal(reader.handed(), []string{"first", "second"}) {
			t.Errorf("the lines came as %q", reader.handed())
		}
	})
}
