package pagetest

import (
	"flag"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/needs"
	"trunkline/internal/recording/recordingtest"
)

var recordedMeeting = flag.Bool("recorded-meeting", needs.Wide(), "record a meeting of real browsers, and play and export it")

// noteParts keeps the times of the pictures that the player shows of the studio and of names, and the codecs that it has decoded.
const noteParts = `(() => {
	const { configure } = VideoDecoder.prototype;
	Object.assign(window, { codecs: new Set(), blues: new Set(), cards: new Set() });
	VideoDecoder.prototype.configure = function (config) {
		codecs.add(config.codec.slice(0, 3));
		return configure.call(this, config);
	};
	new MutationObserver(() => (shown.dataset.name ? cards : colour() === "blue" ? blues : undefined)?.add(Number(shown.dataset.at))).observe(shown, { attributeFilter: ["data-at"] });
})()`

func TestARecordedMeetingIsWatchedAndExported(t *testing.T) {
	if !*recordedMeeting {
		t.Skip("it takes two minutes: give -recorded-meeting")
	}
	t.Parallel()
	folder := t.TempDir()
	feed := filepath.Join(folder, "feed.mkv")
	recordingtest.FFmpeg(t, "-f lavfi -i color=blue:320x180:15:d=5 -c:v libx264 %s", feed)
	open, c := startChromium(t), startCluster(t)
	command := func(args ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), rig.Must(rig.Build())(t), args...)
	}
	c.setUp("--open", "--publish")
	hana, ada := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ada", token.Speaker, "east-2")
	gil := c.attend(open, "Gil", token.Audience, "west-1")
	gil.Do("void (window.recorded = () => fetch('v1/recordings', { headers: { Authorization: %s } }).then((reply) => reply.json()).then((list) => list.recordings[0], () => {}))",
		"Bearer "+c.Token("Gil", token.Audience))
	stages := func(name string) {
		t.Helper()
		gil.Await("names('#stage')[0] === %s && visible('#stage .playing').length && (window.from = (await recorded())?.duration)", name)
		gil.Await("(await recorded())?.duration >= from + 4")
	}
	ada.press("Turn camera on")
	ada.press("Unmute")
	hana.press("Unmute")
	hana.press("Record")
	stages("Ada")
	ada.press("Turn camera off")
	gil.Await("window.from = (await recorded()).duration")
	gil.Await("(await recorded())?.duration >= from + 6")
	studio := command("ingest", "--url", c.URL("east-3"), "--token", c.Token("Studio", token.Speaker), "--file", feed, "--loop")
	if err := studio.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = studio.Wait() })
	hana.press("Spotlight: Studio")
	stages("Studio")
	ada.Do(smallScreen)
	ada.press("Share your screen")
	stages("Ada’s screen")

	t.Log("a latecomer starts from the beginning, and watches on after the end")
	gil.onAPhone()
	gil.Await(fitsItsWidth)
	gil.Screenshot("from-the-start")
	gil.Do(replayHelpers)
	gil.press("Watch from the start")
	gil.Await("shown.dataset.at > 1 && !visible('#stage').length")
	hana.press("End the meeting")
	hana.press("End it for everyone")
	gil.Await("visible('#farewell').length && (await recorded())?.live === false && (window.from = shown.dataset.at)")
	gil.Await("shown.dataset.at !== from || sound.ended")
	seconds := rig.Eval[float64](gil.Tab, "(await recorded()).duration")
	gil.press("Close")
	gil.Await("button('Watch the recording') || button('Watch from the start')")
	gil.Turn("location.reload()")
	gil.Do(helpers)
	gil.Await("says('has ended') && button('Watch the recording') && !button('Join')")
	gil.Screenshot("after-the-end")

	names := []string{"show.webm", "show.mp4"}
	for _, name := range names {
		if said, err := command("recording", "export", "--config", c.Fleet.ClusterFile(), "--meeting", rig.MeetingName, filepath.Join(folder, name)).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		recordingtest.FFmpeg(t, "-xerror -i %s -enc_time_base:v 1:1000 -f null -", filepath.Join(folder, name))
	}
	files := httptest.NewServer(http.FileServer(http.Dir(folder)))
	defer files.Close()
	// One relay with a copy dies, and then one with none.
	listed := rig.Must(command("recording", "list", "--config", c.Fleet.ClusterFile(), "--meeting", rig.MeetingName).Output())(t)
	holders := regexp.MustCompile(`(east|west)-\d`).FindAllString(string(listed), -1)
	bystander := slices.DeleteFunc([]string{"west-1", "west-2", "west-3"}, func(name string) bool { return slices.Contains(holders, name) })[0]
	t.Log("the copies are on", holders)
	var blueAt float64
	inBothBrowsers(t, func(_ *testing.T, open opener, chromium bool) {
		relay := map[bool]string{true: holders[0], false: bystander}[chromium]
		p := open.page(c.invitation("Lee", token.Audience, relay))
		p.Await("button('Watch the recording')")
		c.Process(relay).Kill()
		p.Do(replayHelpers)
		p.Do(noteParts)
		p.press("Watch the recording")
		p.Await("shown.dataset.at > 0 && (sound.playbackRate = 4)")
		p.Await("sound.ended")
		p.Expect([]string{"vp8", "avc"}, "[...codecs]")
		playable := names[:1] // Firefox has H.264 only from the system
		if chromium || rig.Eval[bool](p.Tab, "(await VideoDecoder.isConfigSupported({ codec: 'avc1.42c01e' })).supported") {
			playable, blueAt = names, rig.Eval[float64](p.Tab, "[...blues][blues.size >> 1] + 0.01") // the studio may first have the stage for only a moment
			p.Do("seek(%s)", blueAt)
			p.Await("colour() === 'blue'")
		}
		p.Do("seek([...cards].findLast((at) => at < %s) + 0.01)", blueAt)
		p.Await("['Ada', 'Hana'].includes(shown.dataset.name)")
		if chromium {
			p.Screenshot("replay-name")
		}
		p.press("Close")
		for _, name := range playable {
			playsFile(open, files.URL+"/"+name, seconds, func(p *tab, at float64) { p.Await("(colour(film) === 'blue') === %s", at == blueAt) }, seconds-1, blueAt)
		}
	})
}
