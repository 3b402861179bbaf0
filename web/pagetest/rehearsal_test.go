package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
)

// beyondACut tells the tab's first page of a rehearsal that no relay here has heard of. Joins fail while sessionStorage.down is set.
const beyondACut = `{
	const { parse } = JSON, { setLocalDescription } = RTCPeerConnection.prototype;
	if (!sessionStorage.reloaded) JSON.parse = (...given) => ((value) => (value?.type === "standing" ? { ...value, backstage: 2 } : value))(parse(...given));
	RTCPeerConnection.prototype.setLocalDescription = function (...given) {
		return sessionStorage.down ? Promise.reject(new Error("down")) : setLocalDescription.apply(this, given);
	};
}`

func TestASpeakerWhoReloadsBeyondACutStaysBackstage(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	ada := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), onlyWebRTC+beyondACut).enter()
	const offAir = "says('The audience cannot see or hear you')"
	ada.Await(offAir)
	ada.Do("void (sessionStorage.reloaded = 1)")
	ada.reload()
	ada.Await(inside + " && button('Turn camera off')")
	ada.Expect(true, offAir)

	t.Log("a reload that cannot join at once")
	ada.Do("void (sessionStorage.down = 1)")
	ada.reload()
	ada.Await("visible('#lobby-problem')[0]?.innerText")
	ada.Do("void delete sessionStorage.down")
	ada.enter()
	ada.Expect(true, offAir)

	gil, hana := c.attend(open, "Gil", token.Audience, "east-1"), c.attend(open, "Hana", token.Host, "east-1")
	gil.Await("!says('Ada') && " + pageMeeting + ".sources.size === 0")
	hana.Do(pageMeeting + ".host.goLive()")
	gil.stageMoves("Ada")
}
