package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// countDraws counts the pictures that are drawn on the stage. A Firefox that resists fingerprinting lets no page read them.
const countDraws = `(() => {
	const pen = CanvasRenderingContext2D.prototype, { drawImage } = pen;
	Object.assign(window, { draws: 0, errors: [] });
	addEventListener("error", ({ message }) => errors.push(message));
	pen.drawImage = function (...given) {
		drawImage.apply(this, given);
		if (this.canvas.closest("#stage")) draws++;
	};
})()`

const soundReceived = "[...(await " + pageMeeting + ".stats()).values()].some(({ type, kind, packetsReceived }) => type === 'inbound-rtp' && kind === 'audio' && packetsReceived > 20)"

func (p *tab) seesAndHears(name string) {
	p.T.Helper()
	p.Await("names('#stage')[0] === %s && visible('#stage .playing').length && (draws = 0, true)", name)
	p.Await("draws > 20 && !visible('#stage [aria-label=muted]').length && " + soundReceived)
	p.Expect([]string{}, "errors")
}

func TestFirefoxSpeaksAndWatchesBesideChromium(t *testing.T) {
	t.Parallel()
	for name, preferences := range map[string][]string{"as installed": nil, "resisting fingerprinting": {"privacy.resistFingerprinting"}} {
		t.Run(name, func(t *testing.T) {
			chromium, firefox, c := startChromium(t), pagesIn(rig.StartFirefox(t, preferences...)), startRelays(t, "regions: {east: 5}")
			ada, fay := chromium.page(c.invitation("Ada", token.Speaker, "east-1")), firefox.page(c.invitation("Fay", token.Speaker, "east-2"))
			for _, p := range []*tab{ada, fay} {
				p.Do(countDraws)
				p.enter()
			}
			fay.Expect(preferences == nil, "'VideoFrame' in window")
			ada.seesAndHears("Fay")
			ada.stageMoves("Fay")
			fay.seesAndHears("Ada")

			t.Log("as the audience, through the loss of its relay")
			fay.press("Leave the meeting")
			gil := firefox.page(c.invitation("Gil", token.Audience, "east-2"))
			gil.Do(countDraws)
			gil.enter()
			gil.seesAndHears("Ada")
			gil.awaitCopy()
			home := rig.Eval[string](gil.Tab, pageMeeting+".relay.name")
			c.Process(home).Kill()
			gil.Await("says('via ') && !says(%s)", "via "+home)
			gil.seesAndHears("Ada")

			t.Log("a reload without the relay of its link")
			if home != "east-2" {
				c.Process("east-2").Kill()
			}
			gil.Turn("location.reload()")
			gil.Do(helpers)
			gil.Await(inside + " && names('#stage')[0] === 'Ada' && visible('#stage .playing').length")
		})
	}
}
