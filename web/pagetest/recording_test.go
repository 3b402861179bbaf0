package pagetest

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/recording/recordingtest"
)

func TestAHostRecordsAndEverybodySeesThat(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 1}")
	const sign, warned = "visible('#recorded')[0]?.innerText === 'Recording'", "says('only one copy')"
	hana := c.attend(open, "Hana", token.Host, "east-1")
	hana.press("Record")
	hana.Await(sign + " && " + warned)

	gil := open.prepared(c.invitation("Gil", token.Audience, "east-1"), "")
	gil.Await("says('This meeting is being recorded')")
	gil.enter()
	gil.Await(sign)
	gil.Expect(false, warned+" || Boolean(button('Stop recording'))")
	gil.Do("void document.getElementById('room').classList.add('theatre')") // as full screen does
	gil.Expect(true, sign)

	hana.press("Stop recording")
	hana.press("Stop and keep it")
	gil.Await("!(" + sign + ")")
}

// blueScreen shares a slide of one colour.
const blueScreen = `void (navigator.mediaDevices.getDisplayMedia = async () => {
	const slide = Object.assign(document.createElement("canvas"), { width: 320, height: 180 }), pen = slide.getContext("2d");
	setInterval(() => Object.assign(pen, { fillStyle: "blue" }).fillRect(0, 0, 320, 180), 200);
	return slide.captureStream();
})`

func TestARecordingHasNothingThatWasKeptFromTheAudience(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.setUp("--open", "--publish")
	hana, sam := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Sam", token.Speaker, "east-1")
	cy := c.attend(open, "Cy", token.Captioner, "east-1")
	cy.Do("void (window.recorded = () => fetch('v1/recordings', { headers: { Authorization: %s } }).then((reply) => reply.json()).then((list) => list.recordings[0], () => {}))",
		"Bearer "+c.Token("Cy", token.Audience))
	rolls := func() {
		t.Helper()
		cy.Await("window.from = (await recorded())?.duration")
		cy.Await("(await recorded())?.duration >= from + 4")
	}
	sam.Do(blueScreen)
	sam.press("Unmute")
	sam.press("Share your screen")
	hana.press("Record")
	cy.press("Write captions")
	cy.Await("picture('#stage .tile')")
	rolls()
	hana.press("Stop screen sharing: Sam")
	cy.Await("!says('screen')")
	hana.Do(pageMeeting + ".host.goBackstage()")
	cy.Await("says('Recording paused')")
	cy.say("Off the record")
	cy.reads("#caption-desk", "Off the record")
	hana.press("Go live")
	cy.Await("!says('Recording paused')")
	cy.say("Welcome back")
	rolls()
	cy.Await(pageMeeting + ".activity.items('caption').map(({ text }) => text).join() === 'Welcome back'")

	t.Log("a second press before the player opens brings no live sound back")
	cy.Do("void (" + pageMeeting + ".setVolume = (volume) => (window.volume = volume))")
	cy.Do("[1, 2].forEach(() => button('Watch from the start').click())")
	cy.Await("visible('#replay-controls').length")
	cy.settle()
	cy.Expect(0, "volume")
	cy.press("Back to live")
	hana.Do(pageMeeting + ".host.endMeeting()")

	cy.Do(replayHelpers)
	cy.press("Watch the recording")
	cy.Await("colour() === 'blue' || void (sound.currentTime > 5 && seek(0))")
	cy.Do("sound.pause(), seek(sound.duration - 1)")
	cy.Await("colour() === ''")
	for _, name := range []string{"show.webm", "show.mp4"} {
		path := filepath.Join(t.TempDir(), name)
		recordingtest.FFmpeg(t, "-version") // or it is skipped
		c.run("recording", "export", path)
		blues := recordingtest.FFmpeg(t, "-xerror -i %s -an -sn -vf scale=2:2,format=rgb24,extractplanes=b -f rawvideo -", path)
		if last := blues[len(blues)-1]; slices.Max(blues) < 200 || last > 30 {
			t.Errorf("%s is at most %d blue, and ends with %d", name, slices.Max(blues), last)
		}
		if text := string(recordingtest.FFmpeg(t, "-i %s -map 0:s -f srt -", path)); strings.Contains(text, "Off the record") || !strings.Contains(text, "Welcome back") {
			t.Errorf("%s has the captions\n%s", name, text)
		}
	}

	t.Log("it is deleted under a player that has all that it needs")
	c.run("recording", "delete", rig.Eval[string](cy.Tab, "(await recorded()).id"))
	cy.Await("says('it has been deleted') && !button('Play') && !sound.src")
	cy.press("Close")
	cy.Await("!button('Watch the recording')")
}
