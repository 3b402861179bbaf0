package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"time"
)

// Item, Place and Activity are written from docs/activity.md.
type Item struct {
	Place
	Kind        string   `json:"kind,omitempty"`
	Text        string   `json:"text,omitempty"`
	Participant string   `json:"participant,omitempty"`
	Name        string   `json:"name,omitempty"`
	State       string   `json:"state,omitempty"`
	Options     []string `json:"options,omitempty"`
	Language    string   `json:"language,omitempty"`
	Of          string   `json:"of,omitempty"`
	Anonymous   bool     `json:"anonymous,omitempty"`
	Backstage   bool     `json:"backstage,omitempty"`
	Votes       []int    `json:"votes,omitempty"`
}

type Place struct {
	ID string `json:"id,omitempty"`
	At uint64 `json:"at,omitempty"`
}

type Activity struct {
	Items                   []Item
	Gone                    []string
	Totals                  map[string][]int
	Begins, Older, Complete bool
	Version                 uint64
}

// Export is one reply of the API with all the show's items.
type Export struct {
	Span
	Relay int
	Items []Item
	Final bool // nobody acts any more
}

// shy only asks anonymously.
const shy = "shy-asker"

// talker watches all the show's cameras, and posts and votes. It has one request open, which it repeats until that is decided.
type talker struct {
	*viewer
	open          *Message
	sentAs        uint64 // on this connection
	retryAt       T
	last, acked   *Place // its latest post, and the latest with an ack
	version, told uint64
	toldAt        T
	known         []Item
}

// gatherTalkers gives two subjects a second tab, in another region.
func (r *run) gatherTalkers() (all []*talker) {
	for i, who := range [][2]string{{"hana", "host"}, {"hugo", "host"}, {"sam", "speaker"}, {shy, "audience"}, {"ann", "audience"},
		{"bob", "audience"}, {"ann", "audience"}, {"bob", "audience"}, {"cy", "audience"}, {"di", "audience"}, {"ed", "audience"}} {
		all = append(all, r.newTalker(i%r.cluster.regions*perRegion+r.pick(perRegion), who[0], who[1], i%3 == 1))
	}
	return all
}

func (r *run) newTalker(relay int, name, role string, wanders bool) *talker {
	p := &Person{Name: name, Kind: role, Style: "view", Guest: true, Listens: true}
	t := &talker{viewer: &viewer{client: r.newClient(p, show, role, regionOf(relay)), streams: map[[2]uint8]*position{}, view: View{Version: 1}}}
	t.role, t.wanders = t, wanders
	r.wg.Go(func() { t.live(relay) })
	return t
}

// do gives a request 2 s to be decided and shown.
func (t *talker) do(m Message) {
	t.mu.Lock()
	m.Version, t.open = t.nextVersion(), &m
	t.mu.Unlock()
	time.Sleep(2 * second)
}

func (t *talker) act() {
	time.Sleep(t.run.between(300*ms, 1200*ms))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open != nil {
		return
	}
	var target Item
	if len(t.known) > 0 {
		target = t.known[len(t.known)-1-t.random.IntN(min(len(t.known), []int{4, 30}[t.random.IntN(2)]))]
	}
	switch draw := t.random.IntN(10); {
	case draw == 0 && target.ID != "" && t.Kind == "host":
		t.open = &Message{Type: "set_state", Target: target.ID, State: "deleted", Version: t.nextVersion()}
	case draw < 6 && target.ID != "":
		t.open = &Message{Type: "vote", Target: target.ID, Choice: t.random.IntN(1 + max(1, len(target.Options))), Version: t.nextVersion()}
	default:
		t.open = t.post(draw)
	}
}

func (t *talker) nextVersion() uint64 {
	t.version = 1 + max(t.version, t.told+uint64((t.run.now()-t.toldAt).Milliseconds()))
	return t.version
}

func (t *talker) post(draw int) *Message {
	m := &Message{Type: "post", Key: rand.Text(), After: t.last, Item: &Item{Kind: "chat", Text: rand.Text()[:10]}}
	if t.last != t.acked {
		m.Acked = cmp.Or(t.acked, new(Place))
	}
	switch {
	case t.Name == shy:
		m.After, m.Item.Kind, m.Item.Anonymous = nil, "question", true
	case draw == 6:
		m.Item.Kind = "question"
	case draw == 7 && t.Kind == "host":
		m.Item.Kind, m.Item.Options = "poll", []string{"a", "b", "c"}
	case draw == 8 && t.Kind == "host":
		m.Item.Kind, m.Item.Language = "caption", "en"
	}
	return m
}

func (t *talker) fill(join *Message) {
	join.View, join.Follows, t.sentAs = new(t.view), true, 0
}

func (t *talker) tick(k *call) {
	t.viewer.tick(k)
	if t.open != nil && t.sentAs == 0 && k.answered && t.run.now() > t.retryAt {
		if t.open.Item != nil && t.open.ID == 0 { // it is first sent now
			t.open.ID, t.open.Item.Backstage = k.lastID+1, t.backstage != 0 && t.Kind != "audience"
		}
		t.send(*t.open)
		t.sentAs = k.lastID
	}
}

func (t *talker) hear(_ *call, m *Message) {
	switch {
	case m.Type == "sources":
		tiles := slices.DeleteFunc(slices.Clone(t.view.Tiles), func(tile Tile) bool { return slices.Contains(m.Gone, tile.Source) })
		for _, s := range m.Sources {
			if tile := (Tile{s.ID, "low"}); s.Kind == "camera" && !slices.Contains(tiles, tile) {
				tiles = append(tiles, tile)
			}
		}
		if len(m.Sources) > 0 { // it goes on asking for those that went backstage
			t.view = View{Version: t.view.Version + 1, Tiles: tiles[max(0, len(tiles)-slots):]}
			t.send(Message{Type: "view", View: new(t.view)})
		}
	case m.Type == "activity":
		t.version, t.told, t.toldAt = max(t.version, m.Activity.Version), m.Activity.Version, t.run.now()
		for _, item := range m.Activity.Items {
			if item.Kind == "question" || item.Kind == "poll" {
				t.known = append(t.known, item)
			}
		}
	case m.ID == 0 || m.ID != t.sentAs:
	case m.Applied && m.Item != nil && !t.open.Item.Anonymous && (t.Stubborn || t.random.IntN(2) == 0): // it gives up, as at a reload
		t.last, t.open, t.sentAs = &m.Item.Place, nil, 0
	case m.Reason == "no_quorum" || m.Reason == "rate_limited" || m.Reason == "timed_out":
		t.sentAs, t.retryAt = 0, t.run.now()+300*ms
	default:
		if m.Type == "ack" && m.Item != nil && !t.open.Item.Anonymous {
			t.last, t.acked = &m.Item.Place, &m.Item.Place
		}
		t.open, t.sentAs = nil, 0
	}
}

func (r *run) exportSome() {
	r.export(r.anyOrNewest(), false)
	time.Sleep(200 * ms)
}

func (r *run) export(relay int, final bool) (status int) {
	e := Export{Span: Span{From: r.now()}, Relay: relay, Final: final}
	status, body := r.request(relay, http.MethodGet, activityPath, r.cluster.adminToken(), "", "")
	if status == http.StatusOK {
		var all Activity
		must(json.Unmarshal(body, &all))
		r.mu.Lock()
		defer r.mu.Unlock()
		e.To, e.Items = r.now(), all.Items
		r.rec.Exports = append(r.rec.Exports, e)
	}
	return status
}
