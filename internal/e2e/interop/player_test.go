package interop

import (
	"os"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
)

func TestPlainPlayersInChromium(t *testing.T) {
	browser := openPage(t, "player.html")
	cluster := twoRegions(t)
	url, viewer := cluster.HTTP("west-1")+"/whep/"+relaytest.Meeting, cluster.Token("viewer", token.Audience)
	call[chromedp.Void](browser, t, "send(%q, %q)", cluster.HTTP("east-1")+"/whip/"+relaytest.Meeting, cluster.Token("studio", token.Speaker))
	await := func(what, condition string) {
		t.Helper()
		relaytest.Await(t, what, func() bool { return call[bool](browser, t, "%s", condition) })
	}

	documented := regexp.MustCompile("(?s)```js\n(.*?)```").FindSubmatch(must(os.ReadFile("../../../docs/whip.md")))[1]
	documented = regexp.MustCompile(`https://[^']*`).ReplaceAll(documented, []byte(url))
	call[chromedp.Void](browser, t, "(async token => { %s; window.player = pc; window.peaks = listen(); })(%q)", documented, viewer)
	await("an upright picture", "video.videoWidth > 0 && video.videoWidth < video.videoHeight")
	await("sound on the left alone", "(([left, right]) => left > 0.2 && right < left / 10)(peaks())")

	call[chromedp.Void](browser, t, "withoutVideo(%q, %q)", url, viewer)
	await("sound for a player whose first section is of no use", "heard()")
}
