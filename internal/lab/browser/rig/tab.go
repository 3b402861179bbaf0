package rig

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"trunkline/internal/lab/browser"
	"trunkline/internal/lab/needs"
)

// Patience bounds every wait. It is far beyond what any step needs, so a busy machine passes too.
const Patience = 60 * time.Second

var screenshots = flag.String("screenshots", "", "save pictures of the meeting page in this `directory`")

// Tab is a page in a window of its own, so that it counts as visible.
type Tab struct {
	T *testing.T
	// run returns the JSON text that an expression's promise resolves to.
	run      func(ctx context.Context, expression string) (string, error)
	Ctx      context.Context
	Describe string // an expression that tells what the page was doing when a wait failed
}

// Opener shows a URL in a new tab.
type Opener func(url string) *Tab

// StartBrowser starts Chromium, or with -firefox Firefox.
func StartBrowser(t *testing.T) Opener {
	if *Firefox != "" {
		return StartFirefox(t)
	}
	return StartChromium(t)
}

// StartChromium is for a test that Firefox cannot run. Its options overrule the usual ones.
func StartChromium(t *testing.T, options ...chromedp.ExecAllocatorOption) Opener {
	if *Firefox != "" {
		t.Skip("skipped: this test needs Chromium's own switches")
	}
	path, err := browser.FindChromium()
	needs.Program(t, err)
	usual := []chromedp.ExecAllocatorOption{chromedp.ExecPath(path), chromedp.WSURLReadTimeout(Patience), chromedp.WindowSize(1280, 800)}
	flags := browser.ChromiumFlags()
	flags["use-fake-device-for-media-stream"] = "fps=10,device-count=3" // which leaves two cores room for several cameras
	for name, value := range flags {
		usual = append(usual, chromedp.Flag(name, value))
	}
	allocator, release := chromedp.NewExecAllocator(context.Background(), append(usual, options...)...)
	t.Cleanup(release)
	first, quit := chromedp.NewContext(allocator)
	t.Cleanup(quit)
	if err := chromedp.Do(first); err != nil {
		t.Fatal(err)
	}
	return func(url string) *Tab {
		ctx, closeTab := chromedp.NewContext(first, chromedp.WithNewWindow(true))
		t.Cleanup(closeTab)
		p := &Tab{T: t, Ctx: ctx, Describe: "document.body.innerText", run: func(ctx context.Context, expression string) (string, error) {
			byUser := func(p *runtime.EvaluateParams) { p.UserGesture = new(true) }
			return chromedp.Run(ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise, byUser))
		}}
		Must(0, chromedp.Do(ctx))(t)                              // the tab lasts as long as the context of its first action
		Must(chromedp.Call(ctx, network.Disable, cdp.Empty{}))(t) // or the driver parses a copy of every message
		p.forbidErrors()
		p.Act(chromedp.Navigate(url))
		return p
	}
}

// forbidErrors fails the test on an uncaught exception, or a breach of the page's security policy.
func (p *Tab) forbidErrors() {
	var mutex sync.Mutex
	var complaints []string
	if err := chromedp.Listen(p.Ctx, func(event any) {
		mutex.Lock()
		defer mutex.Unlock()
		if thrown, ok := event.(*runtime.EventExceptionThrown); ok {
			complaints = append(complaints, (&chromedp.ExceptionError{ExceptionDetails: thrown.ExceptionDetails}).Error())
		} else if added, ok := event.(*log.EventEntryAdded); ok && added.Entry.Source == log.EntrySourceSecurity {
			complaints = append(complaints, added.Entry.Text)
		}
	}); err != nil {
		p.T.Fatal(err)
	}
	p.T.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, complaint := range complaints {
			p.T.Error("the page complains:", complaint)
		}
	})
}

// Act does what only Chromium's driver can.
func (p *Tab) Act(steps ...chromedp.Action[chromedp.Void]) {
	p.T.Helper()
	ctx, cancel := context.WithTimeout(p.Ctx, Patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		p.T.Fatal(err)
	}
}

// Screenshot saves a picture, with -screenshots.
func (p *Tab) Screenshot(name string) {
	if *screenshots == "" || *Firefox != "" {
		return
	}
	time.Sleep(time.Second)
	picture := Must(chromedp.Run(p.Ctx, chromedp.CaptureScreenshot()))(p.T)
	if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o600); err != nil {
		p.T.Error(err)
	}
}
