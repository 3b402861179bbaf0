package browsertest

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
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
)

// patience bounds every wait. It is far beyond what any step needs, so a busy machine passes too.
const patience = 60 * time.Second

var screenshots = flag.String("screenshots", "", "save pictures of the meeting page in this `directory`")

// tab is a page in a window of its own, so that it counts as visible.
type tab struct {
	t *testing.T
	// run returns the JSON text that an expression's promise resolves to.
	run      func(ctx context.Context, expression string) (string, error)
	ctx      context.Context
	describe string // an expression that tells what the page was doing when a wait failed
}

// opener shows a URL in a new tab.
type opener func(url string) *tab

func startBrowser(t *testing.T) opener {
	if *firefox != "" {
		return startFirefox(t)
	}
	return startChromium(t)
}

func startChromium(t *testing.T, options ...chromedp.ExecAllocatorOption) opener {
	if *firefox != "" {
		t.Skip("skipped: this test needs Chromium's own switches")
	}
	path, err := browser.FindChromium()
	if err != nil {
		t.Skip("skipped:", err)
	}
	options = append(options, chromedp.ExecPath(path), chromedp.WSURLReadTimeout(patience), chromedp.WindowSize(1280, 800))
	flags := browser.ChromiumFlags()
	flags["use-fake-device-for-media-stream"] = "fps=10,device-count=3" // which leaves two cores room for several cameras
	for name, value := range flags {
		options = append(options, chromedp.Flag(name, value))
	}
	allocator, release := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(release)
	first, quit := chromedp.NewContext(allocator)
	t.Cleanup(quit)
	if err := chromedp.Do(first); err != nil {
		t.Fatal(err)
	}
	return func(url string) *tab {
		ctx, closeTab := chromedp.NewContext(first, chromedp.WithNewWindow(true))
		t.Cleanup(closeTab)
		p := &tab{t: t, ctx: ctx, describe: "document.body.innerText", run: func(ctx context.Context, expression string) (string, error) {
			byUser := func(p *runtime.EvaluateParams) { p.UserGesture = new(true) }
			return chromedp.Run(ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise, byUser))
		}}
		p.act()
		must(chromedp.Call(ctx, network.Disable, cdp.Empty{}))(t) // or the driver parses a copy of every message
		p.forbidErrors()
		p.act(chromedp.Navigate(url))
		return p
	}
}

// forbidErrors fails the test on an uncaught exception, or a breach of the page's security policy.
func (p *tab) forbidErrors() {
	var mutex sync.Mutex
	var complaints []string
	if err := chromedp.Listen(p.ctx, func(event any) {
		mutex.Lock()
		defer mutex.Unlock()
		if thrown, ok := event.(*runtime.EventExceptionThrown); ok {
			complaints = append(complaints, (&chromedp.ExceptionError{ExceptionDetails: thrown.ExceptionDetails}).Error())
		} else if added, ok := event.(*log.EventEntryAdded); ok && added.Entry.Source == log.EntrySourceSecurity {
			complaints = append(complaints, added.Entry.Text)
		}
	}); err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, complaint := range complaints {
			p.t.Error("the page complains:", complaint)
		}
	})
}

// act does what only Chromium's driver can.
func (p *tab) act(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// eval returns an expression's value. Each %s in it stands for the next argument, as JSON.
func eval[T any](p *tab, format string, args ...any) (value T) {
	p.t.Helper()
	literals := make([]any, len(args))
	for i, arg := range args {
		literals[i] = must(json.Marshal(arg))(p.t)
	}
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	text, err := p.run(ctx, "(async () => JSON.stringify((await ("+fmt.Sprintf(format, literals...)+")) ?? null))()")
	if err == nil {
		err = json.Unmarshal([]byte(text), &value)
	}
	if err != nil {
		p.t.Fatalf("%s: %v", format, err)
	}
	return value
}

func (p *tab) do(format string, args ...any) {
	p.t.Helper()
	eval[any](p, format, args...)
}

// await waits until an expression is true.
func (p *tab) await(format string, args ...any) {
	p.t.Helper()
	for deadline := time.Now().Add(patience); !eval[bool](p, "Boolean(await ("+format+"))", args...); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("never true: %s %v\nthe page says: %v", format, args, eval[any](p, p.describe))
		}
	}
}

// expect checks that an expression has a value now.
func (p *tab) expect(want any, format string, args ...any) {
	p.t.Helper()
	if got := eval[json.RawMessage](p, format, args...); string(got) != string(must(json.Marshal(want))(p.t)) {
		p.t.Errorf("%s %v is %s, not %v", format, args, got, want)
	}
}

func (p *tab) screenshot(name string) {
	if *screenshots == "" || *firefox != "" {
		return
	}
	time.Sleep(time.Second)
	picture := must(chromedp.Run(p.ctx, chromedp.CaptureScreenshot()))(p.t)
	if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o600); err != nil {
		p.t.Error(err)
	}
}
