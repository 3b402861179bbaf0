package pagetest

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// awaitCopy waits until the service worker has a copy of the page as it is.
func (p *tab) awaitCopy() {
	p.T.Helper()
	p.Await("navigator.serviceWorker.controller && (await (await caches.match('.', {ignoreVary: true}))?.text())?.includes(`lang=\"${document.documentElement.lang}\"`)")
}

func TestAReloadWorksWithoutTheLinksOwnRelay(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	open.page(c.invitation("Ada", token.Speaker, "east-1")).enter()
	gil, waiting := c.attendAt(open, "Gil", token.Audience, "west-1"), open.page(c.invitation("Olu", token.Audience, "west-1"))
	gil.awaitCopy()
	c.Process("west-1").Pause()
	gil.reload()
	gil.stageMoves("Ada")
	c.Process("west-1").Kill()
	gil.reload()
	gil.stageMoves("Ada")
	waiting.reload()
	waiting.Await("says('You join as Olu')")
	waiting.enter().stageMoves("Ada")
	open.page(c.invitation("Pia", token.Audience, "west-1")).enter().stageMoves("Ada")
}

// proxy stands before a relay, and can play its upgrade and its faults.
type proxy struct {
	URL     string
	release atomic.Int32 // the page has it as its language
	// before may answer a request itself, or hold it.
	before atomic.Pointer[func(http.ResponseWriter, *http.Request) (answered bool)]
}

func (c *cluster) behindProxy(relay string) *proxy {
	p, forward := new(proxy), httputil.NewSingleHostReverseProxy(rig.Must(url.Parse(c.URL(relay)))(c.T))
	forward.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != "/" {
			return nil
		}
		page, err := io.ReadAll(r.Body)
		release := strconv.Itoa(int(p.release.Load()))
		r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(page, []byte(`lang="en"`), []byte(`lang="r`+release+`"`), 1)))
		r.Header.Set("ETag", `"`+release+`"`)
		return err
	}
	server := httptest.NewServer(http.StripPrefix("/meet", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding")
		if before := p.before.Load(); before == nil || !(*before)(w, r) {
			forward.ServeHTTP(w, r)
		}
	})))
	c.T.Cleanup(server.Close)
	p.URL = server.URL + "/meet/"
	return p
}

func (p *proxy) fail(applies func(path string) bool) {
	p.before.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if applies(r.URL.Path) {
			http.Error(w, "Bad Gateway", http.StatusBadGateway)
		}
		return applies(r.URL.Path)
	}))
}

func TestTheCopyOfThePageNeverOutlivesAnUpgrade(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	front := c.behindProxy("east-1")
	p := open.page(front.URL + "#token=" + c.Token("Gil", token.Audience))
	reloadsAs := func(release string) {
		t.Helper()
		p.reload()
		p.Await("says('You join as Gil')")
		p.Expect(release, "document.documentElement.lang")
	}
	p.awaitCopy()
	front.release.Store(1)
	p.reload()
	p.Await("document.documentElement.lang === 'r1' || !(await caches.match('.', {ignoreVary: true}))") // a busy machine is a slow line
	reloadsAs("r1")
	p.awaitCopy()

	t.Log("a proxy whose relay is dead")
	front.fail(func(string) bool { return true })
	reloadsAs("r1")

	t.Log("a line that is always too slow")
	front.release.Store(2)
	front.before.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/" {
			time.Sleep(3 * time.Second)
		}
		return false
	}))
	p.reload()
	p.Await("document.documentElement.lang === 'r2' || !(await caches.match('.', {ignoreVary: true}))")
	reloadsAs("r2")
}

func TestThePageSpeaksThoughAFileIsMissing(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	front := c.behindProxy("east-1")
	link := front.URL + "#token=" + c.Token("Gil", token.Audience)
	front.fail(func(path string) bool { return path != "/" && path != "/site.json" && !strings.HasSuffix(path, ".css") })
	p := open.blank("")
	p.Act(chromedp.Navigate(link))
	p.Await("says('reload the page')")
	front.fail(func(path string) bool { return path == "/site.json" })
	open.page(link).enter()
}

func TestALinkWorksAsMailLeavesIt(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	folder, good := c.behindProxy("east-1").URL, c.Token("Gil", token.Audience)
	for _, tail := range []string{"%23token=" + good, "%2523token%253D" + good + ").", "#token=" + good + ".", "#token=" + good + "%20"} {
		p := open.page(folder + tail)
		p.Await("says('You join as Gil') && !says('not valid')")
		p.Expect(folder, "location.href")
	}
}

func TestAnOldLinkDoesNotReplaceAGoodOne(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	p := open.watched(c.invitation("Gil", token.Audience, "east-1")).enter()
	old := "token=" + c.TokenUntil("Gil", token.Audience, time.Now().Add(-time.Hour))
	p.Do("void (window.stayed = true, location.hash = %s)", old)
	p.Await("says('Your earlier invitation stands') && " + inside)
	p.Expect(true, "window.stayed && !location.hash")
	p.reload()
	p.Await(inside)

	p.Act(chromedp.Navigate(c.URL("east-1") + "/%23" + old))
	p.Await("says('Your earlier invitation stands') && says('You join as Gil')")
	p.Turn("(location.href = %s)", c.invitation("Olu", token.Audience, "east-1"))
	p.Await("says('You join as Olu')")
}

func TestSomebodyWhoIsLetBackInIsToldSo(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana := c.attend(open, "Hana", token.Host, "east-1")
	gil, olu := c.attend(open, "Gil", token.Audience, "east-1"), c.attend(open, "Olu", token.Audience, "east-1")
	hana.Do("Promise.all(['id-Gil', 'id-Olu'].map(async (id) => " + pageMeeting + ".host.remove(id)))")
	gil.Await("says('A host has removed you')")
	olu.Await("says('A host has removed you')")
	olu.reload()
	olu.Await("says('A host has removed you')")
	hana.Do("Promise.all(['id-Gil', 'id-Olu'].map(async (id) => " + pageMeeting + ".host.readmit(id)))")
	gil.Await("says('A host has let you back in') && !says('removed')")
	gil.press("Join again")
	gil.enter()
	olu.Await("says('You join as Olu') && !says('removed')")
	olu.enter()
}
