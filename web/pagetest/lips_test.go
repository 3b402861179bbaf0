package pagetest

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/realtime"
)

// prepared opens a page that runs a script before its own, also after a reload.
func (open opener) prepared(url, script string) *tab {
	p := open.blank(script)
	p.Act(chromedp.Navigate(url))
	p.Await("button('Join')")
	return p
}

// blank is a tab that runs a script before each of its pages.
func (open opener) blank(script string) *tab {
	p := open("about:blank")
	rig.Must(chromedp.Call(p.Ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script + ";" + helpers}))(p.T)
	return p
}

func TestLipsMatchTheSoundAcrossSwitchesInRealTime(t *testing.T) {
	realtime.JudgeFinely(t, func(t *testing.T) error { return takeTurns(t, "", 1, 0, 2, 3, 1, 0, 2) })
}

func TestLipsMatchTheSoundOverHTTPSInRealTime(t *testing.T) {
	realtime.JudgeFinely(t, func(t *testing.T) error { return takeTurns(t, "delete window.RTCPeerConnection;", 1, 2) })
}

// takeTurns returns an error if lips and sound are apart, as they are while a browser plays what a stop has held up.
func takeTurns(t *testing.T, viewerLacks string, turns ...int) (apart error) {
	const mostApart, picturesPerTurn = 80, 50
	const span = 9 // pictures, judged by their middle one, so that a busy machine may draw a few late
	open, c := startChromium(t), startCluster(t)
	script := string(rig.Must(os.ReadFile("testdata/lips.js"))(t))
	viewer := open.prepared(c.invitation("Viewer", token.Audience, "west-1"), viewerLacks+script+"observe()").enter()
	viewer.Do("stopDrawing()")
	names := []string{"Prompt", "Late picture", "Late sound", "Fourth"} // one more than there are slots for voices
	var speakers []*tab
	for i, act := range []string{"perform(0)", "perform(1, 'video', 200)", "perform(2, 'audio', 200)", "perform(3)"} {
		speakers = append(speakers, open.prepared(c.invitation(names[i], token.Speaker, "east-1"), script+act).enter())
		speakers[i].Do("stopDrawing()")
	}
	const afterCrash = 5
	for turn, who := range turns {
		name, speaker := names[who], speakers[who]
		if turn == afterCrash {
			c.Process(rig.Eval[string](viewer.Tab, "(await import('./page/main.js')).meeting.relay.name")).Kill()
		}
		since := rig.Eval[float64](viewer.Tab, "performance.now()")
		speaker.Do("speak(true)")
		viewer.Await("soundLateBy(%s, %s).length >= %s", who, since, picturesPerTurn)
		late := rig.Eval[[]int](viewer.Tab, "soundLateBy(%s, %s)", who, since)
		speaker.Do("speak(false)")
		t.Logf("%s: the sound is late by %v ms", name, late)
		for first := range len(late) - span + 1 {
			if middle := slices.Sorted(slices.Values(late[first : first+span]))[span/2]; max(middle, -middle) > mostApart {
				apart = errors.Join(apart, fmt.Errorf("%s: from picture %d on, that is over %d ms apart", name, first, mostApart))
				break
			}
		}
	}
	return apart
}
