package rig

import (
	"embed"
	"net/http"
	"net/http/httptest"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/web"
)

//go:embed person
var person embed.FS

// The widths of the layers that person/person.js films, and of canvases that need them.
const (
	LowWidth    = 240
	MediumWidth = 480
	HighWidth   = 960
	Small       = 200
	Middling    = 600
	Large       = 1000
)

// World is a cluster, a browser, and an application's site that uses the library from another origin.
type World struct {
	*Cluster
	Open Opener
	Mux  *http.ServeMux
	Site string
}

// NewWorld has the relays of StartCluster.
func NewWorld(t *testing.T, open Opener) *World { return NewWorldOn(t, open, StartCluster(t)) }

// NewWorldOn has the given relays.
func NewWorldOn(t *testing.T, open Opener, c *Cluster) *World {
	w := &World{Cluster: c, Open: open, Mux: http.NewServeMux()}
	web.Site{}.Register(w.Mux)
	w.Mux.Handle("GET /person/", http.FileServerFS(person))
	server := httptest.NewServer(w.Mux)
	t.Cleanup(server.Close)
	w.Site = server.URL
	return w
}

// Person opens person/person.js.
func (w *World) Person() *Tab {
	p := w.Open(w.Site + "/person/")
	p.Await("window.join")
	p.Describe = "describe()"
	return p
}

// Join opens a person, who knocks at a relay.
func (w *World) Join(name string, role token.Role, relay string) *Tab {
	p := w.Person()
	p.Do("join({relays: [%s], token: %s})", w.URL(relay), w.Token(name, role))
	return p
}

// Speaker joins with a camera that films a colour.
func (w *World) Speaker(colour, relay string) *Tab {
	p := w.Join(colour, token.Speaker, relay)
	p.Do("startCamera().then(() => tune())")
	return p
}

// Plays waits for new frames of a colour on a canvas. A width of zero stands for any.
func (p *Tab) Plays(canvas, colour string, width int) {
	p.T.Helper()
	p.Do("forget()")
	p.Await("plays(%s, %s, %s)", canvas, colour, width)
	p.Expect([]string{}, "wrongPictures.splice(0)")
}

// Watch shows a source on a canvas that is named after its sender, once it is listed.
func (p *Tab) Watch(participant, kind string, width int) {
	p.T.Helper()
	p.Await("sourceOf(%s, %s)", participant, kind)
	p.Do("watch(%[1]s, %[3]s, sourceOf(%[1]s, %[2]s))", participant, kind, width)
}

// Relay names the one that a person is on.
func (p *Tab) Relay() string { return Eval[string](p, "meeting.relay.name") }
