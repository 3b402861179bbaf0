package pagetest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestTheConsoleSaysWhoHadABadTime(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	speaker := rig.Must(relaytest.Speak(t.Context(), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("Ada", token.Speaker), Slots: 1}))(t)
	defer speaker.Close()
	viewer := rig.Must(relaytest.Watch(t.Context(), client.Config{
		Relays: []string{c.URL("east-2")}, Token: c.Token("Zoë", token.Audience), Slots: 1, View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID}},
	}))(t)
	defer viewer.Close()
	for i := range 6 {
		c.seat(rig.MeetingName, fmt.Sprint("guest-", i), "east-3")
	}
	viewer.Sees(t, speaker, protocol.Low)

	const listed = "visible('#attendees button')"
	p := c.console(open, "east-3")
	p.Await(listed + ".length === 6 && button('Show more') && visible('#relays td:nth-child(6)').some((cell) => cell.textContent === '1')")
	p.press("Show more")
	p.Await(listed + ".length === 8 && !button('Show more')")
	speaker.Stalled.Store(true)
	p.Await(listed + "[0].textContent === 'Zoë' && says('Frozen now. No media is arriving from the sender')")
	speaker.Stalled.Store(false)
	p.fill("#search", "ZOE ")
	p.Await(listed + ".length === 1 && !says('Frozen now.')")
	p.press("Zoë")
	p.Await("says('The stage froze')")

	p.Do("void (URL.createObjectURL = (blob) => (blob.text().then((text) => window.saved = text), ''), HTMLAnchorElement.prototype.click = () => {})")
	p.press("Save the page")
	p.Await("window.saved?.includes('Zoë') && window.saved.includes('No media came from the sender')")

	p.Act(chromedp.EmulateViewport(360, 700, chromedp.EmulateMobile))
	p.Await("visible('#map')[0].getBoundingClientRect().right <= 360")
	c.Process("east-3").Kill()
	p.Await("visible('#others a').some((link) => link.href === %s)", c.URL("east-2")+"/console/")
}

func TestTheConsoleSaysThatAClientHasGoneSilent(t *testing.T) {
	t.Parallel()
	feed := filepath.Join(t.TempDir(), "feed.mkv")
	recordingtest.FFmpeg(t, "-f lavfi -i color=blue:320x180:15:d=5 -c:v libx264 %s", feed)
	open, c := startChromium(t), startLoneRelay(t)
	studio := exec.CommandContext(t.Context(), rig.Must(rig.Build())(t), "ingest", "--url", c.URL("east-1"), "--token", c.Token("Studio", token.Speaker), "--file", feed, "--loop")
	rig.Must(0, studio.Start())(t)
	t.Cleanup(func() { _ = studio.Wait() })
	p := c.console(open, "east-1")
	p.Await("visible('#attendees button').some((name) => (name.click(), true))")
	p.Await("says('Upload: ') && !says('Nothing has come')")
	p.Do("new MutationObserver(() => (window.warned ||= says('Nothing has come from them'))).observe(document.body, {subtree: true, childList: true})")
	rig.Must(0, studio.Process.Signal(syscall.SIGSTOP))(t)
	p.Await("window.warned")
}

func TestTheConsoleLeadsToTheMeetingWhoseSenderFails(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	claims := token.Claims{Meeting: "team", Subject: "s37", Name: "Sam", Role: token.Speaker, Expires: time.Now().Add(time.Hour)}
	as := func() client.Config {
		return client.Config{Relays: []string{c.URL("east-1")}, Token: rig.Must(token.Issue(c.Key, claims))(t), Slots: 1}
	}
	speaker := rig.Must(relaytest.Speak(t.Context(), as()))(t)
	defer speaker.Close()
	claims.Subject, claims.Name, claims.Role = "v1", "Priya", token.Audience
	watcher := as()
	watcher.View = &protocol.View{Stage: &protocol.Tile{Source: speaker.ID}}
	viewer := rig.Must(relaytest.Watch(t.Context(), watcher))(t)
	defer viewer.Close()
	viewer.Sees(t, speaker, protocol.Low)
	for _, name := range []string{"Ada", "Bo", "Cy"} {
		c.seat("large", name, "east-1")
	}
	p := c.console(open, "east-1")
	speaker.Stalled.Store(true)
	p.Await("says('The upload of Sam in team is failing') && says('team (2, an upload fails)') && says('Trouble in large')")

	t.Log("a reload keeps the meeting, and a long search the table")
	p.fill("#meeting", "team")
	p.Await("says('Trouble in team')")
	p.Act(chromedp.Reload())
	p.Do(helpers)
	p.Await("says('Trouble in team')")
	p.fill("#search", strings.Repeat("é", 100))
	p.Await("says('Nobody found') && visible('#places tr').length === 1")
	p.fill("#search", "")

	speaker.Close()
	p.Await("!button('Sam') && says('Frozen now.') && says('Pictures are frozen for 1 of 4')")
}
