package pagetest

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// humming has a page's microphone hum at a pitch, as loud as `hum.gain` says.
func humming(hertz int) string {
	return fmt.Sprintf(`{
		const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
		navigator.mediaDevices.getUserMedia = async (wish) => {
			if (!wish.audio) return open(wish);
			const context = new AudioContext(), out = context.createMediaStreamDestination(), tone = new OscillatorNode(context, {frequency: %d});
			tone.connect(window.hum = new GainNode(context, {gain: 0.3})).connect(out);
			tone.start();
			return out.stream;
		};
	}`, hertz)
}

// pitchMeter gives `heard()`: each pitch that the page plays, with the volume that it is played at.
const pitchMeter = `{
	const players = [], Plain = Audio;
	let context;
	window.Audio = function () { return players[players.push(new Plain()) - 1]; };
	window.heard = () => players.filter((player) => player.srcObject && !player.muted && !player.paused).flatMap((player) => {
		context ??= new AudioContext({sampleRate: 48000});
		if (player.tap?.mediaStream !== player.srcObject) (player.tap = context.createMediaStreamSource(player.srcObject)).connect(player.ear = new AnalyserNode(context, {smoothingTimeConstant: 0}));
		const levels = new Float32Array(1024);
		player.ear.getFloatFrequencyData(levels);
		const peak = Math.max(...levels);
		return peak > -40 ? 100 * Math.round(levels.indexOf(peak) * 24000 / 1024 / 100) + "@" + player.volume.toFixed(1) : [];
	}).sort().join(" ");
}`

func (c *cluster) interpretersLink(name, language, relay string) string {
	claims := token.Claims{Meeting: rig.MeetingName, Subject: name, Name: name, Role: token.Interpreter, Language: language, Expires: time.Now().Add(time.Hour)}
	return c.URL(relay) + "/#token=" + rig.Must(token.Issue(c.Key, claims))(c.T)
}

func (p *tab) pick(list, value string) {
	p.T.Helper()
	p.Await("visible(%s).some((list) => [...list.options].some((one) => one.value === %[2]s) && (list.value = %[2]s, list.dispatchEvent(new Event('change', {bubbles: true}))))", list, value)
}

func TestAListenerHearsTheInterpreterOverTheFloorThroughACrash(t *testing.T) {
	t.Parallel()
	const floor, interpreted = "400@1.0", "400@0.2 900@1.0"
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	ada := open.prepared(c.invitation("Ada", token.Host, "east-1"), humming(400)).enter()
	kenji := open.prepared(c.interpretersLink("Kenji", "ja", "east-2"), humming(900))
	kenji.Await("says('to interpret into 日本語') && !button('Turn camera on') && !button('Turn camera off')")
	kenji.enter()
	kenji.Await("says('You are heard by those who choose 日本語') && !button('Share your screen')")
	ada.Do(pageMeeting + ".host.setScene({layout: 'speaker', people: ['Ada']})")

	byWebRTC := open.prepared(c.invitation("Mei", token.Audience, "east-3"), pitchMeter+onlyWebRTC).enter()
	byHTTPS := open.prepared(c.URL("east-3")+"/?transport=https#token="+c.Token("Ren", token.Audience), pitchMeter).enter()
	hear := func(want string) {
		t.Helper()
		byWebRTC.Await("heard() === %s", want)
		byHTTPS.Await("heard() === %s", want)
	}
	hear(floor)
	byWebRTC.pick("#heard-language", "ja")
	byHTTPS.pick("#heard-language", "ja")
	hear(interpreted)
	ada.press("Record")
	ada.Expect([]string{"Ada (you)"}, "[...new Set(names('#pictures'))]")
	byHTTPS.Screenshot("interpreted")
	byWebRTC.onAPhone()
	byWebRTC.Await(fitsItsWidth)
	byWebRTC.Screenshot("interpreted-phone")

	t.Log("the floor returns while the interpreter is silent")
	kenji.Do("hum.gain.value = 0")
	hear(floor)
	kenji.Do("hum.gain.value = 0.3")
	hear(interpreted)

	t.Log("through a crash")
	home := rig.Eval[string](byHTTPS.Tab, pageMeeting+".relay.name")
	c.Process(home).Kill()
	byHTTPS.Await(pageMeeting+".state === 'connected' && "+pageMeeting+".relay.name !== %s", home)
	hear(interpreted)

	t.Log("a second takes over")
	yuki := open.prepared(c.interpretersLink("Yuki", "ja", rig.Eval[string](byHTTPS.Tab, pageMeeting+".relay.name")), humming(700))
	yuki.press("Mute")
	yuki.enter()
	yuki.Await("says('Kenji is interpreting into 日本語')")
	yuki.Screenshot("interpreter")
	yuki.press("Unmute")
	kenji.Await("says('You and Yuki are both heard')")
	kenji.press("Mute")
	hear("400@0.2 700@1.0")
	ada.press("Host controls")
	ada.Await("says('Interpreter (ja), microphone off')")
	ada.Screenshot("interpreters-host")
	byWebRTC.pick("#heard-language", "")
	byWebRTC.Await("heard() === %s", floor)

	t.Log("the replay begins in the chosen language, and can change it")
	byHTTPS.Do(replayHelpers)
	byHTTPS.Await("sound.currentTime > 0 || void ready('Watch from the start')?.click()") // which is refused until it has a piece
	byHTTPS.Do(hearing)
	byHTTPS.Await("hears(700) || hears(900)")
	byHTTPS.Screenshot("interpreted-replay")
	byHTTPS.Do("sound.pause()")
	at := rig.Eval[float64](byHTTPS.Tab, "sound.currentTime")
	byHTTPS.pick("#replay-heard", "")
	byHTTPS.Await("sound.readyState > 1 && Math.abs(sound.currentTime - %s) < 0.1", at)
	byHTTPS.press("Play")
	byHTTPS.Await("sound.currentTime > %s && hears(400) && !hears(900) && !hears(700)", at)
}
