package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
)

// plugs lets a test unplug Chromium's fake devices by their labels, and refuse them as a browser or a system does.
const plugs = `{
	const { mediaDevices } = navigator, enumerate = mediaDevices.enumerateDevices.bind(mediaDevices), open = mediaDevices.getUserMedia.bind(mediaDevices), tracks = [];
	const out = new Set(JSON.parse(sessionStorage.out ?? "[]")), { setSinkId } = HTMLMediaElement.prototype, permissions = [];
	mediaDevices.enumerateDevices = async () => (await enumerate()).filter(({ label }) => !out.has(label));
	mediaDevices.getUserMedia = mediaDevices.getDisplayMedia = async (wish) => {
		if (window.refusal) throw new DOMException(window.refusal, "NotAllowedError");
		const exact = (wish.video ?? wish.audio).deviceId?.exact;
		if (exact && !(await mediaDevices.enumerateDevices()).some(({ deviceId }) => deviceId === exact)) throw new OverconstrainedError("deviceId");
		const stream = await open(wish);
		tracks.push(...stream.getTracks());
		return stream;
	};
	navigator.permissions.query = async () => permissions[permissions.push({ state: "granted" }) - 1];
	HTMLMediaElement.prototype.setSinkId = function (id) { return setSinkId.call(this, (window.sink = id)); };
	Object.assign(window, {
		allow: () => (window.refusal = "", permissions.forEach((permission) => permission.onchange())),
		live: () => tracks.filter(({ readyState }) => readyState === "live").map(({ label }) => label).sort().join(),
		choose(name, label) {
			const list = document.querySelector("#room-devices [name=" + name + "]");
			list.value = [...list.options].find(({ text }) => text === label).value;
			list.onchange();
			return list.value;
		},
		unlist: (label) => void out.add(label),
		plug(label, goesIn) {
			out[goesIn ? "delete" : "add"](label);
			sessionStorage.out = JSON.stringify([...out]);
			for (const track of tracks) if (out.has(track.label) && track.readyState === "live") track.stop(), track.dispatchEvent(new Event("ended"));
			mediaDevices.dispatchEvent(new Event("devicechange"));
		},
	});
}`

func TestDevicesComeAndGo(t *testing.T) {
	t.Parallel()
	const laptop, headset, builtIn, webcam, speakers = "Fake Default Audio Input", "Fake Audio Input 2", "fake_device_0", "fake_device_2", "Fake Audio Output 2"
	open, c := startChromium(t), startLoneRelay(t)
	p := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), plugs).enter()
	uses := func(microphone, camera string) {
		t.Helper()
		p.Await("live() === %[1]s + ',' + %[2]s && "+pageMeeting+".published('microphone')?.label === %[1]s && "+pageMeeting+".published('camera')?.label === %[2]s", microphone, camera)
	}
	uses(laptop, builtIn)
	p.Do("(choose('microphone', %s), choose('camera', %s), window.chosen = choose('output', %s))", headset, webcam, speakers)
	uses(headset, webcam)
	p.Await("window.sink === chosen")

	t.Log("while they are in use")
	p.settle()
	p.Do("(plug(%s, false), plug(%s, false))", headset, speakers)
	uses(laptop, webcam)
	p.Await("says('You are now heard through ' + %s) && sink === ''", laptop)
	p.Do("plug(%s, false)", webcam)
	p.Await("says('The camera stopped working') && live() === %s", laptop)
	p.press("Turn camera on")
	uses(laptop, builtIn)
	p.Expect(false, "says('camera')")

	t.Log("after a reload, and when they are back")
	p.reload()
	p.Await(inside)
	uses(laptop, builtIn)
	p.Do("%s.forEach((label) => plug(label, true))", []string{headset, webcam, speakers})
	uses(headset, webcam)
	p.Await("window.sink")

	t.Log("with no event, and a track that the sound server keeps alive")
	p.Do("unlist(%s)", headset)
	uses(laptop, webcam)
	p.Do("plug(%s, true)", headset)
	uses(headset, webcam)

	t.Log("the system takes one for a while")
	p.Do(pageMeeting + ".published('microphone').dispatchEvent(new Event('mute'))")
	p.Expect(true, "says('Your system has paused the microphone')")
	p.Do(pageMeeting + ".published('microphone').dispatchEvent(new Event('unmute'))")
	p.Expect(false, "says('paused the microphone')")

	t.Log("a muted microphone stays so")
	p.press("Mute")
	p.Do("(plug(%[1]s, false), plug(%[1]s, true), plug(%[1]s, false))", headset)
	p.settle()
	p.Expect(webcam, "live()")
	p.press("Unmute")
	uses(laptop, webcam)
}

func TestARefusedDeviceIsNamedUntilItIsAllowed(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	p := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), plugs+"window.refusal = 'Permission denied'")
	p.Await("says('Your browser has blocked the camera and the microphone')")
	p.Screenshot("lobby-blocked")
	p.Do("void (window.refusal = '')")
	p.press("Unmute")
	p.Await("says('Your browser has blocked the camera.')")
	p.Do("allow()")
	p.Expect(false, "says('blocked')")

	p.enter()
	p.Do("void (window.refusal = 'Permission denied by user')")
	p.press("Share your screen")
	p.Await("button('Share your screen')")
	p.Expect("", "document.querySelector('#notice').innerText")
	p.Do("void (window.refusal = 'Permission denied by system')")
	p.press("Share your screen")
	p.Await("says('Your system does not let this browser use the screen') && button('Share your screen')")
}
