package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// air is a meeting beside the load, with scenes, interpreters and captions.
const air = "air"

// Scene is written from docs/events.md.
type Scene struct {
	Layout string   `json:"layout"`
	People []string `json:"people,omitempty"`
	From   string   `json:"from,omitempty"`
}

// value names those who are on air.
func (s Scene) value() string {
	return strings.TrimSpace(s.From + " " + strings.Join(s.People, " "))
}

func sceneOf(room string) string { return "/meetings/" + room + "/scene" }

// cast have a camera and talk all the time. No scene has the last.
var cast = []string{"ava", "ben", "cem", "unseen"}

// interpreted are the interpreters' languages. Nobody chooses the last.
var interpreted = []string{"ja", "pt", "fr"}

func (r *run) setScene(relay int, room string, number int, s Scene) Call {
	c, _ := r.callAPI(relay, http.MethodPut, sceneOf(room), change{value: s.value(), rank: number, sequence: fmt.Sprint("director:", number), body: asJSON(s)})
	return r.noteCall(sceneOf(room), c)
}

// direct is a director who takes each layout in turn, and holds it for a moment or for long.
func (r *run) direct() func() {
	number := 1
	return func() {
		number++
		first := r.pick(3)
		one, other := cast[first], cast[(first+1+r.pick(2))%3]
		r.setScene(r.anyRelay(), air, number, []Scene{{"speaker", []string{one}, ""}, {"panel", []string{one, other}, ""}, {"clip", nil, one}, {"speaker", []string{one, other}, ""}}[number%4])
		for range []int{1, 2, 7}[r.pick(3)] {
			time.Sleep(r.between(300*ms, second))
			c, reply := r.callAPI(r.anyOrNewest(), http.MethodGet, sceneOf(air), change{})
			c.Value = reply.Scene.value()
			r.noteCall(sceneOf(air), c)
		}
	}
}

func (r *run) airClient(p *Person, role string, relay int) *client {
	p.Guest = true
	c := r.newClient(p, air, role, regionOf(relay))
	if p.Language != "" {
		c.token = r.cluster.sign("entry", claims{"meeting": air, "sub": p.Name, "role": role, "iat": time.Now().Unix(), "meeting_language": p.Language})
	}
	return c
}

// spread is a relay of the nth region, counted round the ring.
func (r *run) spread(n int) int { return n%r.cluster.regions*perRegion + r.pick(perRegion) }

// gatherAir brings in the cast, the interpreters, and those who watch and listen. Of the last, only the host is of the crew.
func (r *run) gatherAir() (listeners []*listener) {
	var cameras []*device
	for i, name := range slices.Concat(cast, interpreted) {
		p, role, relay := &Person{Name: name, Sender: true}, "speaker", r.spread(i)
		if i >= len(cast) {
			p.Name, p.Language, role = "interpreter-"+name, name, "interpreter"
		}
		s := &sender{client: r.airClient(p, role, relay), talks: true}
		s.role, s.camera.on, s.microphone.on, s.wanders = s, p.Language == "", true, i == 1
		s.start(relay)
		s.await(func(k *call) bool { return k.told && k.rec.MediaUp != 0 })
		if s.camera.on {
			cameras = append(cameras, &s.camera)
		}
	}
	for i, role := range []string{"audience", "audience", "guest", "audience", "host", "audience", "interpreter", "audience"} {
		p, relay := &Person{Name: fmt.Sprint("listener-", i), Kind: role, Style: "view", Listens: true, HTTPS: i%3 == 0}, r.spread(i)
		if role == "interpreter" {
			p.Language = "de"
		}
		l := &listener{viewer: &viewer{client: r.airClient(p, role, relay), streams: map[[2]uint8]*position{}}, cameras: cameras, language: []string{"", "ja", "pt"}[i%3]}
		l.role, l.wanders = l, i%4 == 1
		r.wg.Go(func() { l.live(relay) })
		listeners = append(listeners, l)
	}
	return listeners
}

// listener asks for the stage and every camera, on air or not, and may have chosen a language.
type listener struct {
	*viewer
	cameras  []*device
	language string
}

func (l *listener) look() {
	var tiles []Tile
	for _, d := range l.cameras {
		if source := d.source.Load(); source != 0 {
			tiles = append(tiles, Tile{source, "low"})
		}
	}
	if l.view.Version == 0 || !slices.Equal(tiles, l.view.Tiles) {
		l.view = View{Version: l.view.Version + 1, Stage: &Tile{Layer: "low"}, Tiles: tiles}
	}
}

func (l *listener) fill(join *Message) {
	l.look()
	join.View, join.Language, join.Seated, l.stated = new(l.view), l.language, true, l.view.Version
}

func (l *listener) hear(*call, *Message) {}

func (l *listener) tick(k *call) {
	l.look()
	l.viewer.tick(k)
}

func (l *listener) chooseAnother() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.language = []string{"", "ja", "pt"}[l.random.IntN(3)]
	l.send(Message{Type: "listen", Language: l.language})
}

func (r *run) playAir() {
	relay := r.anyOrNewest()
	r.whep(air, relay, func(g Got) { r.rec.Aired = append(r.rec.Aired, Aired{relay, g}) })
}

// withAir records the meeting twice. The first recording is cut and hidden while the faults run, and the second is made through them.
func withAir(faults func(*run)) func(*run) {
	return func(r *run) {
		for !r.setScene(r.anyRelay(), air, 1, Scene{Layout: "speaker", People: cast[:1]}).confirmed() {
			time.Sleep(300 * ms)
		}
		listeners := r.gatherAir()
		r.translate()
		r.beside(func() {
			first := r.tape(r.anyRelay(), air, 1, func(Take) { time.Sleep(20 * second) })
			r.playBack(*first, false)
			edited := r.openEdit(*first)
			next := r.tape(r.anyRelay(), air, 2, func(Take) {
				r.beside(func() { faults(r) }, edited.cuts, edited.hide, edited.watch, edited.watch, edited.watch)
			})
			edited.undo()
			r.heels(0, func() { r.playBack(*first, true) }, func() { r.playBack(*next, true) })
		}, r.direct(), r.playAir, r.caption, func() {
			time.Sleep(r.between(500*ms, 2*second))
			listeners[r.pick(len(listeners))].chooseAnother()
		})
		time.Sleep(rulingSpreads)
		r.together(r.all(), r.transcribe)
	}
}

// medley has one fault of each kind, on a cluster of three regions or more.
func medley(r *run) {
	r.each(func() { r.crash(r.anyRelay(), 2*second, "empty") }, func() { r.pause(r.proxy.gateway(), 4*second) },
		r.split(10*second, relaysOf(r.pick(r.cluster.regions))...), func() { r.stutter(r.senderHome(), 100*ms, 390*ms) },
		func() { r.crashed(0, append([]int{1}, r.except([]int{1})...), second, "old") })
}
