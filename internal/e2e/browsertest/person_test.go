package browsertest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"trunkline/internal/signal/token"
	"trunkline/web"
)

// The widths of the layers that testdata/person.js films, and of canvases that need them.
const (
	lowWidth, mediumWidth, highWidth = 240, 480, 960
	small, middling, large           = 200, 600, 1000
)

// world is a cluster, a browser, and an application's site that uses the library from another origin.
type world struct {
	*cluster
	open opener
	mux  *http.ServeMux
	site string
}

func newWorld(t *testing.T, open opener) *world { return newWorldOn(t, open, startCluster(t)) }

func newWorldOn(t *testing.T, open opener, c *cluster) *world {
	w := &world{cluster: c, open: open, mux: http.NewServeMux()}
	web.Site{}.Register(w.mux)
	w.mux.Handle("GET /test/", http.StripPrefix("/test", http.FileServer(http.Dir("testdata"))))
	server := httptest.NewServer(w.mux)
	t.Cleanup(server.Close)
	w.site = server.URL
	return w
}

// person opens testdata/person.js.
func (w *world) person() *tab {
	p := w.open(w.site + "/test/")
	p.await("window.join")
	p.describe = "describe()"
	return p
}

func (w *world) join(name string, role token.Role, relay string) *tab {
	p := w.person()
	p.do("join({relays: [%s], token: %s})", w.url(relay), w.token(name, role))
	return p
}

// speaker joins with a camera that films a colour.
func (w *world) speaker(colour, relay string) *tab {
	p := w.join(colour, token.Speaker, relay)
	p.do("startCamera().then(() => tune())")
	return p
}

// plays waits for new frames of a colour on a canvas. A width of zero stands for any.
func (p *tab) plays(canvas, colour string, width int) {
	p.t.Helper()
	p.do("forget()")
	p.await("plays(%s, %s, %s)", canvas, colour, width)
	p.expect([]string{}, "wrongPictures.splice(0)")
}

// watch shows a source on a canvas that is named after its sender, once it is listed.
func (p *tab) watch(participant, kind string, width int) {
	p.t.Helper()
	p.await("sourceOf(%s, %s)", participant, kind)
	p.do("watch(%[1]s, %[3]s, sourceOf(%[1]s, %[2]s))", participant, kind, width)
}

func (p *tab) relay() string { return eval[string](p, "meeting.relay.name") }
