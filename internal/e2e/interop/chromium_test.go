package interop

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	labbrowser "trunkline/internal/lab/browser"
	"trunkline/internal/lab/needs"
	"trunkline/internal/lab/realtime"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// widths are those of the layers that testdata/peer.html sends.
var widths = [protocol.LayerCount]int{320, 640, 1280}

// progress is what Chromium's own statistics say.
type progress struct {
	Encoded          map[string]int `json:"encoded"` // frames, by rid
	Decoded          int            `json:"decoded"`
	Width            int            `json:"width"`
	Lost             int            `json:"lost"`
	KeyframeRequests int            `json:"keyframeRequests"`
	Notices          []string       `json:"notices"`
}

func TestChromiumAcrossRegionsInRealTime(t *testing.T) { realtime.Judge(t, tourLayers) }

// tourLayers returns an error if packets are lost, as they are in a stop that outlasts the trunk.
func tourLayers(t *testing.T) error {
	browser := openChromium(t)
	cluster := twoRegions(t)
	call[chromedp.Void](browser, t, "publish(%q, %q)", cluster.URL("east-1"), cluster.Token("speaker", token.Speaker))
	call[chromedp.Void](browser, t, "attend(%q, %q)", cluster.URL("west-1"), cluster.Token("viewer", token.Audience))

	var now progress
	defer func() { t.Logf("at the end: %+v", now) }()
	await := func(what string, done func() bool) {
		t.Helper()
		start := time.Now()
		relaytest.Await(t, what, func() bool {
			now = call[progress](browser, t, "progress()")
			return done()
		})
		t.Logf("%s: %v", what, time.Since(start).Round(time.Millisecond))
	}
	await("three layers being encoded", func() bool { return min(now.Encoded["l"], now.Encoded["m"], now.Encoded["h"]) > 0 })
	for i, layer := range tour {
		call[chromedp.Void](browser, t, "watch(%d, %q)", i+1, layer)
		await(fmt.Sprint("the first frame of ", layer), func() bool { return now.Width == widths[layer] })
		enough := now.Decoded + framesPerStop
		await(fmt.Sprint("more frames of ", layer), func() bool { return now.Width == widths[layer] && now.Decoded >= enough })
	}
	if now.Lost > 0 {
		return fmt.Errorf("the browser counts %d packets as lost, on a path that loses none", now.Lost)
	}
	return nil
}

func call[T any](browser context.Context, t *testing.T, format string, args ...any) T {
	t.Helper()
	ctx, cancel := context.WithTimeout(browser, relaytest.Patience)
	defer cancel()
	result, err := chromedp.Run(ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
	if err != nil {
		t.Fatalf("%s: %v", format, err)
	}
	return result
}

// openChromium shows testdata/peer.html in a browser that has a fake camera and resolves no names.
func openChromium(t *testing.T, more ...chromedp.ExecAllocatorOption) context.Context {
	path, err := labbrowser.FindChromium()
	needs.Program(t, err)
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(path), chromedp.WSURLReadTimeout(2 * relaytest.Patience)}
	for name, value := range labbrowser.ChromiumFlags() {
		options = append(options, chromedp.Flag(name, value))
	}
	allocator, release := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	t.Cleanup(release)
	browser, quit := chromedp.NewContext(allocator)
	t.Cleanup(quit)
	site := httptest.NewServer(http.FileServer(http.Dir("testdata")))
	t.Cleanup(site.Close)
	if err := chromedp.Do(browser, chromedp.Navigate(site.URL+"/peer.html")); err != nil {
		t.Fatal(err)
	}
	return browser
}
